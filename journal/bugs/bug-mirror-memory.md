# mirror-memory: a besieged mirror took far more than its bounds

**Fixed.** Strangers at 6,000 addresses took a mirror to 2.6 GB, where its bounds add up to under 1 GB.

**How it showed.** `tests/reproductions/besieged.py` plays the lab's siege against one mirror and one gateway, with trailers, unfinished headers, stalled sums and 500 newcomers a second.
A committee of four has 20,000 meters. All share three cores of a busy machine for 75 s, and an auditor with no token asks only that mirror.

| addresses | programs | mirror, MiB | gateway, MiB | audits that finished |
|--:|---|--:|--:|--:|
| | the bound on growth | 992 | 1,824 | |
| 1,000 | before, release, two runs | 1,119 and 1,004 | 254 and 263 | 2 of 4, and 7 of 7 |
| 1,000 | after, debug | 436 | 261 | 10 of 10 |
| 6,000 | before, debug | 2,597 | 613 | 1 of 3 |
| 6,000 | after, debug, two runs | 653 and 634 | 459 and 473 | [none](bug-crowd-outnumbers-places.md) |

**Cause.** The allocator's profiler found 330 MiB of finished responses beside a pool of 192. A response was charged only in its caller's next turn, and a closed connection was taken off
the books at once but freed only in its next turn. A besieger's turn comes last. Buffers were also up to twice their charged length, and a job that nobody awaited kept what it held.

**Fix.** A response or a chunk is charged on the thread that makes it, in a buffer of its own length. A closed connection's tasks are dropped before anyone's turn, and an abandoned job at once.

**Test.** `a_response_is_charged_as_soon_as_it_is_made_and_not_in_its_callers_next_turn`, `a_closed_connection_gives_up_its_memory_before_anyone_has_another_turn` and
`a_job_that_nobody_awaits_holds_nothing_while_it_waits_for_its_turn` each fail without their part. The table has the reproduction. `scripts/load siege` itself was not run again.

**Cost.** One more copy of each whole response. Closed connections give up their places sooner, so a crowd gets in faster, which made [crowd-outnumbers-places](bug-crowd-outnumbers-places.md) worse.

**Attack.** Closing and dropping were read for races and deadlocks, and none was found. [Abandoned jobs](bug-abandoned-jobs-pile-up.md) still stayed in the queues, uncounted.
