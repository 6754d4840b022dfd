# A cell's quiet time

**Current.** It follows [one sender](one-sender.md) and [full cells](full-cells.md).

## The problem

On real processes, 1,000 meters on 37.5 kbit/s lost up to 16% of an interval during a rotation, questions took 28% of the bytes, and [half of the receipts never came](bugs/bug-receipts-starve-on-cells.md). The readings were lost in the window, to meters that asked for the time there. But the cause lay in the quiet time before it, which has 844 bytes for each meter.

We counted every datagram at the gateway of a real run, by kind and by half minute:

| in one quiet time | bytes a meter |
|---|--:|
| the receipt | 259 |
| the time: 712 bytes in every third interval, half of them padding | 240 |
| first pieces of the handover, of 2,144 bytes each, all borrowed | 290 |
| **together** | **789** |
| polls, once receipts are late | 170 to 200 |

So the link had no slack, and two things fed on its lack. Late receipts drew polls of 606 bytes. And a request for the time that was dropped was followed by longer ones.

## Why the model had not shown it

| the model | the lab and the gateway |
|---|---|
| It counted unanswered readings, 37% of them, but no test or table had that figure. | |
| Receipts only filled idle room. | After the cutoff they get a quarter of the link anyway, and so compete with the time. |
| Meters had booted one by one, and heard of the handover one by one. | The lab's meters are meant to have run for long. But on a tight link their first search waits for the budget, so 700 of them find the announcement in one quiet time. That is harsher than was meant, and was left so. |
| Deferrals always had tags. | On a full link they have none. This made the model's window too full, and hid the rest in noise. |

It now has these. Its pacer is still a copy of the gateway's rules, and not its code.

## What was built

Each row adds to those above it. They are 1,000 whole devices in one process, for twelve intervals on up to four seeds.

| | lost in the worst interval | unanswered at the end | questions |
|---|--:|--:|--:|
| before | 223 | 4,264 | 22% |
| **Joined times.** A gateway half-aggregates the three signatures, as in a short receipt. An exchange takes 398 bytes. | 160 | 2,199 | 15% |
| [A silent meter wakes](bugs/bug-silent-meter-sleeps-past-its-time.md) to renew its time. The first intervals are mended, and the storm of polls remains. | 108 to 205 | 1,700 to 2,100 | 14% |
| A deferred meter probes before it polls. The time has four tries on credit, and not two. A gateway drops receipts that their meters have passed. The model's deferrals lose their tags. | 2 to 3 | 175 to 270 | 15% |
| Old receipts have half of the budget, whatever a handover has borrowed. | 2 to 6 | 48 to 54 | 15% |

**Real processes then still overloaded.** Their second quiet time was offered 1,003 kB, and 38 meters asked in the next window. That showed the lab's start, and that each meter's first request for the time was still the long one. With all meters beginning together, for ten intervals:

| | lost in the worst interval | unanswered at the end | questions |
|---|--:|--:|--:|
| The first request is short. Only a gateway that has sent whole times gets room for those. | 2 to 14 | 267 to 317 | 20% |
| A search for the time gets new credit with each reading. | 2 to 4 | 245 to 313 | 20% |
| A meter pays a random part of its first piece ahead. | 3 to 4 | 6 to 12, and once 140 | 16% |

An older gateway does not answer the short request. That costs a meter one try after each boot.

## On real processes

These are `scripts/benchmark mesh` with a rotation, a liar and a dead operator, one run each. Up to seven committees and a compiler shared four cores. That stalled the meters in at least the second and third intervals of the middle rows, so their losses are upper bounds. *Before* is a release build of 87f39672, and the others are debug builds.

| | meters | lost in each interval | no answer at the end | questions |
|---|--:|---|--:|--:|
| before, 37.5 kbit/s | 1,000 | 26, 47, 146, 85, 39, 38, 20, 0, 20, 20, 24, 8 | 30% | 23% |
| | 500 | 9, 61, 98, 57, 26, 14, 9, 5, 39, 1, 4, 30 | 31% | |
| with all of the above | 1,000 | 13, 18, 39, 1, 0, 42, 25 | 2.1% | 14% |
| | 500 | 1, 45, 32, 24, 21, 41, 40 | 2.5% | |
| another seed | 1,000 | 5, 0, 24, 18, 7, 12, 1 | 2.0% | 14% |
| | 500 | 23, 34, 27, 10, 15, 16, 31 | 2.7% | |
| the same on 50 kbit/s | 1,500 | none | 3 readings | 14% |

The run before ended 900 s after its last cutoff, and the others after 300 s. Nearly all of their readings with no answer are from the last two intervals. In the sixth, 187 pieces were fetched and took the receipts' room. So a meter now pays up to 3,300 bytes ahead, and not 2,200.

The last build has that, and its gateway sends no receipt in a full link's window. It was played for four intervals on the same two seeds, again beside a compiler. The cells of 1,000 lost 8, 30, 26, 2 and 8, 1, 18, 18, and those of 500 lost 5 to 29. So holding the receipts back has shown no gain on real processes. Questions took 16 and 17%. Of the first three intervals' 8,950 readings, 19 had no answer when the runs ended, 60 s after the last cutoff. No run of twelve intervals has been made with these changes.

**The quiet time is mended, and the must of 0.5% is still missed.** No meter asked for the time in a window. But the window [loses readings by itself](bugs/bug-full-cell-loses-to-bunching.md), and more than the model's does. [That has been mended in part since.](bunching.md)


## What was not built

| option | why not |
|---|---|
| The gateway pushes the time with each receipt. | That is 198 bytes in each interval, against 133. |
| Unpadded requests from an address that has proved itself | It would halve the time and the pieces, but gives up that no answer is longer than its request. |
| Old receipts pass the handover if they are under four intervals old. | Those that one bad quiet time left behind grew older than that, and starved. It left 175 to 270. |

**Cost.** The Cortex-M0's flash grew by 2,300 bytes at first. Reading joined times as bytes, and not as a list of structures, saved 650. Parsing addresses by bytes, and a few calls in place of copies, left 880.

## A wrong guess

The model's window alone lost 0 to 3 of 1,000, and we expected that of real processes. But one in 25 of its meters is silent, where the lab has one in 200, which doubles the slack. And its meters keep their moments, so a seed is one draw of the bunching, where the lab draws anew in each interval.
