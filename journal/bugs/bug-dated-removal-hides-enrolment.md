# `roster sync` never enrolled a new meter that also had a dated removal

**Fixed.** A meter's undated line holds until its dated line's turn comes.

**How it showed.** An independent test of the operators' and the utility's tools found it. A temporary connection had a line, and another that removed it in 30 days. The command said "0 added", and exited with 0.

**Cause.** A dated line that the roster met was taken to have been adopted. But a removal is met by a meter that was never enrolled, and a move back by one that has not moved yet.

**Fix.** `Situation::next_line` goes by the date. It also names two cases that were passed over, and the command then fails. One is an undated line that says `removed` beside a dated one that holds, which may mean the old device or the home. The other is a visit that is put off after its row was adopted.

**Test.** `a_line_holds_until_its_meters_dated_one_though_the_roster_is_as_that_says` and `a_dated_line_that_was_adopted_hides_no_removal_and_no_new_date`.

**Cost.** None.
