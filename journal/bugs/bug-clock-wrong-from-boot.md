# clock-wrong-from-boot: a clock that is wrong from a boot on is believed if the meter has never heard the operators

**Open.** If a meter that has never heard the operators boots with a clock that is hours off, and neither hears them nor has its clock set before a stay is stated, energy is billed in the wrong bands, or to the wrong household, and the invoice may be called exact. Keep the clock set.

**How it showed.** It is what is left of [uncontradicted-clock](bug-uncontradicted-clock.md). The stay in which the boot came is marked for its gap, and the later ones are not.
By reading, the same holds in any meter for a clock that is slewed by under a 32nd in an outage, or put back by someone who also delays the operators' times by as much. No reading is affected.

**Cause.** Uptimes of two boots cannot be compared. So the meter sees just what that of a home with a right clock sees, whose power was cut for longer and whose network is down.

**Tried.** Steps within a boot are now marked, and so are the stays before the operators' first contradiction. For the rest, a meter does the same in both homes, so it marks the right bill or passes the wrong one.
[Any boot is now a doubt](bug-boot-hides-clock-step.md) once the operators have confirmed the clock. Doubting every later boot of the other meters too was tried, and passes this test. But it marks for good the right bills of a meter that reaches only the office,
and leaves its first boot. To close that as well, no such meter could ever have an exact bill. That is a choice, and no impossibility: such a meter is in no total either.

**Test.** `a_clock_that_is_ahead_from_a_boot_on_moves_no_energy_between_bands_unmarked` is expected to fail.

**Cost.** None.
