# planner-drops-planned-switch: `gridsum districts` deleted what people had added to `areas.csv`

**Fixed.** A row for next month blocked today's run, and the advice that came with the refusal deleted that row. Remarks and regions that were filled in by hand went too.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** The planner wrote the file anew from the rows before `--from`, and from the columns that it knew.

**Fix.** It only adds rows. Later rows stay, and a new district follows a planned switch of its whole feeder. A row of the very same moment that says otherwise is an error, where it was replaced. The result is read back before it is written. A first plan does not replace a file that has dated rows.
We thought of replacing only rows of the past, but that makes the result depend on the day of the run.

**Test.** `test_a_plan_keeps_the_rows_remarks_and_regions_that_a_person_added` fails without the fix. `test_a_section_is_switched_and_back_with_no_move_and_earlier_rows_stay` demanded the old refusal, and now demands the new one.

**Cost.** To correct a run with the same `--from`, its rows must be deleted first.

**Attack.** An independent test found three faults in the first form. A first plan replaced a dated file that had a slip. A later row brought back a district that the plan had retired. And a plain run made today of what an earlier run had planned for next week. The first two are refused now, and the third adds no row. `test_later_rows_are_neither_brought_forward_nor_left_to_revive_a_district` has the last two.
