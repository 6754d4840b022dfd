# export-stale: a corrected feed looked no newer

**Fixed.** A Green Button export that a late statement had corrected had the same `updated` as the wrong one, so a reader could keep that. No export named the meters beyond their class.

**How it showed.** Two exports, before and after a statement, had the same stamp.

**Cause.** The stamp was the period's end.

**Fix.** It is the time of the export, since a move or an amendment changes figures too. The command names those meters, as `invoices` does.

**Test.** `a_feed_that_a_late_statement_has_corrected_is_newer_and_meters_beyond_their_class_are_named`, which fails without the fix.

**Cost.** Two feeds of the same figures are no longer the same bytes.

**Attack.** Only read. The stamp is by the clock of the machine that exports, so a correction from one whose clock is behind can still look older. That was not run.
