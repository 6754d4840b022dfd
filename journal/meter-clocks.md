# A meter's clocks: restarts, held-up telegrams, and a clock that is wrong for a moment

**Current.**

[The uptime check](attacking-bills.md) was meant to keep whoever sets the neighbours' clocks from shrinking their readings, which leaves one home's in the total.
An attack from outside got past it, and reading the code found three more ways.

| way | cause |
|---|---|
| NTP alone, against meters without a checksum | A step forward and back made the thread that stamps telegrams sleep. Telegrams queued up, and were stamped an interval late. |
| any restart of the process | The uptime of an interval's first sample was not stored, and an unknown length passed. |
| any other delay of the input | An arrival was taken for the moment of measuring. |
| a tolerance that is large beside the interval | Only the clock's gain was checked. Both samples could lie near the middle, with no gain at all. |

With 50 homes that use 22,292 Wh in an interval of 60 s, the first gave a signed total of 4,757 Wh. Now the neighbours sign nothing for that interval, and the total is refused.

## Restarts
An unknown length now fails. So that an upgrade or a crash costs nothing, the first sample's uptime is stored with Linux's boot id, and the counter is
`CLOCK_MONOTONIC_RAW`, which all processes share and NTP cannot slew. A boot costs the interval under way. After a power cut across a town, its total is therefore missing for one interval more than before.

We weighed signing such a reading with a mark that it gives no cover. That needs a field in the report and a second count in every total, to save readings from the rare interval with a boot in it.

## Delays
| option | why not, or why |
|---|---|
| Stamp on a thread that never sleeps. | It closes the first way, and no other delay. |
| Require enough telegrams in each interval. | Sound, but the count is lost in a restart, and a dongle that passes on one telegram in ten would never give a reading. |
| Open the input anew every minute. | Sound, and needs no knowledge of the meter. But it interrupts bridges that work perfectly. |
| **Count telegrams since the input was opened, and open it anew only when they fall behind.** | Chosen. Guessing too short a period costs a reconnection, and never a reading. |

The wait for a sample that is ahead of the host's clock is now reckoned from its arrival, so setting the clock stalls nothing in the first place.

## A clock that is wrong for a moment
Two seconds were enough to lose the interval under way, to restart every timer, and to prune every waiting reading and receipt. At a firmware's first boot they spent every interval up to the wrong date, for good.

`SteadyClock` runs on the uptime, and follows the wall clock once that has kept pace for 4 s. It sits in the drivers, so the core still takes one `now`. A longer wait would cover little more, since a bad time server
stays bad for minutes, and it would delay true corrections, with a cutoff a minute away. So what cannot be undone has a guard of its own: an interval is spent only after a whole one has passed, and pruning
goes by an earlier reading's time, or by a clock that has been steady for ten minutes.

## What is left
Whoever sets the clock still chooses *which* real quarter hour is signed, and can keep the report for weeks. An expiry in the report would be by the same clock. A receipt bounds the true time only until the next boot, which the attacker can cause.
A fresh value from the operators in each report would close it, at the price of a round trip before every reading. Firmware that formats its storage while the clock is wrong for longer than 4 s is still silent until that date.

## Reference

These details hold for version 0.3. [The manual](../docs/threat-model.md#clocks-and-power-cuts) has what a user needs of them.

A gateway may answer its meters' time requests, and the utility sets the clock in a P1 meter. So a meter takes from its clock only which interval it is, and
checks each one's length by its *uptime*, a counter that nobody can set. On Linux that is `CLOCK_MONOTONIC_RAW`, which NTP cannot even slew, with the time in suspends added.

| the attacker | what stops it | what it can still take from 900 s, by default |
|---|---|--:|
| sets the clock | The uptime between a reading's two samples must be the interval, less twice the tolerance, and never under three quarters of it. | 60 s |
| sets the clock ahead, and keeps the report until its time | Three operators' word must show that the interval had about closed at the reading's last sample. | nothing, though it can shift it by 90 s |
| holds the clock back | The cutoff, or under a long one [fresh times](fresh-times.md). | nothing, though it can shift it by 120 s |
| slows the clock | That uptime must be no more than the interval, twice the tolerance, and a 32nd of the interval. | nothing, though it can add 88 s |
| restarts the process | The first sample's uptime is stored, with the boot's id. | nothing |
| cuts the power | Uptimes of two boots cannot be compared, so that interval has no reading. | |
| sets the P1 meter's clock as well | That clock must be within the tolerance of the host's. | 60 s |
| holds up the telegrams | A telegram is used only if it [cannot be older](../docs/meters.md#late-telegrams) than twice the tolerance. | 60 s |

Every statement with figures holds six days of timed intervals that no other statement can tell apart, and a band's own figure holds 50, on days that were mostly timed.

- **Whoever sets a clock can [shift a reading](bugs/bug-slightly-early-reading.md) by a tenth of an interval.** Beyond that the meter signs nothing, since it needs [three operators' word on the time](../docs/meters.md#the-operators-word-on-the-time). What retired keys have told a meter that missed a handover is void once it follows that.
