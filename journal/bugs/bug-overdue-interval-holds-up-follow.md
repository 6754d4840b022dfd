# An overdue interval holds up `gridsum totals --follow`

**Open.** While one interval is overdue, `gridsum totals --follow` prints no later totals, though they are out. It warns, and loses none.

**Found by** the independent test of the clients that found [stuck-interval-stops-auditor](bug-stuck-interval-stops-auditor.md). It printed nothing for twelve intervals, while the feed and Python went on.

**Cause.** It asks only for the interval after the last that it has printed.

**Not tried.** It could pass over the interval as the auditor does. Its output would then be out of order, which scripts that take the last line for the present load do not expect.

**Test.** `nor_do_they_hold_up_the_command_that_follows_the_totals` is expected to fail.
