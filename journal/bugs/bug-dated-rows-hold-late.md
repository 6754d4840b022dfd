# Rows with over three dates in a notice held late, and `roster sync` said nothing

**Fixed.** New meters go with an earlier change if they must, and any row that will be late is named.

**How it showed.** An independent test of the operators' and the utility's tools found it. Six homes were dated two intervals apart. The last three held four to six intervals late, and 13 readings were in no total.

**Cause.** Nodes sign for three changes in a notice, and the plan spent one on each date.

**Fix.** `turns.rs` plans all coming changes within that limit. The command lists each row that will not hold from its date, from the first run on, and exits with 1. [The design](../lasting-overlaps.md) has the options.

**Test.** `a_roll_out_with_more_dates_than_nodes_allow_changes_enrols_no_home_late`, `a_removal_that_gets_no_turn_is_never_early_and_is_named_from_the_first_plan_on` and `no_mix_of_dated_rows_loses_a_reading_and_each_late_one_is_named`.

**Cost.** A new meter may be enrolled up to a notice before its date. A run that hands in a row whose date has passed exits with 1.
