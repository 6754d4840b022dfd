# One scheduler for all of a worker's rounds

**Current.**

**Problem.** Nothing ranked one round above another. After three operators had been down for eleven intervals, the next interval had no fault, and yet its totals came 109 s after its cutoff, together with all the old ones.
At one and a half times what the nodes could check, no total came at all. No alert fired before the deadline was missed. An independent test of stalls found all three.

Every overdue round shared one pool, first in, first out, and the live round had the lower priority. Twelve rounds fetched from each peer at once. A request timed out while its job waited behind later rounds, and the late reply was thrown away.

## The rule

[`ranking.rs`](../crates/service/node/src/round/scheduler/ranking.rs) orders the rounds: the *live* ones, then those that opened late and are still in time, then the backlog, then the published. Within each kind the oldest goes first. A round is live until its deadline, or the next cutoff if that is sooner.

| what is shared | how |
|---|---|
| the cores, and the disk's reads | One [queue](../crates/core/aggregator/src/job_queue.rs), from which a core takes the best round's job when it comes free. |
| the few reports that a seal waits for | Short jobs, and each peer's jobs, go first for a tenth of the work each. |
| fetching, and so the links and the disk's writes | A round asks a peer for much only while no better round is getting much from that peer, or has jobs waiting. |
| serving | It is in the asker's share. Peers take turns at idle cores, each with its best round first. |
| late replies | The first reply to a request that was given up is taken, for 32 s. A report whose reply waits for a core is not asked for again. |

Two liars get a fifth of busy cores in all rounds together, where they had a fifth of each round's jobs. A liar can keep only its own link from other rounds. Checking a reply is the round's own work only while half of what that peer sends was lacking.
The simulator and the round's test bench run the same queue.

## An overload needs the opposite order

Deadline first is a row of dominoes at 1.5 times the capacity: each round is displaced before it is done, and nothing is published until the notice runs out.

| option, on paper | why not |
|---|---|
| Admit a round to the first rank only if an estimate says that it can finish. | Operators would skip different rounds, and a total needs five of them on one. |
| Give the live round a fixed part of each interval. | 80% in an overload allows a fifth, and a calm day at half load needs a half. |
| A switch to oldest first, when the roster would take longer than an interval. | That was our first design. An internal review showed that the estimate doubles in any backlog, since no signature is then spared. So it would strike just after a stall. |
| **A live round stays live while the live ones have more work than fits.** | Chosen. A round that has once been demoted never returns, so a wrong estimate cannot put a stall's backlog first. |

## Figures

Seven nodes and 60,000 meters ran as real processes, on a machine whose other cores were busy, with a load of up to 460. So runs of one build differ by a quarter or more. Each cell has every run that was finished.
*New meters* are those that [wait on custody](custody.md).

**The stall.** Three operators are down for eleven intervals of 13 s, and the nodes share two cores.

| | the live interval, after its cutoff | from the return to the last total | a returning node's memory |
|---|--:|--:|--:|
| cc2582cd | 109 and 145 s | 126 and 162 s | 620 to 685 MB |
| the ranking and the queue alone | 28 s | 155 s | 420 MB |
| and waiting rounds tick less | 15 s | 78 s | 420 MB |
| **as it is now,** with new meters | 19.5 s | 92 s | 430 MB |
| the same, but [oldest first](../experiments/oldest-first.patch) | 53 s | 70 s | 425 MB |

**The overload.** Eight intervals of 16 s, and the nodes share one core, which manages one in about 25 s. A run ends after 300 s.

| | intervals published | at, in s |
|---|--:|--:|
| cc2582cd | 0 | |
| the ranking and the queue alone | 4 | 45, 104, 217, 290 |
| and waiting rounds tick less | 5 | 29, 99, 203, 249, 294 |
| a later build, with old meters | 4 | 61, 124, 224, 277 |
| **as it is now,** with new meters | 2 | 100, 242 |
| the same, but oldest first | 3 | 65, 150, 224 |

Oldest first is the same order in an overload, and cleared the stall's backlog sooner in its one run. But its live interval waits for every old one, and at full size would miss its deadline. So the live one goes first.

**In the simulator,** with cores half used and jobs that take time, the live interval has its totals 0.3 s after its cutoff after stalls of 3 and 11 intervals, 1.2 s beside a liar and an empty disk, and 5.7 s after a whole notice. Eleven delayed intervals take 89 s, for work of 74. At twice the capacity, ten intervals come at 100% of the cores' pace.

### What was missed

