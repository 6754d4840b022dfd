# empty-slice-stops-audit: one slice's empty list kept an interval from being audited

**Fixed.** After a stall of over two days, an interval in which one slice had counted nobody could not be audited, though the other slices' lists and stubs were kept.

**How it showed.** By reading the fix of [outage-audit](bug-outage-audit.md), and then in a test whose operators answer 410 for the list. Real nodes were not run.

**Cause.** A worker gives an empty list no date, and so prunes it as it is published. An audit asked for every slice's list.

**Fix.** Rust and Python ask nobody for a list that the signed totals show to be empty.

**Test.** `nobody_is_asked_for_a_list_that_the_totals_show_to_be_empty` and its namesake in Python fail without the fix.

**Cost.** None.

**Attack.** Read, and not run. The signed count and root must both be those of an empty list, so no liar can have a list passed over.
