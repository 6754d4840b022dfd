# The office asked for the roster again only after 20 s

**Fixed.** If too few operators could deny an amendment, as just after their start, statements were refused for 20 s more.

**Found by** a failure of `statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` in CI. The cause was read from its log and the code.

**Cause.** The office waited for the next totals before it tried again. The test took a stored calendar for a sign that the roster was known too.

**Fix.** After such a failure it does not wait for totals, and tries again in a second.

**Test.** `an_office_that_lacks_the_roster_does_not_wait_for_totals_before_it_asks_again` reads how long the office asks operators to wait, and fails without the fix. The first test now waits for the roster as it does for the calendar.

**Cost.** None.
