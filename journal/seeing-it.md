# Saying why a total is late, when two of the witnesses may lie

**Current.**

`gridsum status` reads each worker's `/v1/status`, which is unsigned. The first rule was simple: name an operator if it does
not answer, or if `f + 1` others say that they do not hear it or are waiting for it. Two liars then cannot frame anyone.

It passed its test with four nodes, and named an innocent operator on its first outing with seven. With operators 3 and 6
killed and 7 paused, it said "waiting for 2, 3, 6, 7". Three honest nodes really were waiting for operator 2's lane to settle,
which it could not do without a fifth operator. So being awaited now counts only while the absent are too few to explain the
delay. A unit test holds both cases.

The public status gives progress in whole percent. With exact counts, anyone who polls could time a single report, and match it
to a connection that they can see. Exact counts are in the metrics, on loopback.

A peer's lag is measured from the median lane and not the longest, which a liar chooses. For the same reason the clock alert
looks at the median peer. Clock offsets ride on a message that peers already send twice a second. They include the transit
time, which is no matter at a threshold of one second; on loopback they read 0 or -1 ms.

The metrics use the `prometheus` crate, although Commonware already brings `prometheus-client`. That one writes only
OpenMetrics, while `promtool check metrics` reads the older text format, and it has no `process_*` metrics. I did not try it.

The test that runs every dashboard query against a real Prometheus found one real fault. The counter of accusations had no
series until the first proof, so its first increase, the only one that matters, would never have raised the alert.
