# On a lossy mesh the last receipts were late

**Fixed.** On a full mesh that loses a tenth of its datagrams beside two dead operators, one meter in a thousand got its receipt later than promised. That took 376 s and more, where 310 s are allowed. No reading is lost.

**Found by** an independent test of the fixes of the exchange.

**Cause.** By reading, it comes from [the rest after each poll](bug-mesh-stays-full.md), which stays long though the link has become idle. The meters of 3acd3b40 took 211 s.

**Tried.** [After a silence, send a probe,](../../experiments/probe-after-lost-poll.patch) rest only for its bytes, and do not back off. That passed the test below, but in an outage untold meters then offered their link 679 kB in an interval, where it carries 675. With the backoff kept, the last receipt still came 47 s late.

[Three smaller changes](../../experiments/rest-by-the-last-queue.patch) were played on eight seeds. A shortens the rest after one silence if the last answer was quick. B probes after any silence. C puts off the backoff until every operator has been silent, if any was ever heard.

| | none | A | AB | AC | ABC |
|---|--:|--:|--:|--:|--:|
| the last receipt, s | 323 to 491 | 218 to 413 | 271 to 379 | 187 to 355 | 189 to 304 |

**Fix.** All three, with A for up to two silences. On 16 fresh seeds the last receipt takes 189 to 240 s, where it took 328 to 561. The tests of outages pass unchanged.

**Test.** `so_has_one_that_loses_a_tenth_of_its_datagrams`, which was expected to fail.
