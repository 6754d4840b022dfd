# After a lost page, a meter's statement came up to a day late

**Fixed.** If the page at which the last statement ended was lost, up to a page of new points was passed over.

**How it showed.** An independent test of the meters saw two such meters make no statement for 22 intervals after their period.

**Cause.** New points began that page again, at places before the one that the statement had used.

**Fix.** They begin the next page.

**Test.** `no_point_is_hidden_after_the_page_at_which_the_last_statement_ended_is_lost` fails without the fix.

**Rerun.** The case was played again only in that test.

**Cost.** None.
