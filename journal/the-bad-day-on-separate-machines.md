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

## 3. Ten million meters

Seven AMD EPYC machines with 8 cores and AVX-512 IFMA were the operators, and six more played the meters. Operators 2 and 5 lied in every way.
The scenario was `--meters 10000000 --seed 110302 --interval-s 900 --cutoff-s 60 --burst early --window-s 30`.

**Before any speed work, on 87f39672, 1.1% were lost:** 110,694 readings. Totals came 25 s after the cutoff, and the slowest 1% of receipts took 92 s. Meters sent 8.7 datagrams for a reading, and got 7.9.

We had expected custody to keep them silent, and the processor to be the limit. But from 10 s to 100 s every honest node sent a flat 125,000 to 150,000 datagrams a second, which is all that this network carries.
An honest relay gets about 67,000 readings a second there, so it may send fewer than two datagrams for each. We infer that in a backlog its notes queue, come late, and draw the probes that they are to prevent.
Checks got only two cores of the eight. Links took 1.0, datagrams 1.3, the round and the relay 0.8, and the tunnel about 1.7. A node had 4.5 GB before the burst, and 6.5 at its peak.
