# Intervals of one and five minutes

**Current.**

## The problem

Many numbers were chosen for quarter hours, and written as counts of intervals. The first sign was `calendar review`, which refused any period of minutes, and a month of five minutes. The rest showed when the former meter was given calendars that fit:

| | 1 minute | 5 minutes | 15 minutes |
|---|--:|--:|--:|
| bytes of a month's bands, where about 2,800 fit | 22,320 | 4,464 | 1,488 |
| days in the load profile, for a home of 74 kWh a day | 6.3 | 23.8 | 70.7 |
| the narrowest band | 50 minutes | [one evening](bugs/bug-band-of-one-evening.md) | 12.5 hours |
| intervals in a month, where a statement could call 32,767 unmetered | 44,640 | 8,928 | 2,976 |
| between billing sessions | 4 minutes | 20 minutes | an hour |
| a statement waits for the sample after a leap | 3 hours | 16 hours | two days |
| the default notice | 12 minutes | an hour | three hours |

## The calendar

| option | a month of minutes | |
|---|--:|---|
| Allow longer calendars. | 22 kB, held twice | Firmware is lent 2 KB for billing. |
| Code runs of one band. | small for day and night | A new format, and spot prices have no runs. |
| **A band for each quarter hour.** | 1,488 bytes | The same format. A band's edge and a spot price are no finer than that. |

Nothing in the bytes says which kind a calendar is. The first idea was to divide the period's length by the number of entries, which adds up the days at each look-up. But a day has at most 100 quarter hours and at least 184 shorter intervals that fill them, so one comparison tells. Stored calendars keep their bytes and signatures.

**The floor of 12.5 hours is not asked of a calendar that is already signed.** A published one cannot be replaced, and bills go in order, so one narrow band in an old calendar would have stopped all later bills. An operator's own check has the floor, and the meter merges such a band whoever has signed. For quarter-hour entries, the old rule of 50 is the new floor.

## The profile

Only the last option was built.

| option | why not |
|---|---|
| More flash. | A month of minutes takes 160 KiB for 32. |
| Keep only the boundaries of quarter hours. | The count of timed intervals since the last point is in memory, so a restart would mark a quarter hour. One missed sample in 20 would make half of all quarter hours gaps, and blank the statement. A reading beyond the class would be averaged away. |
| A second recorder for quarter hours. | It doubles the stored history of registers and clock, and the two could disagree on what to believe. |
| **Write each point, and fold it into the next.** | |

A point is folded if it is inside a quarter hour, and the steps on both its sides are plain: one device, rising within the class, and with the same doubts. [A gap is folded too](bugs/bug-gaps-fill-profile.md), unless it reaches out of the quarter hour. So all that the sieve looks for stays where it happened, a restart loses nothing, and there are no more writes than before.
Each point says how many it has swallowed, in four bits of the byte that it had already. The sieve and the builder ask the point, and not the schedule, so a profile can be partly old. A page that counts folds begins with two bytes that no older page begins with. Pages of quarter hours are unchanged.

The profile now holds 69.4 days of minutes, and 69.9 of five. [Gaps shorten that](bugs/bug-gaps-fill-profile.md). A month's statement took 6.4 ms at one minute, 4.9 at five and 4.6 at fifteen, in one run each on a busy server. The firmware grew by 1.1 KB.

A folded step counts all its intervals as moving, though the energy may be one minute's. That is what a quarter hour has always done. No step is longer, so a figure still needs 50 separate steps. A step that a band or a period cuts through is a gap: spread evenly, marked, and no help against thinness.

## The statement

`unmetered` lends its top bit to `over_class`. Counting quarter hours would have fitted, but would change what stored five-minute statements mean, and a longer field would change every signature. So the 16th bit travels in the top bit of `carried`, which would need 4,000 years of minutes.

## Defaults in time

One function turns quarter hours into intervals, and never gives fewer. So nothing changes at 15 minutes or longer, or in a rehearsal. It serves the floor, the sessions, the wait after a leap, the notice, the retention, and the office's largest peer and reach of interpolation.

**A notice of 180 is not safe by itself.** A worker opened a round for each interval of the notice, up to 64, and machines are sized for 12. A round of one minute is as large as one of fifteen.

| option | in a stall, with two million meters |
|---|---|
| A notice of 64. | Five times the memory, and meters ask for handovers three times as often. |
| A notice of 180, and 64 rounds. | Five times the memory. |
| **A notice of 180, and as many rounds as hold 24 million readings.** | The same memory. Later reports wait on the disk, as they do beyond any notice, and have no receipt until then. |

That is reasoned, and no such stall has been run at full size. Each quarter hour of a notice still gets its round, so a long notice of quarter hours means what it did.

The disk is the price: 738 GB for 2.4 million meters at one minute, where quarter hours take 62. A node warns at its start and does not refuse, since one that is down is a fault, and a short disk sheds stubs and goes on. It counts what is still to be stored, or a node with its retention full would always warn.

## What was run

- Meters' real cores sampled 31 days, with a change of the clocks, and a real office invoiced each to the cent: 3 homes at one minute, and 50 at five, whose bills also closed against their totals. The operators were played, since a month cannot be hurried.
- Four real nodes with one-minute intervals published a month's calendar.
- Four nodes of c17f7cf5 published a fortnight of five minutes, with a band of 84 intervals. Upgraded, they served it with the same fingerprint, and published the month after it.

## What is left

- Five-minute spot prices are averaged over each quarter hour. Before, a period of up to 19 days could be banded by them.
- A class bounds one reading, whatever its length. So at one minute a leap must be 15 times as large to be noticed as one. To scale the bound would take readings from sites that rightly use a small class.
- A fallen register is believed after 96 boundaries, which is 96 minutes and not a day. Its old level is still watched, so its return is not billed.
- A meter writes its flash in each interval, so minutes wear it 15 times as fast.
