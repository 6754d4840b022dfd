# late-ids-miss-the-seal: a dozen readings that only a far operator held were left out

**Fixed.** If a dozen or so readings reached just one operator in the last second before the cutoff, it was over 0.35 s away each way, and their meters sent no more, they were left out and told `late`, with no fault and no load.

**How it showed.** The check's case `far-holder` broke B11 with seed 509 on b25503ae. Of 226 dying meters' readings that reached only an operator 490 ms away, 27 were left out. None was saved.
That operator ended its lane 0.17 s after the cutoff, and all six others sealed at 1.4 s. Seeds 0, 307 and 401 kept every rule.

**Cause.** A [compact batch](../../docs/protocol.md#compact-batches) has no ids, and its parities supply only a few. Peers must ask the author for the rest, and follow no more of its lane meanwhile, not even its end.
`Lanes::may_seal` gives a lane that has not ended 0.75 s, and a longer round trip does not fit. This was traced on the round's test bench, which seals at the same moment as the real nodes did. Their logs do not show which batch waited.

**Fix.** From 2 s before the cutoff, a batch of up to 128 entries is announced with all its ids. No wait has changed, so liars gain no time. Longer batches and farther operators [were left](bug-held-up-lane-sealed-out.md).

**Test.** `many_reports_that_reached_only_a_far_operator_just_before_the_cutoff_count` was an expected failure, and now passes.

**Cost.** Up to 4 KB more to each peer for each such batch, from then until the operator has nothing left to pass. At one batch in each tick of 20 ms, that is 200 KB a second to each peer, and 1.2 MB a second into a node from all six.
After the cutoff, an operator that is fetching much can also write a batch after each job, so there it is no strict bound. Totals that wait for such readings come later, by up to 6 s in the runs below that had no liar and no loss.
The simulator's usual cutoff is 1.5 s after the close, and its batches are short. So in such seeds honest nodes now announce nothing in compact form after the close. In its load trials, 128 entries stand for 8,192.
[Other tests](../replaced-tests.md#short-batches-near-the-cutoff) play both with compact batches.

**Attack.** Someone who did not write the fix played the round's test bench with it and without, and found no regression.

- In 132 cases of distance, number and time, no reading that counted before is left out. Of 30 lone readings all count up to 760 ms, at each of 11 times from 20 ms to 3.5 s before the cutoff.
- In 80 cases, lone readings kept coming to an operator 400 to 700 ms away, some with a slow clock or two operators down. One lost readings, as it did before. It is in [the table of what was left](bug-held-up-lane-sealed-out.md).
- 120 random runs mixed two liars that were silent or passed invented reports, whole or compact, meters with several readings, lossy links, slow clocks and an operator up to 2 s away.
  No reading that reached three honest operators was lost, no operator was accused, no queue overflowed and no batch was misread. The slowest totals took 34 s, against 52 s without the fix. The bytes into a node were the same within 2% in all.
- 2,000 fresh seeds of the simulator pass, from 900,000 on in each of its seven ranges.

The bench has no limit on bandwidth, so the cost on a narrow link is worked out, and not measured. Real processes were not attacked.
