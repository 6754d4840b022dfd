# Five million meters on a machine, and twenty million in a committee

**Current.**

## The problem

An operator's CPU for a reading had to fall to 0.8 of version 0.2's, and to 0.7 at 2,000 readings a second. One machine had to serve four million meters beside two liars. Relays had left the cost where it was.
This entry covers the node around the round, and the runs at full size. [The round](slower-ticks.md), [who checks proofs](who-checks-proofs.md), [the arithmetic](verifier.md) and [memory](memory.md) have their own.

Unless it says otherwise, each figure is one run on seven 8-core machines with IFMA, 50 ms apart. A pair of figures is for a fast machine and a slow one among them.

## At low rates, a message costs more than its reports

At 2,000 readings a second, verifying was a quarter of a node's 190 µs. Over half was in the threads of the links and the round, and nearly half of that in the kernel, waking them. A message passes through about eight tasks.

| change | why |
|---|---|
| A relay sends all that waits every 100 ms, and full groups sooner only if there are eight. | It sent each group as it filled, or after 80 ms, to six peers. |
| A forward is acknowledged in the relay's next turn. | The acknowledgement then shares a write with that turn's verdicts. |
| A socket is read every 20 ms, if its buffer allows. | It was read every 2 ms. The kernel stamps each datagram, so nobody is late for it. |
| Peers' signatures are verified with tables of multiples. | Gateways had those already. They go with the seat, or each rotation would leave 5 MB behind. |
| The last second's reports stay in memory for their jobs. | Each was written, read back on another thread, and checksummed. |

Those were not timed one by one. The waits in the relay, the round and the verifier add up, so we timed them together.

| 40,000 meters in 20 s | µs a reading | receipt: p50, p99, ms |
|---|--:|--:|
| version 0.2, direct | 190, 284 | 170, 200 |
| ticks and jobs 20 ms apart; the relay gathers for 160 ms | 145, 238 | 368, 472 |
| the same, with 2 threads for links instead of 8, and no huge pages | 141, 225 | 367, 469 |
| ticks of 100 ms | 96, 154 | 593, 724 |
| ticks of 20 ms, and jobs 200 ms apart | 104, 170 | 601, 808 |
| all three 100 ms, and statuses every 400 ms | 89, 139 | 618, 764 |

We kept ticks and gathering at 100 ms and jobs 200 ms apart. A receipt then takes about 0.7 s, which is still inside the second after which a relay must also send a notice.

**Not chosen.**

- *One beat for all relays,* on multiples of the time of day, so that a node gets all forwards together and needs no slow ticks. That is the second row. It saved a fifth, where slow ticks saved half, and it made the cost depend on clocks.
- *Link-time optimisation.* In three alternated runs without IFMA the median was 0.98 of the default's, inside its range, and the build took 3.3 times as long. That machine was overloaded, so a small gain may be hidden.
- *No huge pages.* That saves 60 MiB at two million meters, but three machines of four took 5 to 14% more CPU.

## At high rates there is no hot spot left

A profile of a slow machine, at 67,000 readings a second, before the stubs were written out for the mirror:

| part | µs a reading |
|---|--:|
| verifying: curve and scalar arithmetic | about 20 |
| verifying: hashes, masks, copies and its share of the kernel | 9 |
| links and the round: hashing reports, finding meters, lanes, encryption, signatures | 15 |
| the kernel for those: fresh pages 3, switching 2, and the rest | 7 |
| the relay's thread | 3 |
| meters' datagrams, in and out | 2.5 |

