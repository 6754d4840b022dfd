# A stranger learnt who had reported, though readers needed tokens

**Fixed.** With `anonymous_reads = false`, a question without a good ticket shows nothing of the list.

**How it showed.** An independent review found it by reading, and then showed it on real nodes. After a change of the roster, 60 polls with tickets of zeros named the 52 meters that had reported: `conflict` meant listed, and `late` not.

**Cause.** A past interval's tickets cannot be checked once its seat is gone, and the list was taken to be public. Uploads for past intervals had no ticket checked at all, so a gateway would have passed the same on to any stranger.

**Fix.** Each lookup in a list says whether its ticket was good. If not, and lists are private, it gets `saved` for the listed id, and notice 3 otherwise.

**Test.** `where_lists_are_private_a_poll_whose_ticket_cannot_be_checked_does_not_show_who_has_reported` and `where_lists_are_private_an_upload_with_false_tickets_does_not_show_who_has_reported`.

**Cost.** At such an operator, a meter that asks [after a handover](bug-no-rejection-after-handover.md) about a reading that was not counted got no signed rejection, until that was fixed.
