# `feed --json` lost the lines in its pipe

**Fixed.** A historian that was stopped while it caught up never got intervals 3 to 12. After a full disk, a line was appended to its own first part.

**Found by** an independent test of earlier checks' leads.

**Cause.** An interval was struck off as soon as `write` returned.

**Fix.** On a pipe the feed waits until the line has been read. A file is synced, and a torn line is ended before the next. A reader that dies between reading a line and storing it still loses that one, since a pipe has no acknowledgement.

**Test.** `test_lines_that_a_pipes_reader_never_took_come_again` and `test_a_line_that_a_full_disk_has_cut_short_does_not_spoil_its_repeat`. Both fail without the fix.

**Cost.** A sync, or up to 2 ms, for each line.

**Rerun.** A copy of the case that first showed it passes. It differs only in giving the ceremony `--no-anchor`, which is now needed.
