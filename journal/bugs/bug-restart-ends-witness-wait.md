# restart-ends-witness-wait: a meter that started anew each day never followed a lone operator

**Fixed.** A meter without a gateway, whose missed handover only one or two operators still served, was never counted again if its program started anew at least once a day, as `submit` does.

**How it showed.** It is what is left of [witness-wait-never-ends](bug-witness-wait-never-ends.md).

**Cause.** The offers, and the time since which they have waited, are only in memory.

**Fix.** The outbox keeps the wait: the offer's digest, since when it has been made, and for how many whole rounds. Any other offer that verifies starts the wait again, so a restart does not make a meter forget that it has lately heard a rival.
The source must still make its offer twice in one run, around everyone else's turn.

**Test.** `a_meter_that_starts_anew_twice_a_day_follows_the_last_honest_operator_within_a_week` was the expected failure. `a_wait_that_outlasts_the_program_takes_a_day_and_starts_again_at_each_rival` has runs of three minutes, and a liar with retired keys. It fails if a rival does not start the wait again.

**Cost.** One byte in the outbox, and 41 more during a wait. It is written after each of the wait's first 32 rounds, and once when the wait ends.

**Attack.** Only read, with its tests run. A stored wait holds for one digest, so it cannot pass to another offer or epoch. A clock that is put forward skips the day but not the 32 rounds, as before.
