# A rotation's handover ended a planned swap's overlap

**Fixed.** An overlap now lasts its notice, whatever else is adopted.

**How it showed.** Independent tests of the tools and of the core both found it. A handover was adopted one interval after a swap, so the overlap was one interval. The old device lost 3 readings if the fitter was punctual, and 9 if the visit was an hour and a half late.

**Cause.** `History::former_term` looked only at the last amendment in force.

**Fix.** Each overlap lasts until a change holds that was adopted once it had begun. The rule is in `overlap.rs` of the protocol's crate, and in the Python client's `history.py`. [The design](../lasting-overlaps.md) has the options.

**Test.** `no_handover_and_no_other_meters_row_cuts_an_overlap_short_but_in_a_stored_history`, which also shows the loss under the former rule, and `test_an_overlap_lasts_its_notice_unless_the_meter_itself_is_named_again`.

**Cost.** Rows with an overlap have the new tag 5, which older nodes and readers of the history cannot decode. Among further swaps, a former key may count for up to two notices.
