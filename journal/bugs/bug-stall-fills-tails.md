# After a stall the anchor kept no tail of the live rounds

**Fixed.** A partition can fill the anchor's 112 MiB for lanes in two intervals. Later pieces were dropped until the old rounds had been caught up with, which [comes last](../scheduling-rounds.md). A disk that was lost meanwhile, beside two absent operators, could leave a live interval to a person.

**Found by** an internal review of [the tails](../anchor-tails.md), by reading.

| option | why not, or why |
|---|---|
| Keep the old pieces, which may be the only copies for minutes. | That was the bug. A recovery needs every open interval, so after an overflow a person is needed anyway. But the live totals need not wait too. |
| A reserve for each interval | Each stalled one would use its own up, and there can be dozens. |
| Drop the longest track. | Each overflow could spoil another interval. |
| **Drop the lanes of the interval that holds most, unless that is the one in need.** | Chosen. Its votes and certificates stay. |

An interval that has a gap goes on adding pieces, which are useless until peers have filled it. They can push out a longer tail, and never a shorter one.

**Test.** `the_tail_of_a_stalled_round_makes_room_for_a_live_ones_and_keeps_its_first_track`. No real stall was played.

**Cost.** At an overflow the anchor passes once over its pieces.
