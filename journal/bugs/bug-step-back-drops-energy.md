# A clock that was put back left energy between two saved readings

**Fixed.** If the clock came by a boundary twice, one reading ended at the first sample, and the next began at the second.

**How it showed.** An independent test of the meters corrected a clock by 5 s. Two saved readings had 6,060 and 5,858 Wh, of 12,625.

**Cause.** A step back forgot the mark. So did a fall of the register followed by a restart.

**Fix.** When the sample that ended the newest reading ceases to be the mark, the outbox keeps its interval and a tag of it. No other sample may start the next reading. The tag lets a recording be played again. It includes the uptime, so that an idle home does not show by being let through.

Barring the boundary in memory would not have outlasted a restart. Barring it after every reading cost one for no reason when the clock had been wrong by hours, which two existing tests caught. So the bar is lifted once the clock has shown the whole interval again, unless the cutoff is so long that both readings could count.

**Test.** `no_energy_lies_between_two_readings_when_the_clock_comes_by_their_boundary_twice` fails without the fix. `a_recording_that_has_grown_and_is_played_again_goes_on_where_it_ended` guards replays.

**Rerun.** The first script passes, unchanged.

**Cost.** The interval after that boundary has no reading. `book` is 16 bytes longer until then.
