# judge-misses-marked-uploads: the simulator called a reading late that a slow clock had taken on time

**Fixed.** Seven of 12,000 fresh seeds failed with "was late and is counted". The fault was the simulator's, and no node changed.

**How it showed.** Seeds 601,168, 605,503, 608,277, 609,020, 610,570, 611,146 and 611,758. Each has operators whose clocks are 3 s behind.

**Cause.** Since [gateway-clock](bug-gateway-clock.md), a node ignores a gateway's mark of lateness on an upload that it reads by its own cutoff. The judge has always let a slow clock count a late report, but was never told of marked uploads.

**Fix.** It is told of one that a worker reads by its own cutoff, and of no other. So a marked upload that is read later must still not count, and nothing is owed for either.

**Test.** `a_marked_upload_may_count_where_a_slow_clock_reads_it_on_time` plays two of those seeds, which failed before.

**Attack.** Someone else read the change, and found it as strict. The judge now dates the upload when the simulated node does, as that reader advised.

**Cost.** None.
