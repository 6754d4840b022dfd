# What is written twice, and what stays so

**Current.**

A review of 1bd5d95f counted six rate limiters and three congestion windows, all written by hand. It also asked for distinct types for intervals, meters and the two kinds of time.

## Merged

- **Rate limiters.** The node's `Bucket` serves the screen for peers' calls, each peer's budget of time, and a link's dials, reads and junk. That is two of the six, and three that came later.
- **`ServedRoster`** was a second name for `SliceRoster`.

## Not merged

**BLAKE3's compression in lanes** is in `hash_lanes.rs` and `dealing/lanes.rs`, which share only its round. We wrote it once, and that passed the crate's tests and was vectorised.
But the compiler added a scalar copy beside each vector loop, and we have not shown that those never run.

The other reasons come from reading the code. No merged form of these was built or timed.

| limiter | why `Bucket` would change it |
|---|---|
| the node's `ingress/rate_limit.rs` | It is handed the time of day. A window that begins anew survives a step back of that clock, where a bucket would refuse everything for the length of the step. |
| the node's `net/replies.rs` | It queues and does not refuse, and its rate changes with the roster. Its debt is in bytes, so a new rate applies at once. It is the nearest to a bucket. |
| `http`'s `quota/screen.rs` | A connection that shows a token is refunded. Clearing the table each second is also what bounds its memory. |
| the gateway's `quotas.rs` | A saved parcel is refunded, and a meter's quota goes by intervals and not by time. |

| window | what moves it | what it must withstand |
|---|---|---|
| `relay/window.rs` | the bytes that one peer confirms, in order | a backlog ahead of a vote |
| `sync/scheduler.rs` | what each peer delivers, within one window for all | a full link, and peers that deliver nothing |
| `sync/lanes/race.rs` | one peer's own replies | liars that set the scheduler's pace |

The first is a sender's and the others a receiver's, and the third exists so as to share no state with the second. **All three stay.**

A search for runs of six equal lines read 498 of the 1,696 files before its time ran out. Its 40 largest pairs were mostly lists of derives, tests' set-up and the curve's backends.
Every public item's name occurs a second time in the code, and every script is called or documented. A search for words such as "legacy" and "deprecated" found no code that only keeps old programs running.

## Distinct types

| | state |
|---|---|
| operators | `Operator` is a type. |
| monotonic time | `Uptime` is a type inside the aggregator, as it was at 1bd5d95f. The relay and the node's workers use bare milliseconds. |
| `Interval`, `MeterId`, `UnixMs` | Still aliases of `u64`, named in 372, 149 and 149 files. |

**So this is not done.** The compiler still accepts a meter for an interval. The change touches nearly every crate, and needs a time when no branch is open.
