# Timeouts that liars cannot inflate

**Partly replaced.** Views now last 8 s where this says 2.5 s, and no single peer's return shortens them: see [far-operator](bugs/bug-far-operator.md) and [slow-syncs](bugs/bug-slow-syncs.md).

**Problem.** Timeouts [doubled at every fourth view](agreement.md#how-soon-to-lengthen-the-timeouts), on the reasoning that four failed views prove slow links. But the count was of views, not of failures, and neither is
evidence while an honest operator is behind. Two liars vote in its place, so views pass at the speed of the network, and never vote to finalize. Within 18 s a view was given 48 s. Then the liars led two.
An outside attack got totals 205 s after the close that way, where 120 are allowed.

## Options

Only the last was built here. The others were rejected by argument.

| option | why not |
|---|---|
| Count only views that failed | Liars can help views to fail just as well. It is slower, but a longer absence gets the same 48 s. |
| Cap the doublings by the time since the cutoff | The attackers' own trial took 79 s. But the liars' two views then cost up to three quarters as much again as the absence, however long that was. |
| One fixed timeout | Three views must fit in 10 s, so it is 3.3 s at most. Two faulty leaders would always cost 6.6 s, and slightly slower links would never decide. |
| Measured round trips alone | The fourth promptest peer cannot be made slower by liars. But they can be two of the four, and not vote. One far honest operator would then never be waited for. |
| The time waited alone, afresh when a peer returns | Without pings, a slow link that mends looks like nothing. And links of a second each way would fail for most of a minute first. |
| **The longer of those two** | chosen; [the rule and its bound](../docs/protocol.md#the-time-to-decide) |

We had rejected measured delays once, because "nodes would no longer agree on them". They need not. A view decides if every honest operator's timeout is long enough, and ends by the longest.

**Changing a timeout.** Simplex reads its timeouts once. Restarting it with others took half a second, and lost the votes that it had heard, among them those that would have finalized as soon as the fifth came.
It now runs on a clock that the engine moves, more slowly when views should be longer. So a timeout can also shrink in the middle of a view, and a step of the time of day does not reach it.

At first the engine counted ticks and never read a clock. On a machine with ten times more work than cores, ticks came late, and a round trip of 2 s was measured as under one. Every timeout was then longer than it claimed.
A tick now counts for the time that really passed, up to 250 ms.

**Returns are rationed.** A liar can pretend to go and come back. Each return needs four times the absence of the last, so it has only two in the first minute. That was [not enough](#staged-returns).

## Result

In the simulator, with `burn` liars. The 105 orders are every choice of two liars and of the operator that is behind.

| cases with totals within 10 s of its catching up | before | after |
|---|--:|--:|
| 18 s behind: paused, down or cut off | 31 of 105 | 105 of 105 |
| 70 s behind: those, a link of 18 s, and a slow disk | 3 of 5 | 5 of 5 |

With links of a second each way between one, two or all five honest operators and the rest, totals came within 30 s of the cutoff for 20 of the 21 pairs of liars before, and for all 21 after.

## The interval that took 152 s

One interval of `far-all-restart` had [taken 152 s](fault-campaign.md#after-the-cutoff-became-exact), and its logs were lost. We suspected the timeouts. They were the smaller part.

We played it seven times on the old code, through gateways, with three workers and 5,000 meters. The first interval took from 60 to 177 s, and once did not end within the run. In the run of 177 s, the slowest slice had:

| step | ends, s after the cutoff |
|---|--:|
| all five honest workers have sealed | 18 |
| the last can resolve five seals, and starts to vote | 123 |
| eleven views have failed, and the twelfth decides | 172 |

So 105 s went in backfill. The liars fork their lanes, so an honest seal reaches a branch that only its sealer holds. A branch was asked of its sealers only in the first second of the close, which on these links is over before most seals
have come. After that every piece was asked of all peers in turn, at 2 s for each honest peer and 4 s for each liar. And the size of a piece was worked out from the two branches' counts of entries, which on a fork can give one batch at a time.
The step is from the logs. These causes are from the code, and were mended together: the first six requests for a branch go to its sealers, and a forked lane is ordered in full.

Old and new then ran side by side, three times, on a machine with 200 to 350 runnable threads for 32 cores. The new build also had other changes.

| cutoff to total, s | the interval with all seven down | the two after it |
|---|---|---|
| old | 176.5, never, 80.0 | 42.3 to 51.1 |
| new | 32.9, 49.6, 47.2 | 23.5 to 43.6 |

Two earlier runs of the new code missed the deadline, with 54 to 95 s. They were debug builds, at a low priority on four cores of that machine, and took 38 to 59 s to seal. From the last seal to the vote they took under 10 s.

## Staged returns

Someone who had written none of this then played the liars. Times here are from the simulator, to a quarter of a second.

**`burn` was not the worst.** It gives blocks a quorum while an operator is behind. The other four vote to finalize them, so the fifth decides one as soon as it is back: totals took 1.5 s at most.
`hold` lets no block have a quorum. That took 3.75 s, so the ten seconds held. But the stated bound of 2.3 s did not: an absence too short to count as a return left views at 2.5 s, and totals took 7 s.

**The ration was counted for one victim, and there are five.** Any peer's return made a node's views 0.75 s again, for 3.75 s. With the liars silent, one node that gives up early loses the view.
So `flicker` returns to one node after another. Four nodes, two liars and two returns each cover the whole minute, and a fifth honest operator a second away is never waited for. That broke P6.

No rule can tell the two cases apart at one node. An honest peer that returns while a liar pretends to be far looks like a liar that returns while an honest peer is far.

| option | why not |
|---|---|
| Tell peers one's timeout, and use the third longest | By argument: liars must then fool three nodes at once, but still get five such spells in the first minute and a half. |
| One ration for all peers together | By argument: liars would use it up before the honest peer returned. |
| Returns only take views down to 2.5 s, and a returning peer is sent the newest certificate | Built. The far operator was waited for. But the returning one asked the liars for the older certificates, and `hold` took up to 9.25 s. |
| **The same, and it is sent all that it missed** | chosen |

| worst time to the totals | before | after |
|---|--:|--:|
| `flicker`, one operator 1 s away, 21 pairs of liars; from the cutoff | 79 s | 26.25 s |
| the same, 1.5 s away | 129.5 s | 82 s |
| `hold`, one operator down or cut off; from its catching up | 3.75 s, of 70 runs about 18 s behind | 8.25 s, of 420 runs 18 to 27 s behind |

The last row is the price. Three views of 2.5 s and a restart leave under two of the ten seconds to spare.

## What is left

An operator can be behind in a way that its pings do not show, as with a slow disk. Its catching up then does not shorten the views. Up to 53 s that still keeps within 10 s, and beyond that the liars add three sixteenths.
One far operator that liars hide from the measurement, at more than 1.2 s each way, is waited for only after 40 s. Staged returns can put that off beyond the deadline, as the 82 s show.
Closing that would take longer views after every return, and so give up the ten seconds.
