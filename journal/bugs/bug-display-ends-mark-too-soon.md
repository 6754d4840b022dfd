# A display that was read during a forgotten dip let its return be billed as exact

**Fixed.** After [a forgotten fall](bug-lost-records-forget-dip.md), all invoices of that meter's id stay marked.

**Found by** an independent test of the office's fixes, as a lead.

**How it showed.** Once a row had closed after the stay of the loss, later invoices had no mark, though the register might still be too low.

**Cause.** A reading was taken to show that the dip was over. It cannot: while the dip lasts, the statements agree with a true display.

**Fix.** As above. [The design](../displays.md#forgotten-falls) has the options.

**Test.** `invoices_after_a_forgotten_fall_stay_marked_though_the_display_is_read` fails on the earlier program. `a_dips_return_is_not_billed_as_exact_though_the_meter_has_forgotten_the_dip` has real meters.

**Cost.** A home whose device was replaced while a fall was open stays marked too, until it is enrolled under a new id. Its figures are the statements' own.
