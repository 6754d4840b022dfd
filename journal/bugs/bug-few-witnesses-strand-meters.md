# few-witnesses-strand-meters: a meter never followed a handover that only one or two operators still served

**Fixed.** A meter without a gateway that slept while five of its operators were replaced, or three beside two faulty ones, was never counted again. No key had to leak.

**How it showed.** It came with the fix of [rival-handover-takes-meters](bug-rival-handover-takes-meters.md). Before that, one member of a meter's committee file was enough, as the documents said.

**Cause.** A meter wanted `f + 1` operators of the old committee for ever.

**Fix.** Once it has looked for more for a day, and for 32 rounds in case its clock has jumped, it takes one operator's word as it takes a gateway's: twice, around everyone else's turn, and only if nobody has offered a rival.

**Test.** `a_meter_follows_the_last_honest_operator_of_its_committee_after_a_day` fails without the fix, and `a_handover_that_only_one_or_two_operators_serve_unspoilt_is_followed_after_a_day_and_no_sooner` has the same beside spoilt pieces.
`waiting_a_day_takes_no_meter_to_a_rival_while_one_honest_operator_is_heard` and `a_clock_that_is_set_forward_does_not_end_the_wait_for_more_operators` guard the wait.

**Cost.** Such a meter is not counted for a day for each such handover. One that hears no honest operator for that long can be [led astray by a liar with five retired keys](bug-rival-handover-on-the-only-route.md).
It cannot tell that liar from the last honest operator, so one of the two harms must remain, and this one takes five leaked keys.

**Attack.** In a test, a clock that was put back by 2 s twice a day [kept the wait from ending](bug-witness-wait-never-ends.md). By reading, the wait gives a liar nothing while an honest operator's offer is held.