**The must of 0.8 was missed.** With 800,000 meters in 12 s, three machines gave 0.82 to 0.89 partway through this work, and we expected the later changes to close the gap.
They did not: on the final code and two million meters, three alternated pairs gave [0.90, 0.99 and 0.97](earlier-performance.md#against-version-02). We compared too seldom to say what each later change cost. What we know:

| since then | effect |
|---|---|
| Stubs are written for every interval, for the mirror. Version 0.2 cut them only when an auditor asked. | 3 to 4.5 µs, or 7% |
| With slow ticks, passes come later, and operators step in for each other more often. | 6 to 8% more proofs than the least, about 1 µs |
| The allocator gives memory back sooner. | None that we could see: one run with a delay of 2 s took 2% less, which is within the noise. |

The next things to try are to keep a report's stub from when it is verified, where its hashes are at hand, and to stop hashing each report a second time in its job.

Over half is verifying, of which every operator must check every share, and three of seven each proof. The aim of 0.6 would need a cheaper proof, such as [the one that must not ship yet](proofs-on-shares.md).

## A backlog that fed itself

By those figures five million meters beside two liars should have fitted. The first run had its totals 48 s after the cutoff, and was stopped before it had a record.
The slowest node had spent 95 of its 489 core-seconds on verifying.

Once the backlog was longer than a relay's turn, every meter went on to the next relay, and the next. Each put the question to all seven operators. That work has a higher priority than verifying, so the backlog grew.
In the end every honest relay had been asked by every meter.

| option | why not, or why |
|---|---|
| Let meters wait longer. | A meter cannot tell a slow relay from a lying one, and must reach five operators by the cutoff. |
| Give verifying the higher priority. | Sockets would overflow, and lose first reports with the rest. |
| Hold a repeated request until the report is certified. | The same work is then done later, by all of a meter's relays at once. |
| Relay no repeated request in a backlog. | A meter whose first relay lied would get no receipt from the second, though one was ready. |
| **Relay it only if the report is certified.** | Chosen. Until then no operator could answer, so nothing is lost. The meter gets this operator's notice, and asks again. It takes one spare bit a meter. |

| five million meters, two liars | before | after |
|---|--:|--:|
| certified at the cutoff | 2.3 million | 4.97 million |
| cutoff to last total | 48 s | 2.9 s |
| requests that one operator relayed | 5.2 million | 2.2 million |

The rule applies only with over 2 s of work waiting. In the sharp burst of two million with two liars, receipts took 28.8 s (p99), as before it.

## Twenty million

Each operator had four workers, and two operators were killed halfway through the window.

**The first run failed its check.** The totals were right, and came 23 s after the cutoff with every on-time reading in them. But 5.8 million meters never had a receipt, and the nodes were idle.
The meters' machines had saved all, three quarters or under half of their readings, and each plays its meters on two threads. So whole threads had stopped.

The bug was in the meter's own library. A copy of the report may fall due just before the cutoff. If the meter is then held up until after it, the copy is rightly never sent, but its time was still given as the next timeout.
A real meter would have spun until its receipt came. In the lab that one meter's timer came first for ever, and starved 250,000 others. It needs a meter that still lacks a quorum at the cutoff, which had been rare.
The meter now drops that timeout, and the lab never sets a timer in the past.

**The same scenario then passed,** on new machines, with totals 32 s after the cutoff. [The table below](#the-runs) has its figures.

That is ten times as long as with five million and liars. The nodes were short of CPU from the start: in the first run one had all eight cores nearly full, over two of them outside the node, which we take to be the virtual network.
At the end of the window it had only three fifths of its reports, so forwards lagged, and a meter's next relay took its report for new. The rule above does not help there.
We did not separate the network's part from ours, and did not try the aim of 35 million.

## The runs

[The sizing table](../docs/scaling.md#sizing) rests on these runs, which had the long report. Without IFMA a reading then cost two to three times as much.

Each worker had a virtual machine with 8 cores and AVX-512 IFMA, 50 ms from every other. Separate meters sent through relays, evenly over the default window of 30 s, and 0.5% died mid-send. The cutoff was 60 s.
Each column is one run of version 0.3, and passed `gridsum-lab check` with no reading lost. A range is over the honest workers, whose machines differed in speed by up to a half.

| | 2 million, no faults | 5 million, two liars (`all`) | 20 million, two operators killed at 15 s |
|---|--:|--:|--:|
| workers for each operator | 1 | 1 | 4 |
| machines that played the meters | 24 | 24 | 40 |
| cutoff to last total; 60 s are allowed | 0.4 s | **2.9 s** | **32 s** |
| wait for a receipt: p50, p99 | 0.7, 0.9 s | 18, 87 s | 59, 86 s |
| datagrams that a meter sent | 1.01 | 3.4 | 8.8 |
| CPU for a reading | 38 to 59 µs | 69 to 82 µs | 61 to 86 µs |
| a worker's peak memory | 1.1 to 1.2 GiB | 4.1 to 4.4 GiB | 4.5 to 5.4 GiB |

**Five million meters are the limit of such a machine, and not a comfortable load.** With two operators away every other one is needed, so the slowest machine sets the pace. In the run of twenty million the workers were
short of CPU throughout, of which the virtual network took about a quarter. Up to two fifths of the reports were still uncertified at the cutoff, and most meters had their receipts only after it.

In that run only one worker was given the whole roster. The others started from their own slice's copy, as they do after a restart. The sharp burst has been run with two million meters a worker, and no more.
A rotation took 3.4 GiB with two million meters. With five million meters and five lanes, an open interval took 920 to 980 bytes of disk a meter.

The totals followed the cutoff by three steps:

| step | takes | with two million meters |
|---|---|---|
| fetching | the reports that reached only other operators | nothing on links that meet [the rule](../docs/scaling.md#choosing-the-cutoff) |
| verifying | what is still queued | nothing after a window of 30 s; 3 s if a tenth are hacked and strike at the cutoff, with two operators down |
| deciding and signing | a few round trips, and a timeout for each faulty leader | 0.5 s; up to 3.4 s with two liars |
