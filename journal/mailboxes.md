# Mailboxes: a head-end carries everything

**Current.**

## The problem

Most fleets are polled over DLMS/COSEM, and their meters open no connection. `gridsum-meter request` and `response` let a head-end carry one reading at a time. Such a meter could not send a statement, its caller vouched for its clock,
the head-end had to read the epoch out of a request to bring handovers, and firmware had none of it.

## The options

| option | why not, or why |
|---|---|
| A request that stands alone for each job: report, time, handover, statement. | It is a second sender, with every rule of the first written again. |
| A queue under the sender, which runs on between polls. | Its timers are for seconds. By the next poll it has given up, and drawn other tokens and nonces. |
| Read at one poll, and write the answers at the next. | A signed time would be a period old when it came, and date nothing. A handover would take five periods. |
| **To read the mailbox is to run the sender, and a visit has several rounds.** | Chosen. A DLMS association is such a visit already. No datagram changes, nothing new is believed, and nothing is queued. |
| One COSEM method that takes answers and gives requests. | It halves the round trips, but needs a class of our own. Two objects of the class Data work with any head-end. |
| Leave out the padding. | It saves up to 1 kB for each piece of a handover. But a gateway's response would no longer be bounded by the request that it has made room for. |

A read that follows no write in the last 30 s begins a visit. The timers then start as after a step of the clock, so each visit asks once for a handover. The budget does not apply, since the head-end paces its link.
The head-end is a gateway with `--no-direct`, so [that limit](bugs/bug-rival-handover-on-the-only-route.md) holds for it. The logical names are in the range that DLMS leaves to makers, and are not registered.

## What failed

| first version | how it showed | now |
|---|---|---|
| A visit dropped a handover that was half fetched. | An internal review foresaw it. With visits of 4 s, 65 of 200 meters then lost the first readings after a rotation. | The pieces stay. |
| The time was asked for ahead of need only in the third quarter of an interval, as on a network. | A head-end comes just after the close. So the clock was not confirmed after a boot, and 194 of 205 invoices were marked. Hourly visits lost a reading or two at some moments. | It is asked for in the visit. |
| The test's head-end spoilt one answer in eight for every meter, and demanded every reading. | 12 of 200 missed a rotation by over the cutoff. An only route can always withhold, so the demand was wrong. | 200 meters get replays beside true answers, and must all count. Five get false answers, and may be missing but never wrong. |

## How often

`readings_that_are_lost_by_the_polling_period` plays one meter in process, from a boot and across a rotation, with 15-minute intervals, a cutoff of six hours and a buffer for one request. Rounds take 2 or 5 s, and the first visit comes at four moments of each quarter hour.

| minutes between visits | runs | readings lost of 46 |
|--:|--:|--:|
| 45, 50 and 55 | 24 each | 0 |
| 60 | 32 | 0 |
| 75 | 40 | 0 to 2 |
| 90 | 48 | 0 to 3 |
| 120 | 64 | 5 to 14 |
| 240 | 128 | 25 to 32 |

[The reckoning](fresh-times.md) of 45 minutes was safe, and a little short. A signed time reaches 48 minutes each way, so two visits cover up to 96. A boot or a rotation leaves only the later visit, whose ceiling reaches back about an hour.
These runs have an exact uptime and samples on the boundary, so an hour has no margin, and 45 minutes has. No period misdates a reading: one that cannot be dated is not signed.
Four hours [need a declared drift](bugs/bug-rare-polls-lose-readings.md).

## Cost

The two calls take 1,024 bytes of a Cortex-M4's flash, net of the three that they replace. An image that does not call them has under 200 bytes more. A Cortex-M0 that bills has no room for them.

These are visits by `examples/dlms_head_end.py` to meters on Linux, three intervals of 5 s apart, under a long cutoff. All parts shared four cores of a busy machine, in the tests' build. Each size had one run, whose two checked totals were exact.

| meters | the first visit after a boot, s | two later visits, s | the slowest `POST`, s | the gateway's core-seconds in a later visit |
|--:|--:|--:|--:|--:|
| 200 | 6.5 | 1.3, 1.3 | 0.5 | 0.04, 0.02 |
| 1,000 | 15.0 | 5.2, 3.7 | 0.5 | 0.09, 0.07 |

So the time is the meters' and Python's, and not the gateway's. A later visit took two or three rounds, and under 900 bytes each way for a meter. The first takes more, since the clock is confirmed only by a second signed time.

## Tests

`tests/test_polled.py` has 206 meters on Linux behind DLMS over TCP, with seven nodes, a gateway and an office, for a rehearsal's week and a rotation. The firmware's test is in `firmware/tests/test_routes.py`.

The library is dlms-cosem 21.3.2, which is under the MIT licence and which `dsmr-parser` already pins for the tests. Its later versions are under the Business Source Licence. It has no server, so `examples/dlms_meter.py` is ours, from its encoders.
**No real meter or head-end has been tried,** nor HDLC, ciphered associations or block transfer.

That test demands each invoice's exact energy, and allows the mark `spread`, which 46 of 205 had in one run and none in the next. By reading, a clock is confirmed only once a signed time overtakes the floor, which takes 32 times as long as its answer was slower than the first. Where an interval lasts a second that is many intervals. A week of quarter hours in process has no mark.

## Tried by someone who did not write it

Sixty real meters gave an exact total beside truncated, random, swapped and replayed mailboxes, and 100 stalled sockets. The two that were delayed past the cutoff said `late`. The set-up was copied from the test. [A later week](a-utilitys-second-week.md) went by the manual, and followed its two leads.
