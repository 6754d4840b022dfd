# renewal-not-retried: a renewed certificate that could not be read was not tried again

**Fixed.** If a server could not read a renewed certificate or key at the first try, mending the file's mode or group did nothing, and the old certificate expired.

**How it showed.** A pair that was mended with no change to its time of modification was never taken up.

**Cause.** The files' times were noted before they were read, and only a change of time led to another try.

**Fix.** After a failure the files are tried every 10 s. Each new reason is logged once.

**Test.** `a_renewal_that_could_not_be_read_is_tried_again_though_its_time_is_the_same` is the reproduction, and fails without the fix.

**Cost.** None.

**Attack.** Only read: a pair that is half written, or is mended in any order, is taken up at the next try.
