# An audit through a besieged mirror gives up

**Fixed.** An auditor with no token that asked only one mirror, while thousands of addresses besieged that, gave up after four tries.

**Found by** `tests/reproductions/besieged.py`, in debug builds. It shows in a release too: two audits of three failed after 25 s, on a busy machine.

**Cause.** The mirror closes the download of the first roster, and the audit gives up after four tries. Why it is closed was not found. We guessed at [too few places](bug-crowd-outnumbers-places.md), since the script has 5,000 addresses. But with 3,000, one audit of two still failed.

**Fix.** A connection that was taken and then broken off is told from one that was refused or timed out. Its operator is alive, so the audit goes on asking for two minutes. A dead one still costs four tries. A crowd that leaves a reader no place at all [is another bug](bug-crowd-outnumbers-places.md).

**Test.** `an_audit_outlasts_a_mirror_that_cuts_each_download_four_times`, which was an expected failure.

**Cost.** A liar can make an audit that fails anyway take two minutes more.

**Rerun.** The siege itself has not been played again.
