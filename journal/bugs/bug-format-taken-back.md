# format-taken-back: a replayed time could undo what formatting gave up

**Fixed.** Between a formatting and the meter's next signed reading, whoever put its clock back and replayed old signed times could have it sign a second reading for an interval. Nothing was revealed and the first counted once, but operators then held proof against the meter.

**How it showed.** It came with [formatted-ahead](bug-formatted-ahead.md). It needs both records to have been lost first, and the formatting's own clock may have been right.

**Cause.** A signed time is only a lower bound, and here it was used as an upper one.

**Tried.** No rule on plain times can fix both this and formatted-ahead. Take a meter that was formatted at interval 5 by a clock that was two intervals ahead, and one that was formatted at 5 by a right clock, which is then put back by two while old times are replayed.
Both have the same records, clock, uptime and datagrams, since a signed time has no nonce. The first must take intervals 4 and 5 back, and the second must not. The same holds for any distance up to the age of the deployment.

With the taking back removed, this test passed and `formatting_under_a_clock_that_is_ahead_costs_no_interval_once_it_is_right` failed. That silences a meter for years, which is worse than a second report that is never counted.

**Fix.** Intervals are taken back only if they lie beyond what [fresh times](../fresh-times.md) allow. A meter asks for those while formatting has given up its next interval.

**Test.** `a_replayed_time_takes_back_nothing_that_formatting_gave_up` was the expected failure.

**Cost.** Such a meter must reach a gateway or three operators.
