# busy-relays-delay-receipt: beside two faulty operators, `busy` kept a relayed meter from its receipt for over a minute

**Fixed.** After a long stall, a meter that asked one relay at a time could have its answer 88 s after the totals, if two operators were dead or lying and the others were busy for a while. Nothing was lost or miscounted.

**How it showed.** In the attack on [busy-delays-receipt](bug-busy-delays-receipt.md), with the meter's core and model operators that were busy until up to 35 s after the totals. Beside two faulty ones, 417 of 8,069 meters broke M3 of [the list of promises](../tests/promises/LIST.md).
The check's new case `relayed-busy` then showed it with real processes, in programs from before the poll of [copy-gives-liars-second-turns](bug-copy-gives-liars-second-turns.md). In two runs, 628 and 607 of 11,280 answers were late.

**Cause.** A relay's `busy` was taken for silence, so turns grew to 18 s. The meter then needs all five honest operators, and one that was busy comes again only after the two faulty ones' turns.

**Fix.** Once `f + 1` operators have given verdicts, or said `busy` after the cutoff, a turn takes at most 8 s of the time after the cutoff. Until then, `busy` after the cutoff ends a turn in 0.3 s, as other notices do. Two liars alone cannot shorten the others' turns.

**Test.** `relays_that_are_busy_after_a_stall_keep_no_meter_from_its_receipt_for_a_minute` fails without the fix. `busy_relays_make_a_meter_ask_little_more_often` bounds the datagrams.
None of the 8,069 is late now, and 200 fresh seeds with relays pass. `relayed-busy` was played once with the fix, and kept every rule. Its last answer came 57.4 s after the totals.

**Cost.** While three or more operators say `busy`, a meter asks every 8 s and not every 18. If all do so until it gives up, it sends 25 datagrams for 15.
With the mend of the poll's timing, it takes 120 bytes of the Cortex-M0's flash.
Beside two faulty operators, an answer can still take 24 s from when the others stop being busy. So M3 holds only if operators that turn questions away for over 35 s are not counted as well.
