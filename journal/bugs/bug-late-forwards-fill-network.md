# late-forwards-fill-network: when forwards cannot keep up, meters' retries push out other meters' readings

**Open.** If operators' links carry only half of the forwards that a burst needs, meters ask again until the links are full, and readings reach no honest operator: 4.7% of ten million on links of 750 Mbit/s, about 3.5% of five million in a carrier's return, and 1,051 dying meters' readings of five million after a lost region. Those are told `late`. Give each link what [the sizing table](../../docs/scaling.md#sizing) asks, or lengthen the window.

**Found by** [runs on separate machines](../the-bad-day-on-separate-machines.md), which lost 105 readings of five million, and 1 to 18% of ten million, beside two liars.

**Cause.** A meter whose relay brings no tags cannot tell it from a liar. It must probe two more operators, and must have three holders by the cutoff. Forwards went oldest first, so after ten seconds that was every meter. A liar's meter is then told that its report may be on its way, and waits until the last seconds, when the links are fullest.
The node made it worse. It sent a note before each receipt that took over 0.9 s, at a pace that had room for only one of the two.

**Fixed in part.** Forwards that do not fit go last, a busy relay waits longer for a receipt, answers leave faster, and the last requests of a sweep are spread. [A full network](../a-full-network.md) has each attempt with its figures. On separate machines five million now lose none on a calm day, and ten million as many as before. One more change lost a third fewer, but breaks the promise that late forwards draw no second copy.

**Tests.** `a_meter_whose_report_waits_to_be_forwarded_keeps_to_its_share_of_the_operators_links` is expected to fail. The fixes have `links_that_are_too_slow_carry_the_same_reports_to_all_in_time_and_the_rest_afterwards`, `a_patient_request_waits_longer_for_its_receipt_but_holds_up_no_other_and_does_not_wait_in_a_backlog`, `only_a_meter_that_will_wait_is_held_for_longer_and_only_on_a_busy_link` and `the_last_copies_of_a_fleet_do_not_come_in_the_same_moments`.

**Cost.** At a busy relay, a meter with a round trip of 0.9 to 2.1 s may send a probe that it did not. A deferred report waits until the burst is over.
