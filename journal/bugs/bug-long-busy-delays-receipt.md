# long-busy-delays-receipt: overloaded nodes keep a direct meter from its receipt for over a minute

**Fixed.** After a long stall, nodes that are short of CPU could say `busy` for so long that a meter which asks each operator had its receipt over 60 s after the totals. That broke M3. Nothing was lost or miscounted.

**How it showed.** In [the check of the promises](../promise-check.md), 125 of 2,249 answers of `new-late-two-away` were late, and the last took 62.4 s. Six other cases shared the cores.
It is what is left of [busy-delays-receipt](bug-busy-delays-receipt.md).

**Cause.** Each `busy` costs the meter 8 s, and with under three verdicts it polls one operator at a time. The nodes probably said it because answers from a list wait for one thread of low priority. That wait was not measured.

**Fix.** `busy` after the cutoff from `f + 1` operators now ends a stall for a direct meter too, so it polls them all. Each `busy` costs it 4 s at most.
That is up to 13 times as many polls, so a node now reads all the questions that wait in one turn of that thread. The effect of that on an overloaded machine was not measured.

**Test.** `nor_do_operators_that_are_busy_for_most_of_that_minute` was an expected failure, and passes. It has the meter's part, with model operators.
