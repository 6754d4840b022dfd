# equal-reading-submitted-again: a clock that was set back learned whether two submitted readings were equal

**Fixed.** If a script ran `submit` without `--interval`, whoever kept its receipt from it and set the clock back saw the report once more if the next reading was the same to the Wh, and nothing otherwise.

**How it showed.** On the meter's core, with the calls that `submit` makes, in an attack on [equal-reading-sent-again](bug-equal-reading-sent-again.md). After 251 Wh, the next quarter hour's 251 Wh was sent and its 252 Wh was not.

**Cause.** That fix covers only samples. `post_by_clock` takes an equal reading for a retry, and refuses any other.

**Fix.** No reading that goes by the clock changes one that may have been signed, whether it comes from samples, `submit` or `gridsum_post`. `submit` sends the first report in both cases if it still waits, and refuses the second reading only afterwards.

**Test.** `a_clock_that_is_put_back_learns_nothing_of_a_reading_that_is_submitted_by_it` was the expected failure. `an_interval_that_the_clock_shows_again_gets_its_first_report_whatever_is_submitted` has the program's side, and
`nor_does_it_learn_anything_once_the_first_reading_has_had_its_answer` the firmware's. Each fails without its part of the fix.

**Cost.** Such a refusal can take as long as `--timeout`. `gridsum_post` no longer fetches a receipt a second time, and `submit` does so only with `--interval`.

**Attack.** Only read, with its tests run. No reading is lost: one that lacks its answer still waits, and is sent by either call. On Linux a receipt is stored before its reading is settled, so only one that is removed or damaged later needs `--interval`, as the refusal says.
Firmware that loses power between the answer and `gridsum_receipt` loses that receipt, as one that gives samples always did. Its reading counts.
