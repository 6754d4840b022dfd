# restored-signers-forget-totals: totals that only liars and restored machines held are served by nobody

**Fixed.** If two liars and three honest operators signed an interval while the other two were cut off, and those three were then restored, no node could serve its totals or its list. The anchors rightly stopped a second run, so the interval held up later ones.

**How it showed.** It is what is left of [booted-together](bug-booted-together.md). With anchors, `restored-three` has one total and loses no saved reading, but breaks B16. The simulator's plan hid it, since its liars come back with their copies.

**Cause.** An anchor's cell holds hashes, which can refuse a second history but cannot give back the first. Nodes alone cannot do better: two that are cut off look like two that are dead, so the five may not wait for a sixth holder.

**Options.** We first took this for a limit. It need not be one, since the three anchors are sound.

| option | why not, or why |
|---|---|
| A node imports a reader's exported bundle. | It needs a person, and a reader who exported. |
| Larger cells. | They are all in memory and in one log, whose sync every receipt waits for. A list has 80 MB at two million meters. |
| Copies at the anchor before the signature leaves. | With two operators down, 80 MB would lie on the way to every total. And the interval is as stuck if the three go back a moment sooner. |
| Copies of everything, afterwards. | The simplest, but 7.7 GB a day over the anchor's link when nothing is wrong. |
| Copies until six peers have them, and then removed. | Two liars and four restores would do the same again. Removal on peers' word adds a way to lose, and saves only room that is set aside anyway. |
| **Totals always, a list unless every peer has it, and the oldest make room.** | Chosen. |

**Fix.** The anchor has a *shelf*: a folder of items that it does not look into, with a thread of its own. They travel and are synced 256 KiB at a time, so a cell's write finds little ahead of it. A failure there stops nothing, and the shelf leaves 256 MiB of the disk to the cells.
A worker takes back what it lacks, and verifies it like a peer's copy. Heartbeats now say which lists a worker lacks, since one that has the totals may never have counted.

The first plan had only totals and lists. But if those totals adopt a change, the restored three have lost its amendments and its certificate too, and the other two never had them. All five would then wait for good, with no command to end it. So an adoption is a third kind of item.

**What real processes then showed.** The simulator passed, and `restored-three` still did not.

- It broke R3: the totals were back, but nobody had the stubs to audit them. Before, the rule was never applied, since the stuck run outlasted their retention. So stubs follow a list to the shelf, straight from their file.
- The next interval had no totals, though no rule said so. The three had gone back to empty folders. Once they learned of totals beyond their records, they took themselves for rebuilt, and sat out the interval that had just opened.
  An anchor that has missed nothing, and has no cell for that interval, now ends this suspicion. The round still needs its peers' confirmation, as after any boot.

**Tests.** `and_still_serve_the_totals_that_they_had_signed` was the expected failure, and now plays four plans. `tests/promises/run restored-three` is unchanged, and `restored-three-go-on` also demands the next interval's totals. `a_worker_with_no_peers_takes_its_totals_their_change_and_their_list_back_from_its_anchor` has the change.

`restored-three` kept every rule with seeds 0 and 70311, and `restored-three-go-on` with 70311, in debug builds. The check could not yet read wire format 4 when they were played, so their records were judged once it could.

**Cost.** It was not timed. On a calm day, one message with the totals after they are out, and a question every 10 s. Nothing waits for either. While an operator is away, each interval's list and stubs go to the anchor too, after its totals. [Three narrower cases are a limit](bug-restored-before-shelved.md).
