# clock-wrong-from-boot: a clock that is wrong from a boot on is believed if the meter has never heard the operators

**Fixed.** If a meter that had never heard the operators booted with a clock that was hours off, energy was billed in the wrong bands, or to the wrong household, and the invoice could be called exact.

**How it showed.** It is what is left of [uncontradicted-clock](bug-uncontradicted-clock.md). The stay in which the boot came is marked for its gap, and the later ones are not.
By reading, the same holds in any meter for a clock that is slewed by under a 32nd in an outage, or put back by someone who also delays the operators' times by as much. No reading is affected.

**Cause.** Uptimes of two boots cannot be compared. So the meter sees just what that of a home with a right clock sees, whose power was cut for longer and whose network is down.

**Tried.** Steps within a boot are now marked, and so are the stays before the operators' first contradiction. For the rest, a meter does the same in both homes, so it marks the right bill or passes the wrong one.
[Any boot is now a doubt](bug-boot-hides-clock-step.md) once the operators have confirmed the clock. Doubting every later boot of the other meters too was tried, and passes this test. But it marks for good the right bills of a meter that reaches only the office,
and leaves its first boot. To close that as well, no such meter could ever have an exact bill. That is a choice, and no impossibility: such a meter is in no total either.

**Fix.** The clock is in doubt from every boot until the operators confirm it, and a blank history begins in doubt. The office now passes on their signed times, by datagram and by HTTP, and a meter that bills asks it too. So one that reaches only the office can have exact bills.
The record's byte that said whether the clock had ever been confirmed now says whether it has since this boot, so the format is the same. A recording's times are believed, since nobody can confirm them afterwards: `Config::vouches_for_clock` says that.

**Test.** `a_clock_that_is_ahead_from_a_boot_on_moves_no_energy_between_bands_unmarked` was the expected failure, and now has the very first boot too. `a_meter_that_reaches_only_the_office_has_its_clock_confirmed_by_way_of_that` has the core,
and `statements_reach_the_office_by_every_way_and_a_home_checks_its_invoice` a real meter, office and nodes.

**Cost.** A new meter's first two or three intervals are marked. So are the right bills of one that hears neither an operator, a gateway nor the office, of old rows that are piped in, and of a program that is started anew for each sample.
A clock that is slewed by under a 32nd in an outage is still believed.
