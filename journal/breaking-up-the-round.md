# Breaking up the round

**Current.** Its counts of lines and fields are of that time. [The crate's comment](../crates/core/aggregator/src/lib.rs) lists today's parts.

## The problem

`Round`, the state machine of one interval, had 37 fields and 113 methods in 11 files, and any method could touch any
field. A review found that ten of the files called each other in a circle, that the phase was derived twice and stored
nowhere, and that three counters meant for operators also steered decisions. No rule could be tested without seven sets
of keys. The retry loops were about to be redesigned, and nobody could say what state was theirs.

## The shape

Each part owns its state, and `round.rs` only routes ([the parts](../docs/architecture.md#inside-a-round)). What one
part must hear from another is returned, or queued as news, and passes through that file.

| choice | instead of | why |
|---|---|---|
| Parts are plain structs, handed a `Context` with no keys in it | a task and a mailbox for each | The order of actions is the durability rule. Mailboxes would make it a matter of scheduling. |
| One table of reports, lent to the parts | a table in each part | A report's state fills one cache line, and [waiting for memory](the-round-thread.md) is most of a round's time. Four tables would be four misses. |
| A stored `Stage` that only rises, with admission's end beside it | one phase for both | The cutoff can find a round in any stage, even while it recovers. The finer phase that operators see is derived in one place. |
| `Uptime` for timers | `UnixMs` for both | The timers' clock never goes back, so it was not Unix time. Mixing the two no longer compiles. |
| Handlers return a `Misbehaviour` | a bare `return` | Each of the 20 reasons is a label of `round_messages_dropped_total`. Their test is an exhaustive `match`, so a new reason does not compile without a message that provokes it. |

The alternatives to the first two were reasoned about, and not built.

The shared table is the compromise: its fields are still written by several parts. Ids of reports and digests of proposals
are also still one type, `Hash`.

## Showing that nothing changed

The simulator's fingerprint of a seed covers every step of every task and every byte between workers, which is stricter
than its counts. Both were compared seed by seed with the parent commit's.

| commit | seeds | same fingerprint and counts |
|---|---|---|
| 1fcab8e, the break-up | 500 | 500 |
| "Let the totals' parts keep the roll that they work on…" | 500 | 500 |

Of the 46 mutants, 45 were caught at once. The other, `old-report-is-a-conflict`, was missed in 1,000 seeds, and its
recorded seed turned out to miss it before the break-up too. The simulator did fail on it, in 24 of 1,500 seeds, but by
the rule on false verdicts, which struck before the report could be dropped. Accepting that rule would have left the rule
on dropped reports untested by this mutant. So the mutant now hides the false verdict, and its old seed catches it again.

## What it cost

| | before | after |
|---|---|---|
| fields of `Round` | 37 | 13 |
| files with its methods | 11 | 1 |
| unit tests, which build no committee | 10 | 30 |
| lines of the crate, tests aside | 4,625 | 5,348 |

The crate grew by a sixth. Methods that found everything in `self` now name what they need, and each part has a constructor,
imports and accessors. The aim was the 5,164 lines of a3596da, and this step missed it.

Overflow is now checked in this crate's release builds. On one thread, storing a million reports and following six lanes'
passes for them took 0.62 s without the checks and 0.59 s with them (the best of 28 runs each, on a busy machine).

## The length, a second time

After [the scheduler](one-scheduler.md) and an example in its documentation, the crate had 5,714 lines. It now has 5,402, so **the aim is still missed, by 238**. Nearly all of the difference was moved, and not deleted:

| what | where to | why there |
|---|---|---|
| the compact form of a batch | `protocol::compact` | It is an encoding, and needs only a meter's candidates, not the round's table. |
| the rules that any batch must keep | `protocol::lane` | They depend on no state. |
| a worker's inclusion list | `protocol::list` | The archive and catching up use it, long after the round. |
| what each message costs | the node's `net/cost.rs` | Only the node's budget for each peer reads it. |

We looked for a mechanism to drop, and found none of any size that is not there for safety or for a measured cost. Moving the seat, its roster and its pads to a crate of their own would take out 222 more.
But nothing would use that crate without this one, so it would only improve the count.
