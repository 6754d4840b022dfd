# busy-delays-receipt: after a long stall, `busy` kept a meter from its receipt for over a minute

**Fixed.** After a long stall, a meter that asked each operator and was told `busy` waited up to 30 s more to ask again. Nothing was lost or miscounted.

**How it showed.** In [the check of the promises](../promise-check.md#with-seed-0-and-eleven-new-cases), nine meters of `long-partition` had their fifth ack up to 61.5 s after the totals, where M3 allows 60. In `long-partition-busy`, 311 were late, and the last took 67 s.

**Cause.** A meter's pause grows with the time that it has waited, to spare its battery in a stall. It took `busy` for a sign of the stall too. But a node says that when it lags in reading the list of a published interval, which is just when the verdict is ready.

**Fix.** After `busy`, the time waited makes the pause 8 s at most. A longer wait that the server names still holds. A gateway's `busy` is taken in the same way.

**Test.** `operators_that_are_busy_after_a_stall_keep_no_meter_from_its_receipt_for_a_minute`, which fails without the fix. With a limit of 16 s, `long-partition-busy` kept M3 with both seeds, but narrowly, so the limit was halved.

**Cost.** In a long stall, a meter asks a server that says `busy` every 8 or 9 s and not every 32.

**Attack.** Someone else played the meter's core with and without the fix, against model operators, in 60,000 random stories. Two operators were dead, said `pending` or `busy` for ever, or acted at random. The others were busy until up to 40 s after the totals.
With up to 35 s, late answers of direct meters beside those two fell from 317 to 1 of 4,101, and that one by 36 ms. Through a gateway they fell from 159 to none of 3,938. With 40 s, a direct meter beside two faulty operators still took up to 64 s.
In a stall without end, liars that say `busy` drew no more datagrams from a direct meter. A gateway that says so drew 16 for 7. Nothing spun or panicked.
The fix did not reach relayed meters: that is [busy-relays-delay-receipt](bug-busy-relays-delay-receipt.md). A real gateway's retries at the operators were only read. They are 5 s apart at most.
