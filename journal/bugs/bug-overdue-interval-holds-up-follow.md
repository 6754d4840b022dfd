# An overdue interval held up `gridsum totals --follow`

**Fixed.** While one interval was overdue, `gridsum totals --follow` printed no later totals, though they were out.

**Found by** the independent test of the clients that found [stuck-interval-stops-auditor](bug-stuck-interval-stops-auditor.md). It printed nothing for twelve intervals, while the feed and Python went on.

**Cause.** It asked only for the interval after the last that it had printed.

**Fix.** It passes over an overdue interval that three operators lack, once a later one is out, and asks for it again with each new one. It prints such a one just before the new one, so a script that takes the last line for the present load stays right.

**Test.** `nor_do_they_hold_up_the_command_that_follows_the_totals`, which was expected to fail. It now also demands the order.

**Cost.** The output can be out of order, and a delayed total waits for the next new one. While any is owed, an operator that hangs delays each new one by up to 2 s.
