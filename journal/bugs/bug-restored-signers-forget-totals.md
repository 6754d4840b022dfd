# restored-signers-forget-totals: totals that only liars and restored machines held are served by nobody

**Open.** If two liars and three honest operators sign an interval while the other two are cut off, and those three are then restored, no node can serve its totals or its list. The anchors rightly stop a second run, so the interval holds up later ones.

**How it showed.** It is what is left of [booted-together](bug-booted-together.md). With anchors, `restored-three` has one total and loses no saved reading, but breaks B16. The simulator's plan hid it, since its liars come back with their copies.

**Cause.** An anchor's cell holds hashes, which can refuse a second history but cannot give back the first. Nodes alone cannot do better: two that are cut off look like two that are dead, so the five may not wait for a sixth holder.

**Not yet tried.** We first took this for a limit. An independent check showed that it need not be one, since the three anchors are sound.

| fix | price |
|---|---|
| A node hands its anchor the signed totals and the list, and keeps them there until six peers have them. Both verify themselves, so the anchor needs no more trust. | Some 80 MB an interval at two million meters, by estimate, against cells of 64 KiB. If it is done only while two operators are behind, it costs nothing on a calm day. Done before the signature leaves, it is on the path to the totals. Done after, a short window stays. |
| A node imports a reader's exported bundle. | It needs a person, and a reader who exported. It would free later intervals with no `--accept-risk`. |

**Test.** `and_still_serve_the_totals_that_they_had_signed` is expected to fail. `tests/promises/run restored-three` shows it with real processes.
