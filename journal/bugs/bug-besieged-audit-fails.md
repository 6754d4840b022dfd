# An audit through a besieged mirror gives up

**Open.** An auditor with no token that asks only one mirror, while thousands of addresses besiege that, often exits with 3. Use a token, ask all operators, or run it again.

**Found by** `tests/reproductions/besieged.py`, in debug builds. It shows in a release too: two audits of three failed after 25 s, on a busy machine.

**Cause.** The mirror closes the download of the first roster, and the audit gives up after four tries. Why it is closed was not found. We guessed at [too few places](bug-crowd-outnumbers-places.md), since the script has 5,000 addresses. But with 3,000, one audit of two still failed.

**A fix to try.** Read the mirror's counts of evictions and of closings for memory in that run. Let the audit go on for a time, and not for a number of tries, without making every dead operator cost that time.

**Test.** `an_audit_outlasts_a_mirror_that_cuts_each_download_four_times`, which is expected to fail.
