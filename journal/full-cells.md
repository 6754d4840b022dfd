# A cell with room for little but parcels

**Current,** but for the bytes and timers that [bunching](bunching.md) has changed since.

## The problem

A thousand meters on 37.5 kbit/s have 515 bytes each by a cutoff of 110 s. A parcel takes 444, and its deferral 68. With 2% loss each way, the lab lost 6.5% in the very first interval. The target is at most 0.5% in any.

The figures here are from the model in the gateway's `pacer/tests.rs`: real exchanges and the real table, a queue of 2 s, and a round trip of 0.6 s. It has no requests for the time or for handovers, and loses 10%.

## The choice

A link is *full* if it has from 444 to 580 bytes a meter. Three things then change. Each row leaves out one, in a prototype, over 30 seeds:

| | lost, on average | at worst |
|---|--:|--:|
| all three | 0.5% | 3.6% |
| The meter asks for a deferral without tags, of 43 bytes, and believes it. Left out: | 8.0% | 11% |
| First copies are stretched beyond the window, up to 2.5 s before the cutoff. Left out: | 7.3% | 11% |
| Silence is probed after 6 s, and up to a third of the time left. Left out: | 1.1% | 4.8% |

The meter asks by sending its parcel as non-confirmable, which costs no byte. The gateway cannot judge this alone: a burst on a planned link looks full too, and a deferral without tags draws a check there.

**What was built loses 0.36% on average and 1.5% at worst, on 30 fresh seeds. Eight of them were over 0.5%, so the target is missed.** The link is needed for 97% of the time, and random sends bunch by more than its queue holds.

## What else was tried

| change | on average |
|---|--:|
| An even stretch. The link then idles early on, and never gets that time back. | 0.9% |
| No stretch in the first 40 or 55 s, in place of 24 | 1.6% and 3.2% |
| Probes after a fixed 4 s. They come before the deferral, and feed the queue. | 16% |
| No probes, only copies | 7% |
| No receipts before the cutoff, no deferrals in its last 5 s, or deferrals at once | each about a tenth less, and not kept |

A deferral of 36 bytes, with no payload, would add half to the slack. It was not built.

## What an internal review found

| finding | what became of it |
|---|---|
| Tags should stay wherever they cost no reading. | At 563 bytes a meter they lost 0.4%, against 0.02%, and at 591 none. So the bound is 580, and not 606. |
| The stretch spends the margin for meters' clocks. | If all are 3 s behind, 2.4% are lost, and at 10 s 8.9%. Without these changes it is 12% and 15%. A meter that is behind, and sends last, is late even if the link is emptier than it was told. |
| A meter is told 37 kbit/s for 37.5, took that link for overloaded, and put its retries off. The lab lost 4%. | The short timeouts now hold wherever a parcel and a deferral without tags fit. |
| A forged deferral is believed. | It is part of [a limit](bugs/bug-deferral-is-checked-once.md). |
| A second route may start before the stretched parcel. | Nothing. A second route fills such a link whenever it starts, and the manual says to have none. |

## A burst beside a gateway that is cut off

A link that is planned for spread sends has room for one probe a meter. After a burst most meters need that to learn that their parcel was dropped, and checking a deferral without tags as well lost 16% of 1,000 on 50 kbit/s.
A meter that has probed now checks only if there is room. That still loses 2 to 4%. With no checks at all, none was lost.
