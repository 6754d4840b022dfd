# A backlog that drained slowly was dated by its arrival

**Fixed.** With `--paced-by-use`, a spool stalled for 34 s and then drained at 0.6 of its usual gap. 589 Wh were saved for 1,245.

**Found by** an independent test of [the fix for a start](bug-slow-backlog-at-start.md).

**Cause.** Half of the old pace passed for the old pace.

**Fix.** The meter also counts how much of the hold-up the quicker signs have made up for. Until that is nearly all, signs count only at 15/16 of their old gap or more.

**Test.** `a_backlog_that_drains_only_a_little_faster_than_it_formed_is_waited_out`.

**Cost.** A source that takes a slightly quicker pace after a hold-up waits up to 16 times as long as that lasted. One that stays behind at its old pace cannot be told from a live one.
