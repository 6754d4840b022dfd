# Hours overlapped where the clocks change within one

**Fixed.** On Lord Howe Island and the Chatham Islands, twice a year, an hour had no `net_wh` though nothing was missing, and Python named it differently from the command.

**Found by** an independent test of the readers, which compared 180 ranges in three clients.

**Cause.** An hour was taken to last 3,600 s from the last full hour on the clock. Those clocks change by half an hour, or at a quarter to.

**Fix.** A change of offset ends an hour and begins the next, in Rust and in Python.

**Test.** `test_a_change_of_the_clocks_within_an_hour_cuts_it_short`.

**Cost.** One more look at the zone's rules for each hour.
