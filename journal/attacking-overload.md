# Attacking an overloaded committee beside two liars

The goal was a lost reading, and then the slowest receipts. The subject was 3acd3b40. **No fix below is merged:** they are on the branch `wip-liars`.

Each run had a sharp burst through relays, a cutoff of 60 s, seed 978676758, and operators 2 and 5 playing `all`. The seven nodes shared the cores shown, and the fleet had others.
A patch made the fleet print every datagram of each slow or lost reading. The machine was busy, so times vary.

## The lost readings

| meters | nodes' cores | without 47650ddb: lost, p99 | with it |
|--:|---|---|---|
| 300,000 | 2 | 0, 36 s | 0, 37 s |
| 100,000 | 1 | 0, 51 s | 0 in three runs, 30 to 39 s |
| 100,000 | 1, rounds' threads at niceness 10 | **1**, 53 s | 0, 39 s |

The lost reading shows [the cause that was found by reading](bugs/bug-pending-without-report.md). Its relay was a liar. Four honest operators answered its probes with `pending`, and then with `missing`, which came too late to be heard. It sent no second copy before the cutoff.
In still harsher runs with the fix, such operators said `busy`, and the meter sent again. One loss confirms the cause. Five clean runs do not prove that there is no other.

Those harsher runs had 300,000 meters on one core. All four, two with the fix, had no totals 180 s after the cutoff, so they failed the check and say nothing of losses.

**By reading only:** a CoAP client that does not observe is still told `pending` of a report that has not come, if the round fails or is silent for 30 s (`Question::give_up`). Gridsum's meters observe.
A fetched report is rightly `pending`, since it must be verified before the lane ends. We found no fault in 16744a10. Neither commit changed an existing test.

## The slowest receipts

In the 16 slowest traces the first relay was a liar. Before the cutoff a meter recounts its witnesses only once. After that, what honest operators said long ago makes a liar's word enough for a wait of up to 30 s, and each liar can have one.

| 100,000 meters, one core, two runs each | p99 | slowest | polls a reading |
|---|--:|--:|--:|
| 3acd3b40 | 30, 35 s | 74, 80 s | 2.3, 2.7 |
| a recount after each long wait | 27, 36 s | 41, 51 s | 2.2, 2.6 |
| that, and a smoothed estimate of the backlog | 36, 39 s | 58, 58 s | 2.5, 2.5 |

All six passed the check. Smoothing gained nothing. The recount fails `busy_relays_make_a_meter_ask_little_more_often`, with 11.0 requests after the cutoff where 10.5 are allowed. Neither shortens p99.

## Two doubts

**One meter can keep rounds in memory,** by reading. One request for a note, repeated every 35 s, keeps a round for 600 s: ten rounds at intervals of a minute. The branch limits that to two intervals, or 90 s if that is more.
We played it with 8,000 meters and 12 intervals of 20 s, with and without that limit. Both committees shared one core. From the fifth interval both stalled for four minutes, so we have no figure for the memory.
They missed eight deadlines each, and lost no reading. We did not trace the stall.

**A cut report log makes a close take 5.1 s.** That fits `LOSS_REVIEW_MS`: the node says that it is checking until it declares its losses. We only read this.
