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

**Not played.** The same events have not yet been played as large as one machine allows, which comes first. And five million meters already lose readings beside two liars with no outage, as the next table shows.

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

## 4. Minutes through relays

**They still lose readings beside two faults.** c205d171 played three minutes of 2.4 million meters on the second set, sent over 10 s, with a cutoff of 20 s and seed 110303. Operator 2 lied throughout, and 6 was killed 3 s into the second burst, for 47 s.

| minute | faults | listed of 2.4 million | cutoff to totals, s |
|--:|---|--:|--:|
| 1 | a liar | 2,399,710 | 0.9 |
| 2 | a liar, and one killed | **2,386,390** | **10.8** |
| 3 | a liar | 2,399,700 | 0.7 |

In all 12,887 on-time readings were lost, which is 0.5% of one minute's, and the record failed the check. Meters sent 4.2 datagrams a reading. 3acd3b40 lost 47,050 and sent 12, on other machines and with one more restart.
