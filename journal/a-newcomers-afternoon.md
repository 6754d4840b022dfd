# A newcomer's afternoon

**A record** of an internal review of 85757a8f, by a model that had not seen the project. It followed the map of the code, read other people's edits to tests, and ran the README's commands in a fresh clone.

**Result.** One deleted test fails when it is put back, and is now [an open bug](bugs/bug-last-meter-misses-handover.md). The map gave the right folder for three rules of five. The demo and the first reading worked as written.

## Following one report

Every file that [the architecture](../docs/architecture.md) names exists, and does what the page says. These steps could not be followed, and are mended.

| stumble | now |
|---|---|
| Every ack seemed to leave by `ingress/responder.rs`. On the usual route, through a relay, it does not. | The page names all three ways out, and the wait for the anchor. |
| The report went from the decision to the opening without being listed. | The step names `totals/`. |
| The round's queue had no file, and the aggregator's `admission/` is something else. | It names `ingress/admission.rs`. |
| The scheduler was said to put first the round whose deadline can be met. One that is nearly done goes before that. | The order is the code's. |
| Ticks were said to stay short from a second before the cutoff. They lengthen again 20 s after it. | It says "around the cutoff". |

## Guessing where a rule lives

The guesses were from that page, though a list of files and two crates' opening comments had been seen by then.

| rule | guess | where it is |
|---|---|---|
| A restarted node sits out until its peers or its anchor vouch. | the node's `recovery/` | There, but the count of peers is in the aggregator's `restart/`. |
| Which round gets the cores after a stall. | `round/scheduler/` | There, in `ranking.rs`. |
| A total needs 50 meters. | the aggregator's `totals/opening/` | **Wrong:** the protocol's `cover.rs`. |
| When a meter sends a second copy. | the `meter` crate | There, in `exchange/` and `waits.rs`, as its `lib.rs` says. |
| When a handover takes effect. | the node's `membership/` | **Wrong:** the protocol's `history.rs`. |

Both misses had one cause: the page described the `protocol` crate as formats only. It now names both files, and `restart/`.

## Edits to tests

[The record of replaced tests](replaced-tests.md#with-the-shared-launchers-and-the-full-cells) has each verdict.

## The README's commands

These ran once each, on four cores of a busy machine, with no build cache. Rust and the crates' sources were there already.

| command | time | notes |
|---|--:|---|
| `scripts/demo`, the build | 4 min 56 s | 1.7 GB. The README does not warn of the wait. |
| the demo, until its bills | 92 s | The page answered, and Ctrl-C left no folder behind. |
| the first reading | 25 s | It was saved, counted and audited. The audit named a cheating meter. |
| `scripts/test`, installing and building | 12 min 44 s | 3.3 GB |
| `scripts/test`, the tests | over 9 min | **Stopped unfinished,** with 2,665 passed and 0 failed. Other builds shared its cores for four of those minutes. |

The demo's screen says "aggregators" where the README says "operators". The page's buttons were not tried.