[Shedding](shedding.md) has since mended the first of these, and [the next](#the-stall-again) [two sections](#polls-after-a-stall) have the others.

- **An overload keeps its totals coming, but at 17 to 42% of what the core can check, and not 80%.** The order is right, and the checks get only a tenth of the core. Sockets and relaying outrank them, and waiting meters send 22 datagrams a reading. Receipts then take so long that each is asked for three to eight times, at seven signatures each. The lab's meters were also near the end of their own core.
  To stop relaying repeated questions in an overload changed nothing in one run, which was cut short. What is left to try is to shed repeats at the socket, before their tickets are checked. The simulator has no polls, so it does not show this.
- **The live interval takes 15 to 20 s on real processes, and not 5.** On shared cores its checks yield to the other nodes' waiting rounds.
- **The backlog clears in about twice the time of its work.** A delayed interval took 2.7 to 3.4 s once little else ran, so one and a half times twelve of those and 10 s would be 60 to 70 s.
- **The promise check's `backlog-3` broke B15 in its one run,** with totals up to 71 s after a cutoff. Its size was a guess at half a core, and by the growing fleet below it is more than that core carried that day. It has not been changed, or run again. No run of `backlog-12` or `backlog-wiped` was finished.

### The stall again

With shedding, one run had the live interval 7.5 s after its cutoff, and the last total 65 s after the return. The checks still had only two fifths of the cores, and a profile showed where a tenth went.
A round that was being certified slowly drew up its whole list again at every tick, and each round that was held back looked through its debts ten times a second. A delayed round now drafts nothing, and looks once a second.

With that and the fix below, a second run had 7.6 s and 78 s. The machine was busier, so their gain is not shown. A delayed interval took 3.6 and 4.9 s in the two runs, which by the rule of one and a half times twelve of those and 10 s allows 75 and 98 s. That measure includes the waiting rounds' own cost, and by the earlier 60 to 70 s only the first run passes. **The aim of 5 s is missed.**

Reading the code showed one more fault. Once the live round's meters had sent, its checks kept the low priority until after its cutoff, while a backlog that was already on disk had the usual one, and so took nearly all of the cores. The backlog now yields for as long as the live round has many to check.

The promise check's cases were played unchanged, on a machine with a load of 100 to 450.

| case | result |
|---|---|
| `backlog-3` | Every promise was kept, and the live interval took 6.8 s. Two earlier runs were spoilt: in one the switch missed packets, and the other was stopped. |
| `backlog-12` | **It would have broken B15.** One run did not end within the 720 s that a case has. The other was stopped 190 s after the return, with no stalled interval published, nor the live one. |
| `backlog-wiped` | **It would have broken B15.** It was stopped while it was being judged, but the logs show that the live interval had no totals 190 s after its cutoff, and that old ones came 20 to 30 s apart. |

In `backlog-12` the checks had 1% of the core. Each node relayed 1,400 polls a second about reports that were not certified, and gave 10,000 notices a second to its peers' relays.
A node neither parks nor sheds a poll unless its backlog would take 2 s, and 16,000 reports on the two cores that it thinks it has would take 0.6 s. Those questions also keep a crowded round's checks at the low priority, so [the rule of yielding](shedding.md#the-rules) makes this case worse.
The fix to try is to park or shed every poll about an uncertified report of a delayed round, whatever its backlog, and to yield only to questions that get verdicts. [That came later](#polls-after-a-stall).

`backlog-wiped` probably had the same cause at first, and left three more leads. The live round missed its deadline, and so went behind all the old ones. The wiped node ended its admission 87 s late, probably since pads are derived at the lowest priority, which the backlog starves.
And the shared core was 30% idle while old intervals waited, so beside that liar something other than the cores sets the pace.

### Polls after a stall

We had blamed small rosters, whose backlog never takes 2 s. But the operators that stay up through a stall have no backlog at any size: they have checked everything, and wait for a fifth pass. They forwarded every poll. These rules followed, each from a run's logs or its profile.

1. **No poll about an uncertified report is forwarded once its round is 2 s overdue,** whatever the node's own backlog. It is parked, or answered by the relay alone.
2. **An operator abstains after 2 s, and not 30, if a round cannot open without that.** After a whole notice the live round had opened 14 s late. No safety rests on this wait.
3. **A round that is decided goes first, if this worker has checked nine tenths of it.** One had waited 88 s behind the backlog, just to add up its sums. By reading, so did the oldest round when an overload paused, but that case was not played again.
4. **A round that is being certified counts as busy,** so operators that stayed up shed polls too. While they do, all but the next two rounds of the backlog tick every 1.5 s. After the first three rules the checks still had only 8% of the core. The links had 33% and the rounds' threads 23%, with 91 rounds open.
5. **A live round stays live until its deadline if most of its reports are certified.** Rule 4 had made this worse. A round that lacked twenty certificates at the next cutoff was sent behind the backlog, and so to sleep.

These are single runs, on a machine with a load of 100 to 260. The cases allow the live interval 15 s, and all others 120 s from the return.

| build | `backlog-12`: live, s | all, s | `backlog-wiped`: live, s | all, s |
|---|--:|--:|--:|--:|
| 87f39672 | over 120 | over 120 | **over 120** | **159** |
| rules 1 and 2, and any decided round first | 12 | **124** | **20.5** | 123 |
| rules 1 to 4 | 9 | 93 | **31** | 97 |
| **all five, with the quicker checks of c205d171** | 7 | 79 | 14 | 76 |

The first two runs of `backlog-12` were spoilt, by packets that the switch missed and by the 720 s that a case has, so their figures are from the logs. The other two kept every promise, and so did the last of `backlog-wiped`, **with only a second to spare.** The aim of 5 s is missed in both.
A wiped node's pads still come last: they took 68 s under rules 1 to 4, and until then it derives each when it is needed. No case needs that node for the live interval.

| option | why not |
|---|---|
| Every decided round first. | A reviewer who did not write it showed that two liars and three honest operators can decide a whole backlog, which a returning operator must then fetch before the live interval. |
| Drop all polls about an overdue round, crowded or not. | In a stall nothing competes for the cores, and a meter could not tell a stalled committee from a dead one. |
| Slow every delayed round. | The one that is being checked needs its ticks, and small towns clear all their rounds at once. |
| Judge "nearly done" by the lanes, before the decision. | A returning operator follows a lane only a little ahead of what it has fetched, so each round would seem nearly done. |

**The two scripts, on c205d171.** These are single runs, with a load of 100 to 190. The checks had become quicker too, so the gain is not these rules' alone.

| | cc2582cd | c205d171 |
|---|--:|--:|
| the stall: the live interval after its cutoff, s | 109 and 145, earlier | 0.5 |
| the stall: from the return to the last total, s | 126 and 162, earlier | 37 |
| the overload: the last of eight totals, s | 270 | 143 |
| the overload: the latest total after its cutoff, s | 203 | 30 |
| the overload: datagrams for a reading | 17.5 | 4.6 |

A delayed interval took 2.2 s, so by the rule of one and a half times twelve of those and 10 s, 50 s are allowed. The overload took 147 core-seconds, and the same readings on a calm day 175, so it kept the calm pace, within the noise. But at that speed it is only 1.1 to 1.4 times the capacity.
It was not played again with cc2582cd's meters, whose 60% therefore stands.

**On 85757a8f both scripts pass again,** in one run each. The stall's live interval took 1.2 s, and the last of twelve totals came 38 s after the return. The overload published all eight by 143 s, lost none, and took 145 core-seconds.

## What we got wrong

- **Idle rounds took the cores.** With the order right, the backlog cleared more slowly than before: 155 s against 126. Jobs had a quarter of the processor. The rest went to 84 waiting rounds, each with 50 ticks and 60 statuses a second. From 20 s after its cutoff a round now ticks ten times a second, and repeats an unchanged status twice. With little else changed, that gave 78 s.
- **Each report was fetched nearly three times.** A peer had 250 ms before another was asked, and that ran out while its reply waited for a core. The simulator showed it: 99 s for work of 74, and 89 s once mended.
- **The interval that the outage had cut in two went before the live one,** since both were in time. Hence the rank for rounds that open late. Its gain did not show on real processes, where other changes and the machine's load came with it.

An internal review of the design found these before it was built:

- A round that was held back would have declared its own reports lost, without having asked for them.
- Checking replies was charged to the peer, which put the live round's fetching below old rounds' bulk. That is the very case of an empty disk.
- One turn for the whole worker could be kept for days by two liars and one honest peer that cannot serve. Each peer now has its own.
- Late replies could pile up without bound, and a backlog that yields to any open round would have had the low priority for good.
- A share does not replace the one job out of turn that [a lagging holder](bugs/bug-slow-holder-answers-too-late.md) gives each peer.

A second review read the code, and found three more. One liar could put off another's declaration of loss for good, by staying held back: such a round now waits once more, and is held back from nobody. A node that restarted in an overload ranked the old rounds last, and its peers first: once two live rounds have fallen behind, and one has missed its deadline, all go oldest first. And a push that was held back was never sent.

## The warning

A worker's *load* is the largest of three shares: the time of its checks, and that of its whole process, against the time from a close to its deadline or the next close; and its own lag after the cutoff against 60 s. It shows the median of five intervals.
Checks alone would miss sockets and receipts, which are half of the cost. Processor time alone would miss other programs. The time to the totals would blame a node for its peers' faults. Links and memory are not in it.

`experiments/growing_fleet.py` adds a tenth to the meters in each interval. In one run, with seven nodes and their meters on one core:

| meters | 6,500 | 7,900 | 9,600 | 11,600 | 15,400 | 16,900 |
|---|--:|--:|--:|--:|--:|--:|
| load, as the interval began | 11% | 61% | 77% | 94% | 129% | 133% |
| totals, after the cutoff | 1 s | 1 s | 12 s | 10 s | 49 s | late |

The alert came six intervals before the first late total. But until the shared core was full, each node took it for its own, and thought that it could carry 47,000.

## Tests that changed

The bench, `requests_for_reports_cannot_take_every_core` and `a_peer_that_sends_many_replies_at_once_keeps_no_other_waiting_for_a_core` now go through the queue, with the same assertions. The test of the eight belated replies gave way to two of the new bound. An internal review checked all these.
After a stall of a whole notice the simulator's test allows the live interval 20 s and not 5, since its round cannot open at once.
