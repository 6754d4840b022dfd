# After an announcement, `roster sync` let another row end a swap's overlap

**Fixed.** No other meter's row ends an overlap, so there is no guard to lift.

**How it showed.** An independent test of the operators' and the utility's tools found it. A row was held back for a swap's sake. A rotation was announced, the row was handed in at once, and the swapped home lost two readings.

**Cause.** The plan had its own copy of the rule, which took the announcement for the last change.

**Fix.** The same as for [a handover](bug-rotation-cuts-swap-short.md). The plan asks the history when overlaps end.

**Test.** `no_handover_and_no_other_meters_row_cuts_an_overlap_short_but_in_a_stored_history` and, on real nodes, `at_once_ends_the_overlap_of_a_row_that_is_adopted_already_and_no_other_meters`.

**Cost.** None of its own.
