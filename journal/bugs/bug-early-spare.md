# early-spare: two machines both pass for an operator's first

**Fixed.** Both machines use the operator's one anchor, which lets only one of them speak in an interval. With no anchor, or one for each machine, it is as below.

**As it was.** If a node is started before its first interval on one machine, and then on another without its record, and later returns to the first, it can vote again. Beside two liars and a partition that has hidden the second from two peers all along, an interval can get two signed totals, and a saved reading can be lost. Real processes have shown both. Take the key folder along, or reboot the first machine before you return to it.

**How it showed.** It is what [blank-spare](bug-blank-spare.md) leaves. The simulator plays that attack with the spare started before interval 0 opens, and an interval is decided twice.

**Cause.** A blank machine that starts on time is cleared at once, and is noted only by the peers that it reaches.

**Tried.** The rule that mends a late start, five notes, stops a new committee beside two dead operators. No other rule will do.

1. Let 2 and 3 be dead from the beginning. Operator 1 first starts on time, and must serve with 4, 5, 6 and 7.
2. Let 4 and 5 be dead instead. Operator 1 first starts on time, is stopped before anyone hears it, and starts again. It must serve with 2, 3, 6 and 7.
3. Now let 6 and 7 lie, and cut 2 and 3 off from 4 and 5. The second machine sees the first run, and the first machine sees the second.

**Fix.** The ceremony names [the anchor](../anchor.md), which is the thing made before the start that the proof assumes away. The first machine returns to a cell that the spare has written, and sits the interval out.

**Test.** `a_spare_that_starts_early_with_no_record_helps_to_no_second_total`, which also requires the second total without anchors.

**Cost.** A second machine for each operator, and a round trip to it before anything leaves. [The entry](../anchor.md#cost) has the figures.

**Attack.** The proof holds, also if the second side has heard the first machine all along. It assumes that nothing made before the start tells the two machines apart.
A ceremony that named the first machine would, but not if the second were a clone with the same name.
