# In a stall, a lying relay kept its meter with honest operators' tags

**Fixed.** After a stall of 3 s, honest operators tell any relay that they hold a report. A liar that showed five such tags, and withheld the note, kept its meter from asking anyone else before the cutoff. The reading counted, but M2 was broken.

**Found by** [an independent reading](../replaced-tests.md#the-fixes-since-fa67e018) of the test that [the earlier fix](bug-held-meter-asks-no-other-relay.md) had replaced.

**Cause.** A meter's sweep ended once a quorum held its report, whoever had said so.

**Fix.** Without a note, it goes on until three operators have been asked, within half of its time. Like all of the sweep, that needs room on the link, which [the plan now has](../room-on-a-mesh.md). On a link that is far fuller, the meter [still gives way](bug-held-meter-gives-way.md) to others' readings.

**Test.** `so_are_two_that_show_all_seven_as_holders_and_withhold_the_note`.

**Cost.** Two probes, of 324 bytes with their answers, for each meter in a stall.
