# long-busy-delays-receipt: overloaded nodes keep a direct meter from its receipt for over a minute

**Open.** After a long stall, nodes that are short of CPU can say `busy` for so long that a meter which asks each operator has its receipt over 60 s after the totals. That breaks M3. Nothing is lost or miscounted.

**How it showed.** In [the check of the promises](../promise-check.md), 125 of 2,249 answers of `new-late-two-away` were late, and the last took 62.4 s. Six other cases shared the cores.
It is what is left of [busy-delays-receipt](bug-busy-delays-receipt.md).

**Cause.** Each `busy` costs the meter 8 s, and with under three verdicts it polls one operator at a time. The nodes probably said it because answers from a list wait for one thread of low priority. That wait was not measured.

**Not yet tried.** A node could read all waiting questions in one turn. Or a direct meter could take `busy` for the end of a stall, as a relayed one does.

**Test.** `nor_do_operators_that_are_busy_for_most_of_that_minute` is expected to fail. It has the meter's part, with model operators.
