# With private lists, a change of any row took the late rejection from every meter

**Fixed.** With `anonymous_reads = false`, another meter was removed. Once that held, `submit` for an earlier interval exited with 3, and not with 1 and a signed `late`. [A fix](bug-list-open-by-udp.md) had caused this.

**Found by** an independent test of the fixes to gateways and the roster.

**Cause.** A ticket counted as good only under its own term's seat, which a node drops after a change.

**Fix.** It is then checked under a later seat of the same epoch, where a meter's tickets are the same. That holds for datagrams and for uploads. [Handovers and replaced keys were fixed later](bug-no-rejection-after-handover.md).

**Test.** `where_lists_are_private_a_late_meter_is_told_so_after_a_change_of_the_roster_and_no_stranger_is` and `where_lists_are_private_a_late_upload_is_told_so_after_a_change_of_the_roster`.

**Cost.** A new device can learn in which intervals of the epoch its own id has reported.

**Rerun.** The case that first showed it passes.
