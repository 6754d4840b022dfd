# A backlog that drains slowly at the start is dated by its arrival

**Fixed.** With `--paced-by-use`, old rows and empty lines that a spool delivered at under 20 a second just as the meter started were taken for fresh, so energy was signed into the wrong interval.

**Found by** an independent check of the meter's fixes. 805 Wh were saved for 1,285, and then 1,755 for 1,275.

**Cause.** At [a start](bug-first-sign-ends-backlog.md) no pace is known, so any steady one passes for the source's own.

**Fix.** If the first row is old, signs that are under 5 s apart count only once a row is fresh, or once as much time has passed as that row was old. Rows that get younger show a backlog, and renew the wait. Those of a clock that is behind do not, so such a source waits once.

| option | why not |
|---|---|
| A fixed wait | It misses a longer backlog. |
| Skip each sign whose row is old. | A source whose clock is behind falls silent for good. |
| Keep the pace from the process before. | It needs a new record, and a first start has none. |
| Wait as long as the meter was down. | After a day's outage, a sound source loses another day. |

**Test.** `and_those_of_a_backlog_that_drains_slowly_at_its_start` was an expected failure. It now gives the rows too, without which no sign is sampled, and plays 16 backlogs. `a_source_whose_clock_is_behind_waits_that_long_once_and_only_if_its_signs_are_quick` pins the cost.

**Cost.** None for a script that follows the guide. One that gives quicker signs and dates its first row in the past waits at each start, until a fresh row comes or that age has passed. Its first report then shows that the home was not wholly idle.

**Rerun.** The case that first showed it passes.
