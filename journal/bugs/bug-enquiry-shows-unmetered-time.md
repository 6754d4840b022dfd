# enquiry-shows-unmetered-time: a stranger could tell that a statement has unmetered time

**Fixed.** If the office lacked a meter's statement for one period, anyone who knew the meter's number could tell by an enquiry whether the next that it held was blank or had unmetered time.

**How it showed.** Of two meters whose first week was missing, one was called for 16 enquiries of 16, and the one with unmetered time for 1.

**Cause.** It came with the fix of [restore-loses-statements](bug-restore-loses-statements.md). The office took unmetered time as a sign that the meter was fitted then, and seldom called for the periods before.

**Fix.** The office no longer guesses. An enquiry names the oldest period of which the meter holds a statement, and the office calls again for what it lacks from there on. It reads only how many days it holds, and nothing that a statement says.
A signature on enquiries was rejected, since a gateway sees the answers to the meter's own. The enquiry names a period's end and not a stay's, so it shows no move.

**Test.** `a_stranger_cannot_tell_by_an_enquiry_whether_a_statement_has_unmetered_time` is the first reproduction. It failed without the fix, and both meters now get 16 calls. `an_enquiry_names_the_oldest_period_that_the_meter_holds_and_no_move` has the meter's side.

**Cost.** An enquiry has 8 more bytes. A meter no longer fetches calendars from before it was fitted.

**Attack.** Only read, with its tests run. Whether a call comes depends on no statement's content, and the call's signature covers `oldest_held`. That field tells how many periods six statements span, and so how many moves there were, as the number of statements already does.
