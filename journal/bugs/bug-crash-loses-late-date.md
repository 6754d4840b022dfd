# crash-loses-late-date: a crash at the end of a stall lost an interval's date

**Fixed.** A node that crashed just as a stall ended could prune that stall's lists and stubs at its next start.

**How it showed.** By reading the fix of [outage-audit](bug-outage-audit.md), and then in a test of the archive. Real nodes were not run.

**Cause.** Totals that came between the dating and the saving of one pass reached the disk first. After a crash the interval looked finished, and nothing dated it.

**Fix.** Totals wait for their interval's date before they are written. A node that was down when the totals came out, and gets them from a peer, may still have no date. Those that were up do.

**Test.** `a_crash_just_after_a_stall_leaves_no_totals_on_disk_without_their_date` fails without the fix.

**Cost.** Such totals reach the archive's disk up to 0.4 s later. They are served meanwhile.

**Attack.** Read, and not run. While a date cannot be written, the totals of later intervals wait behind it in memory too. Their rounds' logs stay meanwhile, and the archive's alarm is raised.

**Attack by running.** Seven real nodes stalled for 12 intervals. All were then killed within about 30 ms of that interval's signing, and twice more within a second of starting. In each of three runs all seven still served its stubs 8 s after its totals, and the audit passed.
