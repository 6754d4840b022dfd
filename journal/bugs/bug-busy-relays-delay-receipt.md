# busy-relays-delay-receipt: beside two faulty operators, `busy` kept a relayed meter from its receipt for over a minute

**Fixed.** After a long stall, a meter that asked one relay at a time could have its answer 88 s after the totals, if two operators were dead or lying and the others were busy for a while. Nothing was lost or miscounted.

**How it showed.** In the attack on [busy-delays-receipt](bug-busy-delays-receipt.md), with the meter's core and model operators that were busy until up to 35 s after the totals. Beside two faulty ones, 417 of 8,069 meters broke M3 of [the list of promises](../../tests/promises/LIST.md).
The check's new case `relayed-busy` then showed it with real processes, in programs from before the poll of [copy-gives-liars-second-turns](bug-copy-gives-liars-second-turns.md). In two runs, 628 and 607 of 11,280 answers were late.

**Cause.** A relay's `busy` was taken for silence, so turns grew to 18 s. The meter then needs all five honest operators, and one that was busy comes again only after the two faulty ones' turns.

**Fix.** Once `f + 1` operators have given verdicts, or said `busy` after the cutoff, a turn takes at most 8 s of the time after the cutoff. Until then, `busy` after the cutoff ends a turn in 0.3 s, as other notices do. Two liars alone cannot shorten the others' turns.

**Test.** `relays_that_are_busy_after_a_stall_keep_no_meter_from_its_receipt_for_a_minute` fails without the fix. `busy_relays_make_a_meter_ask_little_more_often` bounds the datagrams.
None of the 8,069 is late now, and 200 fresh seeds with relays pass. `relayed-busy` was played once with the fix, and kept every rule. Its last answer came 57.4 s after the totals.

**Cost.** While three or more operators say `busy`, a meter asks every 8 s and not every 18. If all do so until it gives up, it sends 25 datagrams for 15.
With the mend of the poll's timing, it takes 120 bytes of the Cortex-M0's flash.
Beside two faulty operators, an answer can still take 24 s from when the others stop being busy. So M3 holds only if operators that turn questions away for over 35 s are not counted as well.

**Attack.** Someone else played the meter's core from before and after the fix against model operators, in 155,000 random stories. Meters had 0.5 to 60 s left, and some had clocks that were ahead. Round trips took up to 25 s, and links lost up to a fifth.
Two liars were silent, said `pending`, `busy` or `missing`, answered late, or brought parts of receipts. Nothing spun or panicked. No reading missed the cutoff, or fell below three honest holders, that had not done so before.
After a stall and a busy time, answers that took over a minute fell from 12,419 to 10,308 of 25,744, most of them on slow or lossy links. On a quick link with no loss and no copies there was none. With round trips of 5 s or more and neither, 23 were late that had not been.
Two liars alone made meters send a stalled committee 2% more datagrams at most, as `busy` now ends a turn just as `missing` does.

The cost is wider than is said above. A `busy` is never forgotten, so two liars and one honest `busy` keep turns at 8 s for the rest of a stall. That was 18% more datagrams on average, and 109 for 83 at most, in 400 s.
Three verdicts shorten the turns too, even if the other operators are only silent.
