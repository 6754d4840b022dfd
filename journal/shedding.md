# Shedding questions in an overload

**Current.**

**Problem.** With [one scheduler](scheduling-rounds.md), a lasting overload kept its totals in order, but at 17 to 42% of the pace that the cores allowed. The checks had a tenth of the processor.

## Where the time went

Seven nodes share one core, and get 60,000 readings every 16 s. A calm interval takes them about 28 s of it. `perf` and the threads' own times showed three things, each of which feeds the others.

- **Every waiting meter asks, for as long as it waits.** That is every 18 s at best, and three times as often while it counts witnesses. Five intervals' meters brought each node 120,000 polls in 16 s, and reading and answering them took 45% of the core.
- **Each parked poll is relayed later.** A meter in custody asks three operators, so even on a calm day with a backlog each node signed for each reading three times.
- **Overdue checks slow the answers.** They run at the usual priority, and so take as much as the thread that handles forwards. A meter that has no tags within about 3 s begins its last resort, and then a reading takes 12 to 20 datagrams. That fills the core by itself, and the state lasts.

## The rules

A round is *crowded* while it competes with another's backlog: its cutoff has passed and another round has many reports to check or fetch, or it waits behind such a round whose cutoff has passed. A calm day has none.

1. **A crowded round drops questions about reports that are still in its backlog,** if they came after the cutoff, or are the polls of a meter in custody. They get no notice, and are not parked. Reports and probes that are on time are served as ever.
2. **Its checks yield while any round has much to answer,** which is 512 new reports or relayed questions a second. In a backlog only a certified report's poll is relayed, so if other programs starve the checks, those questions end and the checks get their priority back.

A meter takes the silence for an operator that is away. It slows to a turn every 18 s, and the first turn after its certificate brings the receipt. Operators are its last route, so silence starts no other.
There is no allowance, so a stranger has none to use up, and a dropped datagram spends neither the meter's counter nor its rate limit.

| option | why not |
|---|---|
| Drop all that comes for a waiting round, before the ticket is checked. | It was built first. Certified reports' receipts wait too, and the round that is being checked is not spared. To look at the meter before the ticket would show a stranger who has reported. The check is a third of what a dropped poll costs. |
| A fixed share of the processor for repeats. | Replays and hacked meters could use it up. |
| Always the low priority in a crowded round. | Busy programs would [keep it crowded](bugs/bug-busy-neighbour-delays-totals.md). |
| Slower ticks for waiting rounds. | The rounds' threads took as much as before. |
| [Relay a certified report's poll once in 8 s, and answer further envelopes without relaying](../experiments/relay-once.patch). | It is within the noise below, and lets a liar put off a receipt. It is the next thing to try if the state of many datagrams returns. |

## Figures

These are single runs on a shared machine, whose load was 50 to 500 from other work, so rows that differ by a quarter show nothing. A run ends after 300 s. The meters use custody, but in the rows that name cc2582cd.

| | core | published of 8 | the last, in s | datagrams a reading | a node's memory, MB |
|---|--:|--:|--:|--:|--:|
| cc2582cd | 0 | 0 | | 24 | 560 |
| drop before the ticket | 0 | 7 | 302 | 18 | 450 |
| the same, slower ticks, and yield to any burst | 2 | 8 | 300 | 15 | 370 |
| rule 1 alone | 0 | 6 | 286 | 18 | 460 |
| rule 1, slower ticks, and yield to any burst | 2 | 8 | 210 | 7.7 | 270 |
| rule 1, and yield to a burst only once out of time | 0 | 6 | 288 | 20 | 480 |
| **both rules** | 0 | 8 | 238 | 9.4 | 280 |
| both rules, again, with [longer waits in custody](waits-in-custody.md) | 5 | 8 | 270 | 9.7 | 280 |
| both rules, with cc2582cd's meters | 5 | **6** | 283 | 17 | 280 |
| the same, on a machine that had become over twice as slow | 5 | **1** | 258 | 18 | 310 |
| both, and further envelopes not relayed | 2 | 8 | 205 | 7.5 | 280 |
| both, and all of that patch | 4 | 8 | 189 | 6.9 | 280 |

With intervals of 30 s, eight took 231 core-seconds at cc2582cd, and 252 with rule 1. Against the first of those, the two runs with both rules published at 94% and 83% of the calm day's pace. That is over the whole run, whose meters stop after 128 s. Until then an interval took 35 to 40 s, which is 70 to 80%.
No list lacked a reading that was on time.

**With cc2582cd's meters the pace is about 60%, which misses the 80%.** Each sends five probes before its cutoff, and one that gets no answer sends its report again, so those cannot be dropped. Admitting an interval then takes most of its 16 s.

## What we got wrong

- **We took the repeats for the whole cause.** Dropping them alone changed little, since the live interval's meters made up for them.
- **We let a round keep its priority while it could still meet its deadline.** The third interval's burst then tipped the meters into their last resort, and they never came out.
- **Nor is a burst all that checks must yield to.** In that run the receipts of certified reports took over 2.5 s, so each was asked for four to six times.
- A node worked out its own link key, with a multiplication on the curve, for each forward and each answer. That was 3% of the core.

An internal review read the design. It found that one report a second would have kept the checks at their low priority, hence the 512. A second read the code, which then counted uploads too. A gateway repeats those for as long as the checks take, so beside busy programs they would have stayed starved.

## What is left

Once the meters had stopped, the checks still had only a quarter of the core. Half went to the links, the anchors and the rounds' own threads, of which seven nodes on one core have seven times as many as a real machine.
A round sheds only if its backlog would take 2 s, and a worker that has measured nothing reckons with 12,500 reports a second for each core. So a small roster on a shared core sheds little, and its checks yield to polls that should have been dropped. Two cases of the promise check failed so, and [an overdue round now sheds whatever its backlog](scheduling-rounds.md#polls-after-a-stall).
Where meters send without a break, or a liar keeps forwarding, a crowded round's checks stay at the low priority, and busy programs on the same cores can then hold them up.
Dropped polls are still read, which took a tenth of the core with five intervals waiting. Only the meters can end that. Uploads are not shed, and no overload was played through gateways.
