# done-on-a-lost-pass: a holder was done thanks to a pass that only it had heard

**Fixed.** A reading that reached just one faultless operator could be left out, with no liar. That took another operator being killed in the middle of a broadcast, and two more that were nearly half a second away. It was not saved.

**How it showed.** In [the attack on the close](../attacking-the-close.md), on the round's bench. The holder is 140 ms from operators 1 to 4. Operator 4 is 480 ms from the rest, and 5 and 6 are as far from all. Operator 4 dies 680 to 760 ms after the cutoff.

**Cause.** A peer that said that it was done got 0.25 s, since the passes that it had seen were sent to everyone. But the fifth had reached only the holder, and to fetch it from there takes a round trip. Five operators sealed without it.

**Fix.** A peer that is done keeps its graces while its status shows more of a lane that is not waited for. A liar gains 2.25 s at most by claiming that, which is less than by saying that it is checking.

**Test.** `a_lone_report_counts_though_its_fifth_passer_dies_having_told_only_the_holder`. It comes from a grid of 180 closes, of which 18 lost the reading without the fix, and none with it.
