# liars-strand-calendar: two liars could strand a calendar

**Fixed.** If three operators were slow to approve a corrected standing file, two liars could have them sign the old calendar, and then no calendar for that period got five signatures.

**How it showed.** It is what is left of [calendar-stuck](bug-calendar-stuck.md).

**Cause.** Liars can say that they would sign and then not, or pass the proposal on to nodes that sign it. A signature rules out every rival for good.

**Fix.** Consent is gathered apart from the signatures, and the utility, whose bills they are, chooses between calendars. So no rounds or locks are needed.

- Its question is signed under another name than a proposal, so liars cannot hand it in. Each answer is a signed consent, which binds nobody.
- It proposes only with five consents. Every node signs such a proposal, whatever its own file says, and passes it on with them. So the five honest ones publish it without the liars.
- It writes the proposal down before it leaves, and finishes it before it makes another. So liars never hold two.

A node still signs only one calendar for an interval, so a dishonest utility can strand only its own bills.

**Test.** The first reproduction had the utility propose a calendar with three consents, which `propose` cannot do. Its two attacks are `a_corrected_calendar_is_published_though_three_have_consented_to_the_old_one` and `a_calendar_to_which_five_have_consented_is_published_though_two_of_them_go_back_on_it`. The second failed with the rule on consents taken out. The first cannot be run without the fix, which brought the separate question.
`a_proposal_that_was_cut_short_is_finished_before_a_corrected_one_is_made` runs the third rule with real nodes.

**Cost.** The body and the answer of `POST /v1/calendars?dry_run=true` change. Published calendars and meters do not. `propose` must be able to write beside the standing file. An old calendar to which five have consented is published, though some have corrected their files since. That a node signs against its own file is open as [signed-on-others-consent](bug-signed-on-others-consent.md).

**Attack.** A proposal could still [leave with too few consents](bug-proposal-with-too-few-consents.md). By reading, one whose consents a handover overtakes in the moment before it arrives is still signed only by those whose files make it. Peers' messages about calendars share one queue, as before; a liar's flood of it was not tried.
