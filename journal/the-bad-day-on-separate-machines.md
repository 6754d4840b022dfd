# The bad day on separate machines

**Current.**

## The questions

These were written down before any machine was borrowed. Operators are 50 ms apart in each.

| question | why one machine cannot answer it | the smallest set-up |
|---|---|---|
| 1. Does a power cut at the peak, of nodes and anchors, lose a saved reading, or one whose meter holds five tags of custody? | A killed process keeps what it wrote and did not sync. | Seven machines of one core, one for the anchors, and one of four cores for 150,000 meters. Small nodes fall behind, so many readings are only in custody. |
| 2. Do five million meters every five minutes lose nothing through a carrier's return and a lost region, beside a liar? Does the next interval meet its deadline? | Each operator is to have 8 cores. On 32 threads, two million meters already fill the machine for 20 s. | Seven machines of 8 cores, and as few as can play the meters on time. |
| 3. How many meters does such a machine carry at 15 minutes beside two liars? | Ten million over 30 s need about 50 cores for the nodes alone. | The same. |
| 4. Do 2.4 million meters each minute lose nothing through relays? | One machine needs longer than the cutoff of 20 s for them. | The same. |

All runs follow [the lab's steps](../docs/testing.md#on-many-machines), on virtual machines whose network is a tunnel that uses their own cores. Each is **one run**.

### Asked again, after the fixes

This too was written before machines were borrowed. [The network's fixes](a-full-network.md) were chosen on a copy at one part in 400, which has no long lanes, and separate limits for datagrams and forwards. So questions 3 and 4 are asked again, and one more: does leaving deferred forwards out of the stated lag lose fewer at full size?
A lost region has now been played with a million meters on 32 cores, which they fill, and lost none. So it is asked of five million. The set-up is that of question 3. A carrier's return needs whole meters and so more machines, which are added only if it loses none on 32 cores.

## 1. Power cuts

**No reading was lost that was saved or in custody.** The build was 87f39672, with [a patch](../experiments/custody-log.patch) by which the fleet prints each meter that holds five tags. The scenario was
`--meters 150000 --seed 110301 --intervals 5 --interval-s 100 --cutoff-s 40 --burst sharp --window-s 20`, with all seven nodes down in each interval.

A cut dropped what was not synced, and the node came back with no runtime folder, and the anchor with another boot id. Disks were held to 1,500 operations a second, so that more would be unsynced.
**The meters were cut off from the moment of the cut until after the cutoff,** since a meter that could send again would hide a loss.

| what lost power | s after the close | back, s | saved before the cut | in custody only | of either, not listed |
|---|--:|--:|--:|--:|--:|
| seven nodes | 4 | 30 | 29,821 | 66,607 | 0 |
| seven nodes and their anchors | 5 | 31 | 46,892 | 54,561 | 0 |
| the same, until after the cutoff | 6 | 60 | 62,126 | 62,335 | 0 |
| seven anchors | 7 | 33 | 101,438 | 33,751 | 0 |
| seven nodes and their anchors | 8 | 38 | 110,843 | 24,914 | 0 |

The record passed `gridsum-lab check --external-faults`, and nobody had to step in. Readings that fell due while the meters were cut off were told `late`, as they should be.

A file that was appended to five times a second and never synced shows that the cuts were real: it lost up to 35 lines on the nodes, and nearly all on the anchors' machine. A node's own syncs evidently carried most of that file along, so this disk is kinder than the worst. It also keeps every rename once anything is synced, and tears no block. The simulator tears writes.
No operator lied in this run, and the time to totals is unknown, since the observer was cut off with the meters.

## 2. Outages at five million meters

### On one machine first

Both events were played on 32 cores, with shorter intervals, so that several runs fit in an hour. The new fleet sent from 100,000 addresses, and cc2582cd's from one.

**A lost region,** with a million meters over 30 s, three intervals of 70 s and seeds 110411 to 110413. Operator 4 lied throughout, 1 was down from the start, 2 and 6 went 10 s into the first burst, and 6 lost its disk. All returned 5 s before the third close. The builds took turns on a quiet machine with AVX2, and all six records passed the check.

| | cc2582cd | 968bdc65 |
|---|--:|--:|
| on-time readings lost | none | none |
| the live interval, s after its cutoff | 9.2, 6.9, 1.2 | 0.2, 0.6, 0.3 |
| from the return to the last delayed total, s | 71, 68, 63 | 52, 58, 54 |
| datagrams sent for a reading | 17.1, 16.7, 16.0 | 12.1, 13.5, 12.2 |
| the fleet's worst lag, ms | 30 | 582 to 717, which is over its own limit of 250 |

**A carrier's return,** with 500,000 whole meters on untold backhauls of 5,000 bytes a meter, two intervals of 120 s, a liar, and a dead operator from 100 s on. Half return 15 to 25 s after the second close, with one older reading each.

| | cc2582cd, three runs with AVX2 | 85757a8f, one run with IFMA |
|---|--:|--:|
| on-time readings lost | 82 to 86, all of dying meters | none |
| receipts' p99, s | 31 | 14 |
| datagrams sent for a reading | 3.5 | 2.0, and **5.6 more** for the time and handovers |
| the last older reading has its answer | within 100 s of the return | **about 930 s after it** |

The questions' 5.6 are of nine intervals, since the run went on until the last answer. [That wait is a bug](bugs/bug-old-receipts-wait-for-quiet-time.md). Three runs of 968bdc65 left no record, since we had given each only 420 s. From 190 s on, the one run shared its machine with other tests.
**Backhaul with power, and the cells, were played only with thousands of meters.**

### On separate machines

This was 85757a8f on [the third set](#with-the-networks-fixes), with five million meters over 30 s and intervals of 300 s.

**A lost region cost no living meter a reading, and the next interval met its deadline. But 1,051 dying meters' readings were lost, so the must is missed,** and the record fails that one rule. The faults were as above, with the return at 295 s and seed 110442.

| interval | listed | totals |
|--:|--:|---|
| the stalled one | 4,996,730 | 145 s after the return |
| the live one | 4,995,697 | 16 s after its cutoff |

All 1,051 were of the live interval. A dying meter sends once, and the links were then full of polls for the stalled interval: meters sent 25 datagrams for a reading. That is [the same bug](bugs/bug-late-forwards-fill-network.md) by inference, since no datagram was traced.
These meters were not whole, so each polled for its old reading beside its live one, which a real meter's single sender would not. The stall lasted one interval. The wiped operator was not needed, and finished the live interval 77 s after its cutoff.

**A carrier's return lost about 3.5% of the interval, so the bad day's one number is missed.** Fourteen machines played the whole meters, with the faults as above and seed 110443. It listed 4,818,525 of five million, and its totals came 7 s after the cutoff. The record fails the check: 172,081 on-time readings were lost, all but 97 of them living meters'. Meters sent 5.9 datagrams for a reading, and 2.7 more for the time and handovers, where 6 are allowed.

From the return until the cutoff each honest operator took 72,000 to 104,000 datagrams a second and sent up to 126,000, which is all that these links carry. So we infer that it is the full network again. Districts are uneven and are not split, so at least one of the meters' machines was nearly out of cores, and that may have added to it.

## 3. Ten million meters

Seven AMD EPYC machines with 8 cores and AVX-512 IFMA were the operators, and six more played the meters. Operators 2 and 5 lied in every way.
The scenario was `--meters 10000000 --seed 110302 --interval-s 900 --cutoff-s 60 --burst early --window-s 30`.

**Before any speed work, on 87f39672, 1.1% were lost:** 110,694 readings. Totals came 25 s after the cutoff, and the slowest 1% of receipts took 92 s. Meters sent 8.7 datagrams for a reading, and got 7.9.

We had expected custody to keep them silent, and the processor to be the limit. But from 10 s to 100 s every honest node sent a flat 125,000 to 150,000 datagrams a second. We took that for the network's limit, but [it was the node's own pace](order-of-answers.md).
An honest relay gets about 67,000 readings a second there, so it may send fewer than two datagrams for each. We infer that in a backlog its notes queue, come late, and draw the probes that they are to prevent.
Checks got only two cores of the eight. Links took 1.0, datagrams 1.3, the round and the relay 0.8, and the tunnel about 1.7. A node had 4.5 GB before the burst, and 6.5 at its peak.

### With the speed work, on other machines

**Ten million meters are not carried, and we could not show that more are carried than at cc2582cd.** A second set of the same size played these, in this order. Its hosts withheld much more, from the meters' machines too, so each row says the most that an honest operator lost in any ten seconds of the burst, or twenty in the first row.
*New* is c205d171, which sent up to 112,000 datagrams a second. All but the 50 s row sent over 30 s.

| meters | nodes; fleet | withheld | on-time readings lost | cutoff to totals, s | receipts' p99, s | datagrams sent for a reading |
|---|---|--:|--:|--:|--:|--:|
| 10 million | new | 74% | 12.4% | 158 | 215 | 25 |
| the same, with that machine replaced | new | 31% | 7.8% | 38 | 174 | 21 |
| the same | 87f39672; new | 24% | about 3% | 29 | | |
| 10 million over 50 s | new | 49% | 18.4% | 119 | 177 | 19 |
| 5 million, seed 110306 | new | 49% | 105, one of a living meter | 1.8 | 58 | 5.7 |
| the same | cc2582cd | 47% | 505, all of dying meters | 1.5 | 39 | 4.5 |

**Every record that was checked failed.** The third was not gathered, and its figure is from the nodes' logs. Twenty million were not tried.

What limited it:

- **Datagrams into a node.** The tunnel delivered 100,000 to 115,000 a second, where the sizing table asks for 125,000. First copies are 48,000 of them, and the liars' meters add about 60,000 probes and copies. So ten million over 30 s are at the limit before anything is late. From 8 s on meters offered 150,000, and first copies were dropped with the rest.
- **Forwards.** They did not pass 1 Gbit/s, so nodes admitted 200,000 to 240,000 reports a second of 333,000. Tags then come late, and meters probe. [Clues](clues.md) add 8% to those bytes.
- **The slowest honest machine,** since beside two liars every receipt and every quorum of tags needs it. In the second row it [stopped following its peers' lanes](the-flat-profile.md) for 45 s.
- **Not the checks.** They took about two cores of eight.

**In both pairs the older nodes did better on the waits, and in one on the losses.** Single runs on such machines cannot settle that, but two things of ours may have cost. Custody sends more: in the first ten seconds of five million, a node sent 68,000 datagrams a second, and cc2582cd's 47,000. And the higher pace may have taken room from forwards, so it went back to 90,000. That build has not been played here.

Our wrong guess was that a faster verifier would raise what a machine carries. To try next: fewer notes for a request, fewer probes after a silent relay, and the stall of a slow node's lanes. One machine can show all three, if each node's datagrams are limited in both directions. [The first two were tried](a-full-network.md), and other changes did better.

### With the network's fixes

**Five million are now carried beside two liars, and ten million are not.** A third set of the same size played these, with new seeds. Its tunnel gave each operator about 100,000 datagrams a second and 750 Mbit/s, where the sizing table asks for 125,000 and 2 Gbit/s.

| meters over 30 s | build | withheld | on-time readings lost | cutoff to totals, s | receipts' p99, s | datagrams sent for a reading |
|---|---|--:|--:|--:|--:|--:|
| 5 million | 85757a8f | 39% | **none,** and it passed the check | 1.0 | 18 | 1.9 |
| 7.5 million | the same | 44% | about 5% | 3.4 | 94 | 5.7 |
| 10 million | the same | 30% | 4.7% | 9.4 | 88 | 9.3 |
| the same seed | with deferred forwards left out of the lag | 20% | 3.1% | 4.7 | 79 | 7.0 |
| the same seed | 968bdc65, before the fixes | 24% | 4.4% | 15.2 | 114 | 13.3 |

The row of 7.5 million is from the fleet's summary and a node's log. We ended its check too soon, and machines were added during the run. In the rows of ten million, the meters' machines lost up to 59%, and sent up to 4 s late.

**At ten million the fixes cut the waits and the datagrams, and not the loss,** where the small copy had promised a fifth. The forwards of 333,000 reports a second need about 1.1 Gbit/s, so these links could not carry them in any order. Honest machines had 6 to 30% of their cores idle, and 25 GB free.
So a network that meets the table is still untried, and nothing says that it would carry ten million.

**The other lag lost a third fewer, and was still not taken.** That is one run, on the calmest hosts of the three, and it failed the check too. It gives up the promise that late forwards draw no second copy, and on the small copy it sent half as many datagrams again where nothing was being lost. It is the first thing to try on a better network.

## 4. Minutes through relays

**85757a8f lost none, and passed the check,** on the third set with seed 110444 and the faults below. Totals came 7.2, 4.0 and 0.5 s after the cutoffs, where 10 are allowed. Meters sent 4.2 datagrams a reading, and receipts' p99 was 30 s. Hosts withheld up to 54%.

**Before the network's fixes they lost readings beside two faults.** c205d171 played three minutes of 2.4 million meters on the second set, sent over 10 s, with a cutoff of 20 s and seed 110303. Operator 2 lied throughout, and 6 was killed 3 s into the second burst, for 47 s.

| minute | faults | listed of 2.4 million | cutoff to totals, s |
|--:|---|--:|--:|
| 1 | a liar | 2,399,710 | 0.9 |
| 2 | a liar, and one killed | **2,386,390** | **10.8** |
| 3 | a liar | 2,399,700 | 0.7 |

In all 12,887 on-time readings were lost, which is 0.5% of one minute's, and the record failed the check. Meters sent 4.2 datagrams a reading. 3acd3b40 lost 47,050 and sent 12, on other machines and with one more restart.
