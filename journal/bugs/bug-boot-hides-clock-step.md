# boot-hides-clock-step: a boot hides a step of the clock

**Fixed.** If a meter booted with a wrong clock while it could not hear the operators, later invoices had energy in the wrong bands and were marked exact. So they were if a step seemed to undo one that a boot had undone already.

**How it showed.** In an attack on [uncontradicted-clock](bug-uncontradicted-clock.md). The night band had 136 kWh for 193.

**Cause.** The meter carried on after a boot as if its clock had not moved.

**Fix.** The clock is in doubt from a boot until the operators confirm it, if they have ever done so or it has been set. The stay in which a boot comes was marked already, for its gap.
[A meter that has never heard them](bug-clock-wrong-from-boot.md) is left.

**Test.** `a_clock_is_in_doubt_from_a_boot_until_the_operators_confirm_it` and `a_step_of_the_clock_does_not_undo_one_of_an_earlier_boot` fail without the fix.

**Cost.** Up to three intervals are marked for a boot, where one was, and the meter asks for the time until it is confirmed. If it boots in an outage of its network, its right bills are marked until that ends. The outbox's record has one more byte.

**Attack.** A boot after a small correction [cleared the unconfirmed stays before it](bug-boot-clears-unconfirmed-clock.md). That was run, and is fixed. By reading, a meter that loses its outbox counts as one that has [never heard the operators](bug-clock-wrong-from-boot.md).
