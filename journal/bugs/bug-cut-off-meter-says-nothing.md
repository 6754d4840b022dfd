# With short intervals, a meter that got no answers said nothing

**Fixed.** At one-minute intervals, `gridsum-meter run` lost its link for 280 s and logged nothing.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Cause.** Only a try that was given up had an outcome, and each was replaced by the next reading before that.

**Fix.** A reading that is past its cutoff or the timeout, and past the next close, gets one warning with what each server last said.

**Test.** `a_meter_that_gets_no_answers_says_so_though_each_try_is_replaced`.
