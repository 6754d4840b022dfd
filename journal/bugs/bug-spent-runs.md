# spent-runs: two hours of false times silenced a meter for years

**Fixed.** After its clock had shown eight dates that were years apart, a meter refused every reading until the first of them.

**How it showed.** Each date was shown for one real interval. With the right time and after a reboot, the meter answered `Forgotten` for seven years on.

**Cause.** A meter keeps eight runs of intervals that it has signed for. For a ninth it joined the two closest, and whoever set the clock chose which those were.

**Fix.** It joins only a gap that lies before its newest receipt, or has four intervals at most. If there is none, it forgets the farthest run but for that of its newest reading.

**Test.** `a_clock_that_was_ahead_for_some_intervals_costs_no_others` is that case, and one with 30 dates. It failed without the fix.

**Attack.** Only read: forgetting a run beside a second process, a lost record and a repair. A false date still costs at most its own intervals and a short gap.
A later attack on privacy was run, and found that equal readings give equal reports. An interval that the operators have dated is now never forgotten.

**Cost.** A meter can sign a second reading for an interval that it has forgotten. That takes nine runs, far apart, with no receipt since the first, and then a clock that shows one of those intervals again.
The two reports reveal only [whether their readings are equal](bug-equal-readings-show.md). If those differ, together they are proof against the meter. The outbox record holds the newest receipt's interval.
