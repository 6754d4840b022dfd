# A lying relay that showed who holds a report kept its meter until the cutoff

**Fixed.** On a thin link, a lying relay that forwarded a report and withheld its note could keep the meter from asking an honest operator until after the cutoff.

**Found by** the promise check's `mesh-liars`, where 428 of 2,662 meters broke M2.

**Cause.** It came with the fix of [partition-fills-mesh](bug-partition-fills-mesh.md). Every peer gave a relay its tag for holding a report, and a meter with three holders [gives way](../waiting-meters.md#the-rule), as in a stall.
On fa67e018, 431 meters broke M2 in `mesh-liars`, 424 in `mesh-censor` and none in `mesh-kills`. All 855 were traced in the records. Each had a liar's `pending` and two peers' tags as its last answers, and sent nothing more before the cutoff. So the judge was right, and its rule is unchanged.

**Fix.** A peer gives that tag only while it could do no better as the relay: its own meters have had no answer for 3 s, or its forwards lag. So three holders include an honest operator that vouches for the stall. While the committee is well, a liar has only liars' tags, and the meter goes on.
The other way was for every held meter to ask two more operators. That is 324 bytes more in each stall, for which a full link has no room beside two dead operators.
In a real stall a meter still rested on tags that a liar brought, which was [fixed later](bug-stall-gives-liar-tags.md).

**Test.** `a_relay_is_told_that_a_report_is_held_only_in_a_stall_and_if_it_has_come_with_a_good_ticket` and `a_relay_is_behind_while_none_of_its_meters_has_an_answer`.
The expected failure gave the liar all seven tags, which it can no longer get, and contradicted `only_good_tags_of_three_holders_quieten_a_meter_in_a_stall`. It became `a_relay_that_shows_only_liars_as_holders_is_passed_over_by_half_of_the_time`, which demands a third operator.

**Cost.** Meters that send in the first 3 s of a stall get no tags, and probe two operators each.

**Rerun.** `mesh-liars` kept every rule, once, on a debug build and with [its true window](bug-lab-window-is-half-the-cutoff.md).
