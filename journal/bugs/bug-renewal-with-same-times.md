# A renewed certificate was not taken up if its files' times were the same

**Fixed.** Tools that build images give all files one time. A server then kept its old certificate until that expired.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Fix.** It compares the files' digests, and so reads two small files every 10 s.

**Test.** The end of `a_renewal_that_could_not_be_read_is_tried_again_though_its_time_is_the_same`.
