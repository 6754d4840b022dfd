# One scheduler for all of a worker's rounds

**Current.**

**Problem.** Nothing ranked one round above another. After three operators had been down for eleven intervals, the next interval had no fault, and yet its totals came 109 s after its cutoff, together with all the old ones.
At one and a half times what the nodes could check, no total came at all. No alert fired before the deadline was missed. An independent test of stalls found all three.

Every overdue round shared one pool, first in, first out, and the live round had the lower priority. Twelve rounds fetched from each peer at once. A request timed out while its job waited behind later rounds, and the late reply was thrown away.

## The rule

[`ranking.rs`](../crates/service/node/src/worker/scheduler/ranking.rs) orders the rounds: the *live* ones, then those that opened late and are still in time, then the backlog, then the published. Within each kind the oldest goes first. A round is live until its deadline, or the next cutoff if that is sooner.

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

In the stall above, the live interval had its totals 15 s after its cutoff, and the last delayed one came 78 s after the return, against 126 s. In the overload five of eight intervals were published. Each is one run.

## What we got wrong

- **Idle rounds took the cores.** With the order right, the backlog cleared more slowly than before: 155 s against 126. Jobs had a quarter of the processor. The rest went to 84 waiting rounds, each with 50 ticks and 60 statuses a second. From 20 s after its cutoff a round now ticks ten times a second, and repeats an unchanged status twice. With little else changed, that gave 78 s.
- **Each report was fetched nearly three times.** A peer had 250 ms before another was asked, and that ran out while its reply waited for a core. The simulator showed it: 99 s for work of 74, and 89 s once mended.
- **The interval that the outage had cut in two went before the live one,** since both were in time. Its fetching cost the live one 15 s, in which that one's meters polled. Hence the rank for rounds that open late.

An internal review of the design found these before it was built:

- A round that was held back would have declared its own reports lost, without having asked for them.
- Checking replies was charged to the peer, which put the live round's fetching below old rounds' bulk. That is the very case of an empty disk.
- One turn for the whole worker could be kept for days by two liars and one honest peer that cannot serve. Each peer now has its own.
- Late replies could pile up without bound, and a backlog that yields to any open round would have had the low priority for good.
- A share does not replace the one job out of turn that [a lagging holder](bugs/bug-slow-holder-answers-too-late.md) gives each peer.

## The warning

A worker's *load* is the largest of three shares: the time of its checks, and that of its whole process, against the time from a close to its deadline or the next close; and its own lag after the cutoff against 60 s. It shows the median of five intervals.
Checks alone would miss sockets and receipts, which are half of the cost. Processor time alone would miss other programs. The time to the totals would blame a node for its peers' faults. Links and memory are not in it.

## Tests that changed

The bench, `requests_for_reports_cannot_take_every_core` and `a_peer_that_sends_many_replies_at_once_keeps_no_other_waiting_for_a_core` now go through the queue, with the same assertions. The test of the eight belated replies gave way to two of the new bound. An internal review checked all these.
After a stall of a whole notice the simulator's test allows the live interval 20 s and not 5, since its round cannot open at once.
