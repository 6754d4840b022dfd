# After a pause, a meter signed a reading from a row that had waited in the pipe

**Fixed.** With `--paced-by-use`, a pause that ended just after a close made the oldest row of the backlog stand for the boundary.

**How it showed.** An independent test of the meters paused a meter for 14 minutes. It signed 39 Wh for 482, and was told `saved`.

**Cause.** An empty line was dated when it was read. Telegrams that go by the host's clock had the same fault, bounded to twice the tolerance.

**Fix.** [One rule for backlogs](../backlogs.md): after a hold-up, nothing is dated by its arrival until the input has caught up.

**Test.** `a_pause_gives_no_reading_from_a_row_that_has_waited` runs the program, and fails without the fix. `signs_that_were_held_up_before_the_pipe_count_only_once_they_have_their_pace_again` covers a hold-up further up.

**Rerun.** The first script passes, unchanged.

**Cost.** After a start or a hold-up, the first one or two signs give no sample.
