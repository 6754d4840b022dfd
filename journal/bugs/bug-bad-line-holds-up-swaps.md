# One bad line held up a followed file's dated swaps

**Fixed.** While its file had a fault, `roster sync --follow` handed in nothing. A swap that fell due meanwhile came late, and its home lost readings.

**Found by** a reading, and then shown on real processes.

**Cause.** The command dropped the last good version before it read the new one.

**Fix.** It names the fault, and goes on with the last version that it could use.

**Test.** `and_goes_on_with_the_last_that_it_could`.

**Cost.** A swap that the faulty version puts off goes ahead at its old date. The good version is only in memory, so after a restart the file must be sound.
