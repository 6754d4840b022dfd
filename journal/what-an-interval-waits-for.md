# What an open interval waits for, and at which priority

**Current.**

**Problem.** A low priority keeps work from delaying the sockets and the rounds. But it yields to every other program too: beside 48 busy loops a core, a thread of niceness 15 gets under a thousandth of it.
That had already delayed [totals](bugs/bug-busy-neighbour-delays-totals.md), [receipts](bugs/bug-busy-neighbour-delays-receipts.md) and [pads](bugs/bug-starved-pads.md), and then it [stopped further workers](bugs/bug-busy-cores-starve-workers.md).
Each time, the work had been thought to be something that no interval waits for. So every thread of low priority was looked at, and every place where a peer's messages wait in line.

## Serving peers

| option | why not, or why |
|---|---|
| A lead pushes new totals to its workers. | It leaves a node that returns, and a worker that has missed the push, as they were. |
| The usual priority for an eighth of a core, as meters' questions have. | One liar uses that up. The next job then holds the one thread at a low priority, for seconds, and all peers wait behind it. |
| **Always the usual priority.** | Chosen. Peers are few and authenticated, and each already has a budget. |

## What was checked

All of this is by reading, but for the rows that link a bug.

| work | priority | does an interval wait for it? | outcome |
|---|--:|---|---|
| Serving totals, lists, outlines, amendments and files | 15 | Yes: a further worker's, a returning node's, and a voter's that lacks an amendment. | [Fixed](bugs/bug-busy-cores-starve-workers.md). |
| A peer's heartbeats, abstentions and answers, behind its requests | | Yes. | Fixed with it. |
| Writing and syncing logs, votes and the participation record | 0, or 15 by inheritance | Yes. | [Fixed](bugs/bug-logs-synced-at-low-priority.md). |
| Taking the utility's amendments | 15 | No, but the change does. | It now has the usual priority for an eighth of a core. |
| Fetching and checking what a returning node missed, its backfill, and its anchor | 0 | Yes. | Sound. |
| Checking reports | 10, and 0 from 2 s after the cutoff | Yes. | Sound, but a job that has begun at 10 is finished at 10. |
| Deriving over 256 meters' pads | 19 | Yes, at a wiped or new node, which can check no ticket without them. | A seat whose term has opened now has the usual priority: `nor_do_the_pads_of_a_seat_whose_intervals_wait`. Pads that are derived ahead still yield, so busy cores delay a change. |
| Writing stubs, adoptions and the first roster; mending files | 15 | No. Totals and lists reach the mirror from a thread of the usual priority. | Sound. |
| Meters' questions about past intervals | 0 for an eighth of a core, then 15 | No. | Sound. |
| A peer's calendars | | No. They are dropped when their queue is full. | Sound. |
| Seats and erasing | 0 | It works an interval ahead, on its own thread. | Sound. |

**What is left.** A thread of low priority can still be preempted while it holds a short lock, or be next in line for the data folder's. No delay was seen from that.
A round that takes no messages, as while it replays its log, holds up a peer's messages for the other rounds once megabytes wait for it.
