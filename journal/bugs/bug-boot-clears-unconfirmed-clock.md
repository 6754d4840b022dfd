# boot-clears-unconfirmed-clock: a boot kept a wrong clock's earlier stays from being marked

**Fixed.** If a meter that had never heard the operators had its clock corrected a little and then booted, a later large step no longer marked the stays before it. Their invoices were called exact.

**How it showed.** In an attack on [boot-hides-clock-step](bug-boot-hides-clock-step.md), whose fix brought it.

**Cause.** The boot put the clock in doubt, and forgot that nobody had vouched for the points before.

**Fix.** It forgets that only if the operators have confirmed the clock at some time.

**Test.** `a_boot_does_not_keep_a_later_step_from_marking_the_unconfirmed_week`, which fails without the fix.

**Cost.** Such a boot marks the stays before it that are not stated yet, as it already marked those after it.

**Attack.** By reading only, and nothing was found. The mark is made at the first boundary after the boot, and a second boot before that keeps it.
