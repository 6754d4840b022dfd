# Overload: slow the senders, and refuse nobody

**Replaced.** Admission no longer waits for a lull, but [ends exactly at the cutoff](the-cutoff.md). [Tickets](tickets.md) have made it needless to suspect senders, or to slow them.

Every failure here was found by a run with 2 million meters on separate machines, judged by `gridsum-lab check`. None showed
at 100,000 on one machine.

## When is a report on time?

It is on time if it was *sent* by the cutoff, but a node sees only when it arrives. With all 1.4 GB sent in the last 5 s, it
was still being read after the cutoff had passed.

| the door shuts | so |
|---|---|
| at the cutoff | overload turns on-time readings into late ones |
| a fixed time later | every total waits that long, and no fixed time is enough |
| when requests that began before the cutoff have ended | one idle request holds up the totals |
| **at the first 200 ms in which few new, signed reports came** | 0.2 s when quiet; only real traffic holds it, for at most 20 s ([since lengthened](full-links.md)) |

An upload also says when it was first sent. That is not trusted to let anything in, but it lets an honest late meter be told
`late` exactly. The price is in the [threat model](../docs/threat-model.md): a dishonest one can be counted while the door is open.

## Lost readings, and a wrong diagnosis

The run: everything in the last 5 s, 1% of meters hostile, two nodes killed at the peak. It **failed P10**. 148 readings that had
reached three honest nodes on time were not counted. All were from meters that die after one send, so they could not retry.

We saw that each node had fetched 110,000 to 140,000 reports from peers, concluded that the door's queue had overflowed and
answered `busy`, and fixed that. Signatures now come before judging, and a crowded round makes the server stop reading, which
slows senders through TCP. Peak memory fell from 3.4 GB to 1.9. **The run failed again, with 176.**

The lost readings had all been sent in the first half second, when nothing was full. The scenario's 3,333 forgeries came ten
seconds before the burst, so each gateway had by then relayed a hundred forgeries and no reading. That made it a suspect,
limited to a trickle, and the first 200,000 honest reports were answered `busy`. A gateway cannot tell forgeries from readings,
so a few must cost it nothing. With an allowance, the same run passed: 15.5 s from cutoff to last total, and none lost.
Our allowance was paid back by time, and the attackers broke that within minutes; [liars](liars.md) has what replaced it.

## Fourteen million requests

With no gateway, each node gets 40,000 requests a second. This **collapsed twice**: no totals, 35 million refusals a node, 6 GB.

1. The backpressure above had cut the round's queue to 64 *uploads*. With one report in each, we reasoned, it drains only as fast
   as senders wake. It is now bounded in reports. The run collapsed again, so this was at most part of it.
2. The profile then showed 15% in the runtime's supervision tree. Each reply made a child context just to read the clock, and
   making one scans all the living ones, under a lock. The more replies waited, the slower each new one, so more waited.

With one shared clock the run passed: the slowest 1% of acks in 1.1 s, totals 0.63 s after the cutoff, 115 µs of CPU a reading,
1.4 GB. Unbatched, a node of this size can take about 50,000 reports a second, so that load needs the whole minute.

## What the door's own threads cost

Since `d605101` signatures are checked in a pool of their own, at normal priority, so that a starved node gets reports to disk sooner
([why](fault-campaign.md#three-more-passes)). The two slowest runs for acks had both been on it, so we timed it against one pool: two million meters on
separate machines, alternately, at `6c1604e`.

| three runs each | one pool | two pools |
|---|--:|--:|
| send to fifth ack, p99, s | 5.3, 6.2, 8.1 | 9.5, 9.4, 8.1 |
| CPU for a reading, µs | 40.4, 38.8, 41.7 | 41.5, 40.3, 42.1 |
| cutoff to last total, s | 0.59, 0.60, 0.62 | 0.62, 0.58, 0.63 |

So it probably costs two seconds of the slowest acks and 2% of the CPU, since admitting goes before judging. We kept it: a slower ack costs a meter only
time, and a report that is not yet on disk can be lost.
