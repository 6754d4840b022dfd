# `roster change --at-once` did nothing if the row had been adopted already

**Fixed.** It now ends that meter's overlap.

**How it showed.** An independent test of the operators' and the utility's tools found it. The new row reached `roster sync` first. The command exited with 0 in interval 3, and with a notice of 6 the stolen key counted through 13.

**Cause.** Rows that the roster meets were left out, and nodes would not have signed for one.

**Fix.** The command hands the same row in without an overlap. For a meter that is in one, nodes sign for that without grounds, since it lets no key count that did not. It takes nothing of the district's 5%.

**Test.** `at_once_ends_the_overlap_of_a_row_that_is_adopted_already_and_no_other_meters` and `a_row_that_only_ends_an_overlap_needs_no_grounds_and_takes_nothing_of_the_allowance`.

**Cost.** One more row in the history.
