# A new meter's reading from before its committee took over got no answer

**Fixed.** If a new meter was set up with a committee's file just as that committee took over, and had its first receipt from it, an older reading that was still waiting never got an answer or counted.

**Found by** the check of the promises, in its case of months beside liars, with seed 41109. The meter had the file of an epoch that held from interval 58, and started after the cutoff of 57. It got its receipt for 58, and polled for 57 until the end. That reading was late in any case.

By reading, one that was on time could be lost too, if the cutoff was longer than an interval and the receipt came before the search for the predecessor ended. That was not played.

**Cause.** The reading is signed for the only committee that the meter knows, whose operators refuse it. The meter [looked for the predecessor](../early-committee-file.md) only until its first receipt, since retired keys could otherwise have later readings dealt to them. `a_meter_that_has_had_a_receipt_never_turns_to_the_committee_before_its_own` demands that. And it looked only after a refusal, which a poll about a late reading need not get.

**Fix.** A first receipt that leaves an earlier reading waiting does not end the search. The record `epochs` then keeps that receipt's interval, and the meter takes no predecessor that claims it or a later one. So retired keys can get only intervals that they could have had before the receipt. The meter then looks without being refused, until it has found the predecessor or a receipt finds no earlier reading waiting.

**Test.** `a_first_reading_from_just_before_its_committee_took_over_gets_an_answer` and `and_so_it_does_after_a_reboot` fail without the fix. `but_no_predecessor_gets_the_interval_of_a_receipt_or_a_later_one` and `and_the_search_ends_once_no_earlier_reading_waits` guard the defence.

**Rerun.** Beside seven real nodes, two new meters had their first receipts while the reading before waited, one of them behind a gateway. The old program had no answer for those in 25 s, and the new one had `late` within a second. The promise check's case was not played again.

**Cost.** Retired keys have longer to ask for the readings before the first receipt. Such a meter fetches one committee's file, even if its earlier reading was only slow. An earlier program takes the longer record for none, and so may look back until its next receipt. The M0's image has no search, and is no larger.
