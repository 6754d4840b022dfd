# A new meter's reading from before its committee took over gets no answer

**Open.** If a new meter is set up with a committee's file just as that committee takes over, and has its first receipt from it, an older reading that is still waiting never gets an answer or counts.

**Found by** the check of the promises, in its case of months beside liars, with seed 41109. The meter had the file of an epoch that held from interval 58, and started after the cutoff of 57. It got its receipt for 58, and polled for 57 until the end. That reading was late in any case.

By reading, one that is on time can be lost too, if the cutoff is longer than an interval and the receipt comes before the search for the predecessor ends. That was not played.

**Cause.** The reading is signed for the only committee that the meter knows, whose operators refuse it. The meter [looks for the predecessor](../early-committee-file.md) only until its first receipt, since retired keys could otherwise have later readings dealt to them. `a_meter_that_has_had_a_receipt_never_turns_to_the_committee_before_its_own` demands that.

**A fix to try.** Keep the first receipt's interval, and go on looking for the readings that were waiting then, but take no predecessor that claims that interval. That changes a stored record and a defence against retired keys, for at most a meter's first few readings, so it was not built.

**Test.** `a_first_reading_from_just_before_its_committee_took_over_gets_an_answer` is expected to fail.

**Tried.** 8e0bb330 goes on looking for the predecessor while such a reading waits, and made the test pass. It was undone, since nobody else had tried to break it, and it gives retired keys longer to ask for readings and lengthens a stored record.
