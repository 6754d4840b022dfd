# A backlog that drains slowly at the start is dated by its arrival

**Open.** With `--paced-by-use`, old rows and empty lines that a spool delivers at under 20 a second just as the meter starts are taken for fresh, so energy is signed into the wrong interval. Write the time on each sign of life.

**Found by** an independent check of the meter's fixes. 805 Wh were saved for 1,285, and then 1,755 for 1,275.

**Cause.** At [a start](bug-first-sign-ends-backlog.md) no pace is known, so any steady one passes for the source's own.

**Tried.** Nothing was built. A fixed wait would miss a longer backlog, and going by the rows' times would silence a source whose clock is behind. The pace could be kept from the process before.

**Test.** `and_those_of_a_backlog_that_drains_slowly_at_its_start` is expected to fail.
