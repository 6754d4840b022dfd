# unconfirmed-time-signed: a node signed whatever time it started with

**Fixed.** A node that started with a clock far ahead signed that time for anyone who asked. Three such words, from three operators on different days, would have let meters be made to sign quiet intervals as busy ones until that date.

**How it showed.** By reading the fix of [banked-reports](bug-banked-reports.md). A signed time never expires, so faults that were never there together add up.

**Cause.** A node must give the time before its clock is confirmed, since after an outage that takes meters' reports. It then went by the wall clock alone.

**Fix.** Until then it signs the time 0, unless `f` peers' clocks have shown the same as its own. A wrong time now takes `f + 1` faults at once. A clock that is ahead by no more than a short outage is still believed at a start, and so is one that has held with no `f + 1` peers against it.

**Test.** `a_worker_whose_clock_nothing_bears_out_signs_no_time_until_its_peers_show_the_same`. With the fix taken out it fails: the worker signs its wall clock's time, where 0 is due.

**Cost.** After an outage of over two minutes, a node gives the time only once it has heard two peers, or its clock is confirmed.

**Attack.** Only read. A node that signs 0 puts no time in its heartbeats, so none is passed on for it. A time that is passed on still counts for its signer alone.
