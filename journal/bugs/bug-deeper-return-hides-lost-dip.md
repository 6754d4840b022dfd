# deeper-return-hides-lost-dip: a deeper dip's return made up for one that the outbox had lost

**Fixed.** If a meter lost its outbox while a register was too low, and a deeper dip then came and went, the return from the first could be billed as exact.

**How it showed.** In an attack on [the copy in memory](bug-lost-records-forget-dip.md), in 3 of 900 random lives. The test's meter stated 681 kWh for 672, with no mark.

**Cause.** Falls that come from `spent` are watched as a sum, like those that were crowded out. That sum had the first claim on each jump, since crowded falls are the deepest. These need not be.

**Fix.** A jump that may be the return from a listed fall, which is deeper than the whole sum, goes to that fall. It is still marked, and makes up for nothing in the sum.

**Test.** `the_return_from_a_deeper_dip_does_not_make_up_for_one_that_the_outbox_has_lost` fails without the fix.

**Cost.** It is counted with that of [older-outbox-hides-dip](bug-older-outbox-hides-dip.md).

**Attack.** It held in the 120 random lives of [the attack on the leap at a restart](bug-restart-hides-small-leap.md), which had one dip at most. Two dips were not played again. By reading, the change only leaves more falls watched. Keep.
