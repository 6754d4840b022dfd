# Behind a stuck interval, a lost log is never recovered

**Fixed.** While an older interval was stuck, a node that lost its disk before its vote in a later one never began to recover that log. Beside two absent operators, its saved readings had no total until a person ran `gridsum rejoin`.

**Found by** an independent test of d9c22dcf, on real processes. With a notice of 24 s there was no total after 120 s. With no older stuck interval, it came after 26 s.

**Cause.** Only the first unpublished interval could be found to be a notice old. That was written before totals could [go on past a stuck one](../abstentions.md).

**Fix.** Every interval that is sat out has its own notice.

**Test.** `so_is_one_behind_an_interval_that_is_stuck`, in the simulator.

**Cost.** None.
