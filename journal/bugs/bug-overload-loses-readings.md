# Meters that waited for receipts kept others' first copies off the operators' links

**Fixed.** In a backlog beside two dead operators, 20,000 meters sent 19 datagrams each to links that carried 8, and about 190 readings were lost. On separate machines, eight million meters had lost 5.8%.

**Found by** [the runs on separate machines](../separate-machines.md). An independent test under load repeated it on one, with a cap of 400 datagrams a second to each node.

**Cause.** A meter that knew three operators to hold its report asked as often as one that had reached nobody, or more often: answers kept its turns short, while silence made the other back off. Then the whole fleet took its last resort in the same eight seconds, with repeats.

**Fix.** [A meter whose report is held gives way.](../waiting-meters.md) After a silence it asks for no receipt before the cutoff. It asks each other operator once, at its own moment between the window's end and the last resort, and takes no last resort.

**Test.** `meters_that_wait_for_receipts_keep_no_first_copy_off_an_operator_s_link`. Its first case lost 14 to 17 of 5,000 before the fix.

**Rerun.** On real nodes, none of 20,000 was lost, and a meter sent 11.6 datagrams. Eight million were not played again.

**Cost.** In a backlog, a meter whose receipt is withheld or lost, and which also meets a silent operator, may fetch it only after the cutoff.
