# Meshes: shared links in the lab, a gateway that paces, and the planner

**Current.** [Thin links](thin-links.md) has the meter's side, through relays.

## The lab's link

| option | why, or why not |
|---|---|
| a shaper in the kernel, or a proxy for each link | It needs root or a process for each link, and `tc` has no queue that both directions share. |
| **a clock for each link, in the fleet** | One number says when the link is next free. Any thread can use it, and a datagram's link is found by its CoAP token. With no links that is one look into an empty table. |

Meters also ask for handovers and the time. Writing that again in the lab would have measured our idea of a meter, so the library's own `Device` sends it. It is made when a task is due, and dropped if it learned nothing.
That paid at once. On 75 kbit/s with a queue of 30 s, the devices of 8f8c1c2c took late answers for silence and kept the link full until the run gave up: the run's upkeep came to 12.8 MB, and 806 meters had no answer.

We had guessed that requests for the time were rare. But a receipt that comes over 57 s after the close does not date the next reading, and a signed time lasts only 3.2 intervals. So the lab has every linked meter ask that often.

With `--batched` a linked meter has no datagrams to put on its link. It gets a real gateway, which is what shares uploads in a deployment.

## The gateway

A parcel takes 444 bytes on the link, a receipt up to 395, and a hint 43. For 2,000 meters and a cutoff of 110 s, parcels with hints need 71 kbit/s, and with receipts 122.
So the receipts must wait. The gateway sees every byte that crosses, keeps the link's clock itself, and sends a receipt only when that is idle.
It counts the link as full at 90% of the rate: arrivals can never exceed the rate, so at 100% it could not tell a long queue from none.

These are parcels lost of 2,000, in the simulated time of `coap_server/pacer/tests.rs`, with one seed. Each row adds to the one before, but for the two that were dropped.

| kbit/s, and the queue | 100, 2 s | 80, 0.3 s | 80, 2 s | 75, 2 s | 75, 30 s | 100, 2 s, all within 8 s |
|---|--:|--:|--:|--:|--:|--:|
| the gateway is not told | 307 | | | | | |
| paced, and a resend after a quarter to seven twelfths of the time left | | 127 | 0 | 88 | 16 | 96 |
| dropped: each deferral sent three times on a full link | 0 | 33 | 16 | 115 | 257 | 15 |
| a probe of 76 bytes in place of a resend | | 0 | 0 | 26 | 0 | 317 |
| dropped: probe and parcel in turn | | 24 | 0 | 47 | 0 | 217 |
| **tries spread over an eighth to three quarters of the time left** | 0 | 0 | 0 | 13 | 0 | 0 |

- Repeating deferrals looked free, since a lost one costs ten times its length. But a link that was merely busy then overloaded itself.
- With a queue of 30 s the first version never recovered: after the cutoff each poll was sent four times before its answer could come. Timeouts after the cutoff now go by the link's size.
- If first copies alone overload the link, a meter does not try again until the last eighth of the time. At twice the load that fits, that raised their share from 77% to 87%.

**The aim of 75 kbit/s is met only with a deep queue.** Parcels and deferrals are then 108% of the link during the window. A queue of 2 s drops deferrals as often as parcels, and their probes use up the rest. A shorter parcel would do it, but its tickets cannot be cut as a relay's are.

A deferral is a `wait_ms` above any that a meter obeyed, so earlier meters take it for 30 s and need no new format. [It can be forged.](bugs/bug-deferral-is-not-authenticated.md)

## On real nodes

These are debug builds on four shared cores, with up to five committees at a time. Several trials of `scripts/benchmark mesh` were joined into one town, so that each run had many links.
Unless a row says otherwise, two operators lied in one run and were dead in another. A figure is the living meters' readings that one link lost.

| 2,000 meters over 96 s, queue of 2 s | with liars | with two dead | with no fault |
|---|--:|--:|--:|
| relays, 150 kbit/s | 0 on four links | 0 on three | |
| 130 | 0 on two | 0 | |
| 120 | 10 | 83 | |
| 115; 100 | 51; 222 | | 0 on 100, and on 90 |
| a gateway, 100, 90 and 80 kbit/s | 0 | 0 | |
| 75 | 39, but 0 with a queue of 30 s | 52 | |

| other trials | through relays | through a gateway |
|---|---|---|
| eight uneven meshes, of 28 to 2,000 meters | none lost | none lost, with two dead |
| 800 meters within 8 s on 150 kbit/s, queues of 2 and 30 s | none, on eight links | none, on two |
| 2,000 within 8 s | **59 to 305 lost** on 150 kbit/s, before [the meter's retries were spread](thin-links.md). Then none, on two links with two dead, but [a deep queue still loses some](bugs/bug-deep-queue-after-outage.md). | none on 100 |
| 1,000 meters that are not told, with 5% loss, and 3 s of delay or a queue of 30 s | all counted | |
| 5,000 meters, about twice what fits: the link's share for first copies that were counted | 81% with no fault, and 68% with liars. With two dead, 4,000 meters gave 56%. | 87% |
| then the last answer, after the cutoff | 5.0 minutes | 6.9 |
| all seven down from the close until 10 s after a cutoff of 60 s, on wide links | 9.0 datagrams a meter; since then [only if it is told of its link](bugs/bug-few-copies-on-bad-path.md) | |
| a handover, with no fault | none lost, and all 133 followed it | the same |

The handover was played at a fifteenth of the meters, the window and the interval, on the full rate and with a notice of 10. At full size it would take six hours.
In its 20 intervals a meter spent 44 kB on the announcement, the handover and the time, or 18 kB through a gateway. No reading was sent under the new keys.
With a notice of 1 the fetches filled the gateway's link: 30 of 266 readings were lost, and no meter had the handover after two intervals. The planner does not look at the notice.

The cases `mesh-*` of the promise check each ran once. `mesh-kills` broke M2, and the rule was at fault: it did not know notes, and so counted a meter whose relay died after serving it as waiting until its receipt.
It now takes an honest relay's note for the receipt, and B1 holds such a reading to be listed. The same record then kept every rule.

## The planner

`gridsum mesh` gives each meter 900 bytes in the window through relays, and 600 through a gateway. The runs needed 780 and 480, on links that lose nothing by themselves, so the rest is for radios that do.
For the whole interval it asks for 4,000 and 1,800, where the runs across a handover took 3,456 and 1,672. A meter that is told of its link works out the rest itself.
