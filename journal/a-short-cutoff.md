# Who is lost under a cutoff of ten seconds

**Current.**

**Problem.** Two million meters in a sharp burst beside two liars, with a cutoff of 10 s on 32 cores, lost 45,000 to 58,000 readings, and 60,000 at cc2582cd. [Custody](waits-in-custody.md) had hardly helped. We suspected the sockets, the wait before a seal, and meters that had no time for a second relay.

**How we knew.** [A patch](../experiments/trace-lost-readings.patch) made the fleet write down every lost meter's datagrams, and each node how each report had reached it. 250,000 meters on four cores lost none, so it took the full size. The patch costs time, and that run lost 92,800.

## The cause was the lab's own

| of the 92,800 | |
|---|--:|
| had a liar as first relay | all |
| sent no copy to an honest operator by the cutoff | 92,734 |
| sent one, and no honest operator had it on time | 66 |
| reached an honest operator on time | 0 |

Those meters meant to send, and the fleet did not let them. Its sixteen threads managed 1.3 million datagrams a second, and the last resort wants five copies from every meter within about two seconds.

| seconds after the close | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the median timer was late by, s | 0.0 | 0.3 | 0.8 | 1.5 | 2.4 | 3.3 | 3.8 |

The record hid it, since `send_lag_ms_max` counted only first sends. It now counts repeats too.

Every meter begins its last resort because tags come late. The nodes share the machine with the fleet, and by the cutoff forwards had brought each only 47,000 to 300,000 reports. A quarter of the saved readings rested on one honest holder, so the wait before a seal did its work.

## The options

| option | result |
|---|---|
| **A thread of the fleet for each core,** and timers in buckets of a millisecond. | Chosen. Real meters have processors of their own. The figures are below. |
| Make the fleet three times as fast. | Its profile is flat, and half of it is the kernel's. The heap of timers was the only item over 5% but for hashing. |
| When the fleet is behind, serve first the meters that have sent least. | It should lose nothing, and would show nothing: no real network does that. |
| Spread the last resort until a second before the cutoff. | On paper that still needs twice what the fleet could send. It would also give up the 3 s that the network may take. |

## Figures

The builds took turns on a quiet machine with 32 cores, on seed 9031, with `--relayed --threads 8`. *Now* has the new fleet and [the order of answers](order-of-answers.md) with its higher pace, and none of the later speed work.

| | cc2582cd | now |
|---|--:|--:|
| told `late` | 111,733; 74,748; 124,027 | **20,906; 7,094; 3,385** |
| the fleet's worst lag, s | not measured | 2.5, 3.3, 3.2 |
| copies sent again, millions | 8.0, 7.4, 7.8 | 18.5, 15.8, 16.6 |
| dropped at the nodes' sockets, millions | 4.4, 2.9, 3.6 | 13.3, 8.8, 9.7 |
| cutoff to the last total, s | 49, 48, 43 | 48, 49, 53 |
| the slowest receipt, s | 86, 86, 87 | 86, 94, 92 |

A fifth of cc2582cd's losses was allowed, and each pair has less. **But take the gain for the lab's, and not the product's:** cc2582cd was played by its own fleet, and would probably gain as much from the new one. It also lost nearly twice what it had on an earlier day.

**The aim of none is missed,** and all six runs fail the check. The fleet is still seconds late, and the sockets now drop more, so what is left may have either cause. It was not traced.
This burst brings each operator about 400,000 datagrams a second before any is repeated, where the sizing table asks a link to carry 125,000. One machine cannot play it faithfully, and no promise covers it.
