# Attacking the meter's exchange

This covers what changed after 8f8c1c2c between a meter and the committee: probes, notes, pacing, the relay's groups, and the new code for operators' signatures. It is no outside audit. All runs were of the real meter against model operators, in simulated time.

## What broke

- [Liars chose the round trip](bugs/bug-liars-choose-round-trip.md), and [one inherited a backoff](bugs/bug-volunteer-inherits-backoff.md). Every liar of the earlier tests answered at once.
- [Liars took back their tags](bugs/bug-recanted-tags.md), which cost a mesh readings. [A copied note said to wait.](bugs/bug-copied-note-says-wait.md)
- [A very lossy path costs readings](bugs/bug-few-copies-on-bad-path.md) that 8f8c1c2c kept. That is rarer now, and a limit.

With the fixes, meshes of 120 to 150 kbit/s still lose nothing. Meters that are not told of an overloaded link send up to a fifth more envelopes, and lose about as many readings, or a third more in the worst row.

## What held

**Run.** Two liars said random things at random times to 20,000 meters on each of four links, two of them thin. No reading was lost, and each meter had its answer in time. That was with a first form of the fixes, and with 3,000 before any.

**Only read:**

- `ed25519.rs` against `verify_strict`: decoding, small orders, a digit of 256, and the comparison of `R` as bytes. The meter's joined check accepts whatever a relay does. The memory of receipts covers all that the check reads.
- A receipt takes only checked verdicts, and a tag leaves only with an ack of its own report.
- Every response, repeated notes and deferrals too, is taken from its request's length.
- Hashes in lanes, Merkle roots and the AVX2 field's loose limbs. A relayed meter's times come from its keys, and not its reading.

**Seen in reading, and not tried:**

- A gateway that dies after a deferral, but before its upload, loses that reading. The limits now say so.
- A gateway queues one receipt for each parcel. A member of the mesh who keeps the link full of copied polls can hold the place of a meter whose first receipt was lost.
- Four junk notes from an eavesdropper make a meter deaf to the true one, so it goes on to the next operator.
- One hacked meter that asks for a note can keep a round, and so an old epoch's secrets, for ten minutes in place of 90 s. The number of such rounds is bounded as before.

## The changed tests

| test | verdict |
|---|---|
| two dead or lying relays; copies that pass for a stall; operators that are long busy | Stricter in time. The "seven seconds" hold only for liars that answer at once. |
| one copy brings the receipt; a household's bytes; a stalled committee; busy relays | Looser, by design: probes come on top of the old counts, or weigh a quarter. Each still bounds them. |
| junk with the right tokens | Weaker: it no longer had to be saved by the cutoff. Restored. |
| under ten seconds left | Weaker: its successor has no faulty relay. The new test of timed liars begins at 0.1 s left. |
| a slow relay ends its turn just after the poll (deleted); polled only once | Sound, as that poll is gone. An envelope may now follow a probe at once, but a node spaces neither first reports nor requests that it relays. |
| sizes of a relay's poll; five `pending` in the uplink | They follow the new formats, and are as strict. |
| a forged verdict is counted alone; the relay's other tests; the AVX2 bounds | As strict, or stricter. |
| the judge's M2 and B1 with notes; M3 on links | Sound, since a noted reading must now be listed. M3 is looser only on links. M2 is stricter than a thin link's promise. |
| a deep queue's expected failure (changed here) | It stopped failing beside dead operators. It now asserts that, and fails beside liars. |
