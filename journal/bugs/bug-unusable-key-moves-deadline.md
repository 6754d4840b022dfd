# unusable-key-moves-deadline: forgeries in the name of a meter that has no pads held up every node

**Fixed.** If one meter of the first roster had an exchange key that was no group element, a stranger could put off the end of admission at all seven nodes by minutes.

**How it showed.** 160,000 forgeries that named such a meter held a node's admission open for 5.7 s, though it had all its pads. The disk takes fifty times as many.

**Cause.** Such a meter never has a ticket key, and that was taken for "not derived yet". So its reports waited as unchecked ones. Since [those spill to the disk](bug-unchecked-reports-crowded-out.md) there could be 8 million, and they were read back 512 in a period, as if each needed its pads derived.

**Fix.** `check_ticket` tells pads that are not known yet from pads that cannot be. The second is a bad ticket.

**Test.** `forgeries_that_name_a_meter_with_an_unusable_key_do_not_wait_and_hold_up_no_admission` is the reproduction, and failed before.

**Cost.** None. Such a meter is now told that its ticket is bad, and not that the node is busy.

**Attack.** Only the change itself was read. Nothing was found.
