# A script that never retries loses the reading after an outage too

**Open.** After a `submit` has ended with exit code 3, or was killed before its outcome, the next one with neither `--at` nor `--interval` is taken for its retry. So a script that never retries loses that reading too, and is told so by exit code 1. Give `--at`.

**Found by** an independent test of the clients. It is the cost of the fix for [submit-again-counts-twice](bug-submit-again-counts-twice.md).

**Cause.** A retry and the next reading can be the same command to the letter.

**Tried.** [A command with another value is sent as a new reading](../../experiments/meter-second-attempts.patch). After 0 Wh and a dropped answer, 1 and 30 Wh were then sent, and 0 Wh was not. So the public list showed the empty home, and the command said `saved` of a reading that was never sent. It was not kept. [Each other rule](../retries-of-submit.md) counts a retry twice.

**No whole fix is possible.** Two scripts run `submit --wh 1000`, get exit code 3, and run it again after the next close. One means a retry, and the other a new reading. Their folders, clocks and commands are the same, so one is counted twice or the other loses its reading.
To send only another value as new would spare most such readings. But the public list would then tell whoever dropped one answer whether two readings are equal, which for an empty home is 0.

**Test.** `a_script_that_neither_retries_nor_names_its_time_has_the_next_reading_sent` is expected to fail. `readings_that_name_their_time_count_once_whether_or_not_they_are_repeated` shows the way round it.

**Upheld as a limit** by an independent review. A script that gives [`--at`](bug-submit-interval-waives-clock.md) loses neither reading, and waives no check.

**Opened again.** The proof holds only while the command may leave out its time. To require `--at` would end the loss, but silence for good each script that retries without it, as the guide allows. That trades one reading an outage for all of them. The refusal now names `--at`.
