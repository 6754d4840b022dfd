# What the round costs, in time and in memory

**Current.**

## The problem

A profile of version 0.2 put nearly a third of a reading's cost in bookkeeping, allocation and copying, with no hot spot. The cost of a
reading rose threefold as the rate fell, and a node took 750 bytes of memory for each meter, or 1,350 in a sharp burst. We took the round
to be the main cause of all three. It was a cause of two.

All figures here are from one machine that other work kept far beyond full, with a load of 100 to 400 on 32 cores. Runs of the same program
differed by a tenth.

## The round's own work is small

We fed one round five million meters at 150,000 a second, with six peers' signed compact batches, and with jobs that did no arithmetic.

| | µs a meter | bytes a meter at the peak of the burst | once there is a list |
|---|--:|--:|--:|
| each meter asks once | 2.6 to 3.4 | 96 | 136 |
| each asks twice, and passes come a whole burst late: before | 6.5 to 8.0 | 223 | 250 |
| the same, after | 2.8 | 146 | 145 |

So one thread keeps up with about 300,000 reports a second, and the round is a twentieth of a reading's cost. Its profile is flat: following
batches, settling, reconstructing, counting the passers and hashing lanes each take 0.1 to 0.15 µs. We left all of those alone, since
no change to them would show in a node's total. The decision takes 0.3 to 0.5 s at five million, most of it in counting the decided passes afresh.
They could be taken from the table instead, but that independent count is what makes the draft safe to get wrong.

The one fault was the second row. When receipts are slow, a meter asks a second relay, so nearly every meter has a second *waiter* at each
operator. Those were taken to be rare, and lay in a B-tree of vectors that each made room for four. They are now in a hash table, take only the room
that they need, and give it back as they are answered.

## At low rates the cost is in the ticks

At 2,000 readings a second, a tick of 20 ms has 40 readings. For those, an operator wrote and synced its two logs, signed a batch and sent it to six peers.
It then checked six peers' batches, and synced once more for each. Most of that is the kernel's time, in waking threads.

Only meters wait for a round before the cutoff, and they can wait. So until a second before it the round ticks every 100 ms. A peer's batch is also
no longer synced at once, but with the next action or tick: nothing leaves before it in either case.

| tick, with 40,000 relayed meters in 20 s | µs a reading | receipt: median, ms | p99, ms |
|---|--:|--:|--:|
| 20 ms, and a sync for each batch | 203, 204 | 266, 272 | 801, 539 |
| 20 ms | 179, 175 | 229, 252 | 515, 526 |
| **100 ms** | 135, 152 | 438, 496 | 591, 1,218 |
| 200 ms | 131, 128 | 727, 1,781 | 985, 2,583 |

The round's own thread went from 17 to 9 µs. At 200 ms, passes came so late that operators lost patience and checked up to half as many proofs again. With 200,000 meters in 30 s the
two periods could not be told apart (74 and 85 µs, against 80 and 76), and operators checked 6% more proofs with the longer.

With the changes to verification and to the node's threads that were made at the same time, the same scenario took 116 and 99 µs. Version 0.2 took 198 and 181 on its direct path,
timed alternately at a load of about 90. The p99 of receipts was 0.9 s, against 0.3 s, and operators checked at most 1% more proofs than their share.

Two things had silently relied on the period. A lane counted as late if 50 batches were missing, which was a second only at 20 ms. It is now late if a
batch that its author claimed a second ago is missing. And a peer's window faded by a fixed part in each tick.

**Not chosen.**

- *Relaxing every timer together,* patience included. Patience is counted once for each operator in line, so a report that only the last in line held was passed a second later.
- *Holding records back inside the round.* That worked, but put knowledge of syncs into the state machine. The driver does it in two lines.
- *A period that follows the rate.* Short ticks buy nothing in a burst either.

## Where the memory is

We recorded a stack for each page that a node first touched, with 200,000 meters, eight threads, and huge pages and purging switched off. Sizes in the round are from the runs above.

| grows with the meters | bytes a meter |
|---|--:|
| pads and ticket key | 272 |
| the slice of the roster, and its index | 84 |
| the round's table | 66 |
| the list, from just before the cutoff | 40 |
| seven lanes | 28 |
| marks of polls and relays, for each open interval | 19 |
| **in all** | **509** |
| a second waiter, while receipts are slow | 50 |
| a report that waits to be verified | 16 |

| does not grow | MB |
|---|--:|
| working memory of eight verifying threads | 95 |
| buffers of links, logs and relays | about 60 |
| the program, and what it sets up at its start | about 65 |
| unused parts of huge pages | 40 to 110 |

The second table is 130 to 165 bytes a meter at two million meters, and 50 to 65 at five million. We had expected reports waiting for verification to matter,
but they wait on disk. A row of the table could go from 64 bytes to 48, but it would then straddle cache lines, for 3% of the total.
More than half of what grows is the pads. [A later entry](memory.md) shortens the roster's rows, and finds most of what does not grow.
