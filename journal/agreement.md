# Agreement: one Simplex instance for each interval

**Partly replaced.** There is still one instance for each interval, but its timeouts no longer double: [they go by measured delays and the time waited](timeouts.md).

## The problem

The engine must decide one small value every 15 minutes, as fast as possible, with two leaders dead or stalling.

## Options

**One long chain, with Commonware's marshal.** A trial of this, made before the project, had to propose a heartbeat
block every 10 s, because an idle chain keeps a file open for every view and dies at about 1,000. The leader's timeout must
then be longer than the heartbeat: 12 s. A leader killed at the wrong moment cost 12.9 s in that trial, so two would cost 25.
Shorter heartbeats need pruning, a block store, and a header chain in every proof. We did not build it again.

**An instance for each interval.** It starts when a node holds five resolved seals, and stops at the decision. It never
idles, so timeouts can be 500 ms for a leader and 750 ms for a view. The first block names a proposal and every later block
must repeat its parent's, so any one finalization is a proof by itself: no block store, no chain, and catching up is one message.

## Result

Two million meters, operators 30 to 80 ms apart, the faulty pair leading the first two views:

| | cutoff to last total |
|---|---|
| no faults | 0.6 s |
| both killed at the peak | 1.2 s |
| both stalling to just short of each timeout | 2.4 s, of which 1.8 s deciding |

## What it costs, and what went wrong

- Nodes start the instance at slightly different moments, so early votes are kept for it: 32 from each peer.
- Simplex never lengthens its timeouts, and 750 ms is too short for some networks. After every fourth view, the
  instance is restarted with twice as long ([below](#how-soon-to-lengthen-the-timeouts)). The simulator found that a restart counted the replayed failures again, so that
  timeouts leapt to 32 s; see [simulator](simulator.md).
- There is no chain to carry changes of roster or committee. They ride on a decision, and hold some intervals later; see
  [amendments](amendments.md).

## How soon to lengthen the timeouts

Liars could inflate the timeouts described here. [They now go by measured delays and by the time waited](timeouts.md).

At first they doubled once all seven had led. A reviewer put every honest link at 1 s each way, with two liars (`all`) and 50,000 meters, and the totals
came 8 s inside the deadline: 40 s had gone in failed views. But four views in a row have two honest leaders, so four failures already say that the links are slow.
Two runs each, side by side:

| timeouts double every | 1 s each way: failed views | cutoff to total | 300 ms each way |
|---|--:|--:|--:|
| 7 views | 16, 16 | 52.4, 53.6 s | 8.6, 9.4 s |
| **4 views** | 9, 9 | **36.9, 36.9 s** | 8.6, 9.4 s |

Every third view would be sooner still, but after two faulty leaders the restart would then land on the very view that decides. We did not run it. Timeouts taken from measured
delays would need no failures at all, but a liar's delay is its own choice, and nodes would no longer agree on them.
