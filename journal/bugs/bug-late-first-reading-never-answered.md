# A new meter's reading from before its committee took over got no answer

**Fixed.** If a new meter was set up with a committee's file just as that committee took over, and had its first receipt from it, an older reading that was still waiting never got an answer or counted.

**Found by** the check of the promises, in its case of months beside liars, with seed 41109. The meter had the file of an epoch that held from interval 58, and started after the cutoff of 57. It got its receipt for 58, and polled for 57 until the end. That reading was late in any case.

By reading, one that is on time can be lost too, if the cutoff is longer than an interval and the receipt comes before the search for the predecessor ends. That was not played.

**Cause.** The reading is signed for the only committee that the meter knows, whose operators refuse it. The meter [looked for the predecessor](../early-committee-file.md) only until its first receipt, since retired keys could otherwise have later readings dealt to them. `a_meter_that_has_had_a_receipt_never_turns_to_the_committee_before_its_own` demands that.

**Fix.** While an earlier reading waits, the meter stores the first receipt's interval and goes on looking. It takes only a predecessor that had handed over by that interval. This is 8e0bb330, which had been undone since nobody had tried to break it. An independent review has now, by reading.

**Another option** was for the new committee to say `late`, with no change to meters. But a poll names no epoch, and acks are signed under the interval's own committee. Nodes, relays and gateways would all need a second way to frame them, and a reading that is on time would still be lost.

**Test.** `a_first_reading_from_just_before_its_committee_took_over_gets_an_answer` was the expected failure. `but_no_predecessor_gets_the_interval_of_a_receipt_or_a_later_one` guards the retired keys.

**Cost.** Whoever has five retired keys, and keeps that reading unanswered, has longer to ask for what they could have had before the receipt: one notice of earlier intervals. If they also set the clock back, a reading that the caller posts for an unspent one of those is among them. Meters with earlier firmware keep the bug.
