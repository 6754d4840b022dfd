# Questions for handovers fill a link that is not thin

**Fixed.** Meters that started in the window, as each `submit` does, could fill a half-empty shared link with questions for handovers, and then lose readings. Of 135 on 30 kbit/s, up to 22 were lost beside two dead operators, and 67 with a third cut off.

**Found by** an independent test of the fixes of the exchange. The meters of 3acd3b40 have it too. The lab's fleet asks no such questions, so no earlier run could show it.

**Cause.** Only a thin link is spared. On any other, the third question to each silent operator is padded to 1,045 bytes.

**Fix.** A link that cannot carry 8,000 bytes a meter in the window is *tight*, and requests for handovers and the time spare it as they did a thin one. A search stays urgent up to the cutoff of a reading that was refused.
Meters that kept running had the same fault: in the model, fetching one handover cost 200 of them on 30 kbit/s 478 readings. It now costs none. [The design](../presumed-links.md) has the rest.

**Test.** `meters_that_start_in_the_window_ask_no_more_than_their_link_carries` and `nor_does_a_link_that_is_too_wide_to_be_thin`. On real programs, the four links that showed it lost none of 580 readings beside two dead operators and one cut off.

**Cost.** On a tight link a meter follows a handover within the notice, and no longer at once.
