# late-forwards-fill-network: when forwards cannot keep up, meters' retries push out other meters' readings

**Fixed.** If operators' links carried only part of the forwards that a burst needs, meters asked again until the links were full, and readings reached no honest operator. Separate machines lost 4.7% of ten million, and 1,051 dying meters' readings of five million after a lost region. It also happened on a link that met the sizing table.

**Found by** [runs on separate machines](../the-bad-day-on-separate-machines.md). An independent study of d9c22dcf showed it on a small copy, and found the cause.

**Cause.** A meter stops only on tags, and tags wait behind the forwards. So once those lagged, every meter acted as if its relay lied. Its probes filled the link and brought no holder. It was told that its report might be on its way, and put its copies off to the last resort, which offered ten times what the link took.

**Fix.** An operator whose forwards queue says that it is crowded. A meter then spreads plain copies over the time that is left, and the relay gives up forwards that are too late. [Crowding](../crowding.md) has the rules, the figures and what still loses. [Earlier changes](../a-full-network.md) had only put the collapse off.

**Tests.** `a_meter_whose_report_waits_to_be_forwarded_keeps_to_its_share_of_the_operators_links` and the others of the meter's `crowding.rs`, `a_crowded_relay_gives_up_forwards_that_are_too_late_and_its_round_then_stays_crowded`, and `a_crowded_worker_says_so_at_once_stores_the_copy_and_relays_no_question_about_it`. `scripts/load rig` plays it on real programs.

**Cost.** A crowded committee gets up to five copies of a report, and many receipts come only after the totals. Liars that say the word can cost a meter half of its time, where they cost 7 s. Only meters that know the word are cured.
