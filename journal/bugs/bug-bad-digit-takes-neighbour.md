# A damaged digit without a checksum can cost a sound telegram too

**A limit.** With neither checksums nor parity bits, a damaged digit that contradicts only one telegram beside it costs that one too, and so a reading or two if a dongle passes on only one in 20 or 30 s. Have the dongle pass on every telegram.

**How it showed.** An independent test of the clients saw it once at each pace, beside [slow-dongle-loses-intervals](bug-slow-dongle-loses-intervals.md).

**Cause.** Of two telegrams that contradict each other, either may be the wrong one.

**Fixed in part.** One that two others contradict is no longer anyone's neighbour. A sample must still lie between two others.

| registers | the sound neighbour is used |
|---|---|
| 102, **903**, 104, 105 | yes, as soon as ever |
| 105, 106, **7**, 108 | yes, one telegram later. That can be too late for the interval that it ends, but not for the one that it starts. |
| 110, 128, 125, 140 | no |

In the last row 120 may have become 128, or 135 may have become 125, and no later telegram tells which. To use either would sign what the register never showed.

**Test.** `a_damaged_digit_costs_only_its_own_telegram` fails without the fix. It takes the place of a test that demanded the loss of both neighbours. `of_two_that_only_contradict_each_other_neither_is_passed_on` pins the edge.

**Cost.** None.

**Rerun.** One real run showed no gain. It had one-minute intervals, a cutoff of 40 s and a telegram in 20 s. The sound neighbour could be confirmed only 38 s after the close, when the meter had stopped waiting, so both programs lost that reading.

**Upheld as a limit** by an independent review. Both true histories give the same telegrams.
