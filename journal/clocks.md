# Clocks

**Current.**

## The problem

Three accidents were shown from outside, each by stepping a process's wall clock.

| the accident | what happened | cause |
|---|---|---|
| A node's clock is an hour ahead for 2 s. | It had no peers until it was restarted. | The links' rate limiters had seen the future. |
| A gateway's clock is a day ahead for 0.3 s. | Five intervals later it dropped most readings. | Passes were renewed only above the highest interval ever seen. |
| Five clocks are a day ahead for 25 s. | A day of intervals was signed empty. | Rounds opened and closed by the wall clock alone. |

Our own `skew` fault had missed the first. It added its offset above the runtime, so the libraries never saw a step. The new tests step the clock beneath the process.

## Durations

Commonware's `Clock` hands out a `SystemTime`, and its runtime for Tokio reads the wall clock. The rate limiters, `sleep_until` and Simplex's deadlines all go by it.
We already wrapped that runtime to screen the links' listener. The wrapper is now the node's only runtime, and its clock is `CLOCK_BOOTTIME` dressed as a `SystemTime`.
That clock runs on during a suspension, so waking is no jump.

It had one side effect, which we found by reading. Handshakes carry that clock, and were refused if an hour off. A node that booted with a wrong clock would have kept it for life, and never linked.
Any time is now accepted. The window only limited replays of a handshake's first message, which cannot be completed and could already be replayed for an hour.

## When to believe a jump

Five clocks that jump ahead look exactly like five that were behind and have been corrected. Only time, or other clocks, can tell them apart.

| option | verdict |
|---|---|
| Follow the median of peers' wall clocks. | The five are the median. |
| Take the time from peers. | Liars gain a say in the cutoff. |
| Never follow a jump until a restart. | An honest correction needs a person, and a restart during the jump signs the day. |
| Close intervals no faster than real time. | After a true outage the committee never catches up. |
| Wait for meters' reports of the new time. | Gateways set meters' clocks, and an outage's intervals have no reports. |
| Keep the offset on disk, with the boot's id. | It helps only until a reboot, so the rule for a start is needed anyway. |
| Confirm by three peers' *trusted* time, or by holding. | **Taken.** |

A peer's trusted time does not move with its wall clock, so five that jump cannot confirm each other, even with two liars. And a node that ignores a jump is not faulty: it goes on serving by the right time.

Our first sketch held only jumps ahead. But a clock that is a day behind for a moment then comes back by a jump ahead, and would have been stuck for the whole wait. So both directions are held.
Steps of up to 10 s are followed at once, because NTP makes them and they can cost only the last seconds of a window. They are measured from the trusted time, so they do not add up.

At a start, a fixed wait of 15 minutes would have made every outage of the whole committee cost one more interval. The wait is a thirtieth of the outage that the clock shows,
so the more intervals a wrong clock would sign away, the longer it must last.

## A start during a jump

[Three nodes that restarted](bugs/bug-restarts-confirm-jump.md) believed their clocks, and confirmed the jump to the rest. So the offset is now kept after all, in memory, and a time that rests on a boot alone is not offered.

| option | verdict |
|---|---|
| Three peers that trust another time hold a node back. | Four that had restarted would hold each other to the wrong one. |
| Withhold the time while three peers offer another. | The first heartbeat leaves before any has come. |
| **Offer it once four peers agree.** | **Taken.** A peer that offers nothing counts by its wall clock. So a cold start of five, one with a wrong clock, goes on as soon as that is mended. |
| Open no round until four agree. | It would cover four boots too. But one clock that is 6 s off, beside two absent operators, would stop totals that come today. Not built. |
| Trust the inherited time at once. | The uptime stands still in a snapshot. The rules on spares would take an old time for the process's start. |
| **Stamp reports by the inherited time, and open rounds once peers bear it out.** | **Taken.** |

The note lapses after 15 minutes of uptime. Otherwise a stopped committee on machines that had stood still would start by the time of last week.

## Four boots

[Four machines that booted](bugs/bug-boots-follow-jump.md) during a jump still ended their lanes by it, and four ended lanes end admission for all.

| option | verdict |
|---|---|
| Give the time up while three peers offer another. | Totals would wait until the clocks were mended. And a round ends admission in its first tick, before any peer is heard. |
| Go back to the third earliest offer. | It would make the stamps right too. But a heartbeat is dated when it is read, so after a pause three old ones would set a right clock back, and late reports would count. An internal review found that. |
| **End admission only once four peers' clocks show the cutoff.** | **Taken.** It only delays, so it needs no tolerance, and an old heartbeat is harmless. Stamps stay the node's own. Four honest peers bear the time out within a heartbeat, and then the rule is idle. |

Peers that are not heard show no time. At first that held for every start, and 21 tests of a lone worker failed. It now holds once the record has seen a boot, which every real one has.

Three of 410 fresh seeds then failed the rule `cutoff`: 7000006110, 7000006143 and 8000006109. Peers' statuses had confirmed a booted node's disk before their first heartbeats came, so it took part with admission open past the cutoff. A round now stays in recovery until four clocks are heard, which can add half a second to a boot.

The first test on real nodes only restarted two processes of four without their time, seconds after their first start, and one interval never closed. By the fast clock it had been open at that start, so both only followed their peers. But a first start does not count as a boot, so each waited for the other's seal. That takes more than `f` faults, and a clock that is ahead by more than the node's whole life. It was left, and the test now boots them.

## The gateway

A gateway has no peers to ask, and needs none: nothing that it does is final, except to say that a report is late. That was a second loss in the same accident, since every parcel that came during the jump was sent on as late.
For 15 minutes after a step it now keeps both times, and a parcel is early, old or late only if it is so by both.

## What is left

- A wrong time that five operators keep for longer than the wait is believed. An alert pages after one minute.
- A boot believes a clock that is ahead by up to an interval and 2 minutes.
- A node that restarts between the cutoff and writing its `end`, with a clock that was set back meanwhile, admits again until four lanes have ended. It is then a slow clock, which P7 allows for.
