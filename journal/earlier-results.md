# Results before the cutoff was exact

**A record** of runs on version 0.1. [The promises](../docs/promises.md#latest-results) and [performance](../docs/performance.md) have today's.

These runs were on [the promises page](../docs/promises.md) until that was cut down to the system as it is. "The final code" below is d47ba84.
At that time a reading was on time if it had been *sent* by the cutoff, nodes went on admitting while their links were full, and meters had no datagrams.
[The cutoff](the-cutoff.md), [datagrams](datagrams.md) and [one scheduler](one-scheduler.md) say what changed. Do not read these as today's figures.

## The campaign

At commit d47ba84, the final code, each run was played once, by someone who wrote none of it. **All 87 passed.** Every total was exact, and
all 12.5 million saved readings were on their lists. `scripts/load full-links` then passed at 200, 70 and 45 Mbit/s, with totals 11, 34 and 53 s after the cutoff.
[The journal](fault-campaign.md) has each failure of earlier commits, and what was done about it.

These remained open then:

- **A sender that cannot keep up loses on-time readings.** In the developer's runs of two million unbatched meters, one sending machine was held to three cores and fell 40 s behind. On the final code,
  [204,370 of its readings were called late](sending.md#a-sender-that-falls-behind), which `gridsum-lab check` counts against P6, P7 and P10. None had been saved.
- **Starved nodes that crash can lose readings that were never saved.** At d605101, on a machine so starved that acks took 45 s, `kill-five-wipe-two` lost 104 on-time readings. When they
  took 100 s, it and two other scenarios that kill three or more nodes lost 21 to 121 each. Their meters died after one send, and the nodes were killed before the
  reports were on a disk. The final code was not starved that far: in those scenarios 99% of its acks came within 17 s.
- **One node wiped and two dead** can leave an interval without totals until one of the two returns. That is three faults, and [a stated edge](../docs/threat-model.md#where-the-promises-end).
- **Very slow links use up much of the deadline.** With a cutoff of 60 s, two liars and a second each way between all honest nodes, the totals of 50,000 meters came 94 s after
  the close, at 9368f83. That was not tried with two million.
- **Below 30 Mbit/s,** which `scripts/load full-links` does not play, [promises break](full-links.md#an-eighth-the-slowest-node). In the developer's own runs of an earlier commit, all six at 35 and 30 passed. At 25, one of four missed the
  deadline. At 20 and 15, all four called 24,000 to 35,000 on-time readings late; 20 Mbit/s carries 1% of these meters a second, which is [the stated edge](../docs/threat-model.md#where-the-promises-end).

Below are the longest time from a cutoff to its totals, and the largest peak of memory for each process (with three workers, their mean), at commit 054bbf5, where all 87 passed too.
Eight runs at a time shared 32 cores, at a load of over 160. So the times show an overloaded committee, and not what each fault costs.

| faults | one worker | three workers |
|---|--:|--:|
| none | 2.3 s, 254 MB | 1.1 s, 188 MB |
| two liars: `equivocate`, `bad-sums`, `ack-and-drop` or `censor` | 4.6 s, 272 MB | 2.1 s, 196 MB |
| two liars: `phantom` | 9.1 s, 448 MB | 1.8 s, 277 MB |
| two liars: `probe` or `stall` | 8.2 s, 285 MB | 5.6 s, 222 MB |
| two liars: `flood` | 11.3 s, 377 MB | 5.9 s, 272 MB |
| two liars: `shun` | 6.8 s, 289 MB | 2.8 s, 207 MB |
| two liars: `all`, in either town | 4.2 s, 415 MB | 2.9 s, 268 MB |
| two liars in bouts, or beside slow links | 2.9 s, 279 MB | 1.6 s, 189 MB |
| two nodes killed, wiped or rolled back | 3.0 s, 263 MB | 3.0 s, 195 MB |
| two paused, partitioned, isolated, slowed or skewed | 3.3 s, 257 MB | 2.7 s, 184 MB |
| one rolled back beside a liar; two wiped and then needed | 3.5 s, 254 MB | 1.7 s, 196 MB |
| one worker wiped, and another node's rolled back | - | 1.0 s, 184 MB |
| a worker of six or seven nodes killed, paused or isolated \* | - | 17.4 s, 182 MB |
| all seven killed or paused, two of them wiped too \* | 21.7 s, 279 MB | 21.8 s, 195 MB |
| two liars, and three or five others killed \* | 25.7 s, 273 MB | 20.1 s, 199 MB |
| three against four, with a liar on each side \* | 21.9 s, 428 MB | 20.4 s, 267 MB |
| 17 overlapping partitions \* | 30.1 s, 264 MB | 30.1 s, 203 MB |
| a partition that leaves eight intervals undecided \* | 96.2 s, 406 MB | 96.2 s, 294 MB |
| the burst in the last 2 s: two liars, and slow links or three paused \* | 7.2 s, 484 MB | 7.1 s, 282 MB |
| the same burst, half the meters dying: two liars or two killed; or liars and one cut off \* | 7.0 s, 282 MB | 5.3 s, 208 MB |
| the same, one wiped and two killed, of which one returns 82 s after the cutoff \* | 84.9 s, 278 MB | 85.1 s, 199 MB |
| two liars, and two others restarted or cut off, over links of 600 or 800 ms \* | 32.2 s, 475 MB | 27.7 s, 294 MB |
| two liars, and the other five restarted, over links of 1,000 ms \* | 45.2 s, 410 MB | 65.6 s, 307 MB |

\* More than two are faulty, so the time includes waiting for the fault to end. An operator needs all its workers to sign.

## On separate machines

Seven machines with 8 cores each, 30 to 80 ms apart, took the readings of two million meters from four more. Of the meters, 0.5% died
mid-send and 1% were hostile. In the first table the readings came evenly over 38 s, with the cutoff at 40 s. A power cut
dropped every write that was not synced. Each time is from one run of one interval, [driven as the lab describes](../docs/testing.md#on-many-machines)
by someone who wrote none of the code. The machines were virtual, and their speed varies.

| faults at commit 054bbf5, with their times after the close | saved | of those, lost | cutoff to last total |
|---|--:|--:|--:|
| power cut to one node from 8 to 11 s, and to both first leaders from 18 to 22 s and from 38 to 46 s | 1,986,094 | 0 | 2.5 s |
| power cut to all seven from 12 to 15 s, and from 36 to 42 s | 1,986,082 | 0 | 26.9 s |
| `equivocate`, and split three against four from 15 to 50 s, with a liar on each side | 1,986,047 | 0 | 21.4 s |
| the first leader dies for good at 15 s; the second loses its disk at 18 s, and restarts at 20 s | 1,984,745 | 0 | 1.7 s |
| `shun`, and a power cut to the shunned node from 18 to 21 s and from 42 to 45 s | 1,981,576 | 0 | 24.3 s |

In the second, **links are narrow:** one honest node has 300 Mbit/s and four have 600. Everyone sends in the last 5 s, and the cutoff is at 60 s, so P6 allows 60 s more.

| two liars | `phantom`, three runs | `shun` | `probe` | `flood` | `all` | `stall` | `equivocate` |
|---|--:|--:|--:|--:|--:|--:|--:|
| cutoff to last total, s | 54.9, 54.4, 57.8 | 53.8 | 52.7 | 52.4 | 50.0 | 50.0 | 43.5 |

All 14 runs, at 054bbf5, passed `gridsum-lab check`, and a second judge of sums and lists. No saved reading was lost, and every honest, living meter whose reading left by the cutoff had it saved.
The emptied node served the totals 0.1 s after the others. Honest nodes reached at most 2.5 GiB.

**On narrow links the margin is thin.** The liars make the narrowest node necessary, and its uploads alone need 37 s. The `phantom` run [missed the deadline](narrow-links.md) at 6c1604e, with 66.8 s.
It now meets it by 2.2 to 5.6 s.

**At d47ba84, the final code,** another outsider repeated five of these runs, once each. All passed both judges. No saved reading was lost, and every honest, living meter whose reading left by the cutoff had it saved.

| faults at commit d47ba84 | saved | of those, lost | cutoff to last total |
|---|--:|--:|--:|
| power cuts to one node, and to both first leaders (their second cut came 1 to 2 s late) | 1,985,796 | 0 | 2.4 s |
| power cuts to all seven | 1,985,988 | 0 | 26.4 s |
| `equivocate`, and the split | 1,986,051 | 0 | 20.2 s |
| a dead leader, and a lost disk | 1,984,668 | 0 | 1.6 s |
| `phantom` on narrow links | 1,983,033 | 0 | 54.9 s |

[Performance](../docs/performance.md) has runs with liars on links that are not capped, and [the journal](fault-campaign.md#two-million-meters-again) those of earlier commits.

## Changes under liars

    STRATEGY=probe cargo test -p gridsum-lab-cli --test epochs -- --ignored --nocapture

Seven operators from a real ceremony run on one machine, and two of them lie throughout. The roster goes from 12,000 meters to
34,800. Then one operator is replaced and each gets a second worker, and then they drop it again. An honest node is killed
five times: while the roster's change is handed in, and across four cutoffs around the handovers. Every meter reports in every
interval. Each list must hold exactly the saved reports, each total must be their sum, and no enrolled meter may be turned away.

On the final code, in the developer's own runs, `filibuster` and `all` passed side by side, with no reading late and totals at worst 15.0 s after the cutoff.
At e36918d all ten strategies of that time passed a lighter form, with 29,000 meters and intervals of 15 s instead of 10, at worst 31.1 s after the cutoff. Writing these tests
[found three faults](amendments.md#under-liars), one of which stopped the totals for good.

## Speed

These were on [the performance page](../docs/performance.md). All meters shared uploads, unless a row says otherwise.

### Speed on separate machines

Seven aggregators had a virtual machine each, with 8 cores of an AMD EPYC that has AVX-512 IFMA, and 32 GB. Added delay put them
30 to 80 ms apart. Four more such machines played 2,000,000 meters in 400 very uneven districts, each with its own keys and proof,
0.5% of them dying mid-send. Traffic went through tunnels that took up to a quarter of each machine. The unit was 41 µs (35 to 45 over the seven machines), measured once, after the runs. [The lab](../docs/testing.md#on-many-machines) has the commands, and each row names its options for
`gridsum-lab scenario`. Every run in the table passed `gridsum-lab check`; those that did not, on earlier code, are in [the journal](overload.md).

To save machine time most runs had a cutoff of 30 s in place of 60, which leaves a burst less time to drain. Nodes served
plain HTTP. Runs with faults also had 1% hostile meters, but for the restarts. The runs are of `d95ffaf`, except where a note says otherwise.

| measure | target: must / aim | measured | runs |
|---|---|---|---|
| cutoff to last total, 10 s burst, no faults | 3 s / 1 s | **0.71 s** median and worst; see note 5 | 3 |
| the same, with the first two leaders killed at the peak | 10 s / 3 s | **1.5 s** | 1 |
| ... lying: `all` | 10 s / 3 s | **1.6 and 2.2 s**; see note 1 | 2 |
| ... lying: `stall` | 10 s / 3 s | **2.5 s** | 3 |
| ... lying: `shun`, with a cutoff of 60 s | 10 s / 3 s | **7.2 s**; see note 1 | 1 |
| close to last total: `--burst last --hostile 0.01`, two killed; two lying (`all`) | 120 s / 85 s | **75.7 s; 76.6 s**; see note 2 | 1 each |
| on-time readings lost or called late | 0 | **0**; see note 3 | all |
| send to fifth ack, p99, 10 s burst | 35 s / 10 s | **9.7 s** median, 10.0 s worst; 14 to 20 s with two faulty | 3; 5 |
| the same with `--burst spread`, over 50 s | 2 s / 0.5 s | **0.80 s**; see note 4 | 1 |
| CPU of the whole process, a reading, 10 s burst | 3.5 / 1.2 units | **47 µs, 1.1 units**; 49 µs worst; see note 5 | 3 |
| the same with `--hostile 0.01`, against the clean run | 1.5x / 1.1x | **1.11x**; see note 6 | 1 |
| peak memory of an honest node | 4 GiB / 2 GiB | **1.3 to 1.7 GiB** in one interval, and 2.2 under `shun`; see note 4 | all |
| bytes: a meter's upload / its receipt | 750, 2,000 / 600, 600 | **701 / 577** | |
| bytes that a node sends its peers, a reading | 250 / 40 | **35**; 38 with hostile meters, and up to 146 with liars | 3 |
| restart until ready, mid-interval: good disk / empty disk | 20 s, 4 min / 5 s, 1 min | **2.0 s / 27 s**; see note 4 | 1 each |
| `gridsum audit` of the interval, on 8 cores | 60 s / 15 s | **11.2 s** median, 11.6 s worst | 3 |

1. Earlier code took 1.9 to 5.7 s under `all`, so the aim is not secure there. `shun` is [the worst strategy that we know](long-lanes.md), and misses it.
2. That is the time after a cutoff of 10 s, plus 60 s.
3. In the run with liars and the last burst, 304 readings were late. They had left their meters 8 ms or more after the cutoff.
4. The spread burst and the audit are of `054bbf5`; an earlier spread burst, on other machines, took 0.34 s. Measured only on earlier code: the restarts, and memory over six intervals,
   which was level at 1.7 GiB, with 2.1 on one node.
5. Machines differ. `30acd61`, taking turns with these runs, took 0.69 s, 48 µs and 10.2 s for acks (medians). On another day's machines nearly the same code took 0.61 s, 41 µs and 8.7 s.
6. Four pairs of runs of earlier code gave 1.16x, and 1.25x at worst. A third of the hostile meters send bad proofs or shares; the rest repeat, conflict or are forged. With a full 1% bad,
   the cryptography alone costs 1.3 times as much ([the journal](verifier.md)).

**With no gateways** (`gridsum-lab fleet --direct`, at `d47ba84`), each report goes to each aggregator as its own request: 14 million over 50 s, on
shared HTTP/2 connections. Acks took 3.9 s (p99), totals came 0.73 s after the cutoff, and a reading cost 115 µs. That is near the limit of
an 8-core node, so unbatched meters must spread over the whole minute. It is also near the limit of the four machines that sent them: in the runs in which one of those
could not keep up, [over 140,000 of its readings were late](sending.md#a-sender-that-falls-behind).

**On slow links** (`2f48d36`). With each aggregator's link capped at 400 Mbit/s and all meters sending in the last 5 s, no reading was lost, and the totals came
41.6 s after the cutoff.

With two liars as well, and the slowest honest link at 300 Mbit/s, they came [after 52 to 58 s](narrow-links.md).

**Not run:** the same meters spread over 1,000 machines, which could not be had. The nearest run had 320 gateways of 6,250 meters each, as processes on four machines
(`--linger-ms 150`, at `30acd61`). It passed, with totals 0.66 s after the cutoff, acks within 12.2 s (p99), and 49 µs of CPU for a reading. Some gateways began up to 1.5 s late.

#### How many meters can one 8-core aggregator serve?

**Two million, with time to spare,** even if all send in the last five seconds and two operators lie or are down. **Eight million is about the
limit.** One such machine [served that many](five-million.md#the-runs), as four workers, with the totals 6.5 s after the cutoff and two operators down; but
the meters had to send in the first ten seconds, and acks took up to a minute. Without IFMA a reading costs two and a half times as much, so stay under
two million.

### On one machine

    scripts/benchmark

This builds the program and plays one interval each of 50,000, 200,000 and 1,000,000 meters against seven real nodes on
loopback. Districts are very uneven, all meters send within 10 s, 0.5% die while sending, and the cutoff is 60 s. Each run
has a fresh seed and must pass `gridsum-lab check`. It takes about seven minutes on 32 cores, and wants 12 GB of free disk.
`--meters 20000` is a quick try, and `--help` lists the rest: hostile meters, faults, repeats, another binary.

The figures below are from a 32-core AMD EPYC virtual machine with 125 GB of memory, at commit `2f48d36` (the run of two million
meters is from `dd804d1`). The machine has no AVX-512 IFMA, so they are for the **AVX2 engine**.
On a Xeon, its cryptography costs 1.9 units a reading against 0.7 with IFMA
([the journal](verifier.md)). The unit was 47 to 53 µs. [benchmark.csv](../docs/benchmark.csv) has each run with its seed, and
`experiments/plot_benchmark.py` draws it.

![CPU and time to the fifth ack against the baseline, and CPU at three sizes](../docs/images/benchmark.svg)

#### By size

One run each. CPU is the whole process's, for one reading at one aggregator, and memory is the largest aggregator's peak.

| meters | CPU, µs | CPU, units | cutoff to last total | send to fifth ack, p99 | memory | send lag |
|---:|---:|---:|---:|---:|---:|---:|
| 50,000 | 204 | 4.14 | 0.30 s | 0.15 s | 234 MB | 5 ms |
| 200,000 | 138 | 2.80 | 0.36 s | 0.23 s | 379 MB | 6 ms |
| 1,000,000 | 107 | 2.29 | 0.38 s | 15.4 s | 1,063 MB | 92 ms |

The cost of a reading falls with size, probably as a busier node works in larger batches. Acks are slow at a million because all seven
nodes and the meters share the 32 cores, and the nodes alone need 23 s of them for a burst of 10 s. Send lag is how far the
meters fell behind their timetable; a large one would mean that the burst was gentler than stated.

On the same machine, **Prio3Sum** from the `prio` crate took 28 µs (0.56 units) a reading at each of seven aggregators, and the same
at each of two. That is the algorithm alone, with no signature, encryption, network or disk, and it needs every aggregator
to be up and honest for the total to be right. [The journal](proofs-on-shares.md) weighs the two designs.

#### Against the baseline

The tag `baseline` is the first version that worked from end to end. The two were timed alternately, three times each, with
200,000 meters, a cutoff of 20 s and new data each time. Each cell is the median, then the worst run.

| | no faults: `baseline` | `2f48d36` | 1% hostile, two nodes killed mid-burst: `baseline` | `2f48d36` |
|---|---:|---:|---:|---:|
| CPU, µs | 277 / 291 | 134 / 142 | 512 / 533 | 191 / 207 |
| CPU, units | 5.55 / 5.66 | 2.67 / 2.82 | 10.01 / 10.58 | 3.79 / 4.04 |
| send to fifth ack, p99, s | 5.28 / 6.13 | 0.24 / 0.24 | 15.3 / 15.9 | 1.11 / 1.58 |
| cutoff to last total, s | 0.40 / 0.40 | 0.34 / 0.34 | 0.97 / 1.18 | 0.92 / 0.94 |
| memory, MB | 648 / 654 | 379 / 383 | 627 / 635 | 535 / 546 |

CPU is the mean of the nodes that stayed up. To repeat a run, with `--gridsum` naming a release build of either commit:

    scripts/benchmark --meters 200000 --cutoff-s 20 --hostile 0.01 --fault 'kind="kill", nodes=[4,6], at_s=5'

#### Two million meters

    scripts/benchmark --meters 2000000 --hostile 0.01 --all-behaviours

This passed `gridsum-lab check` in one run of 7.5 minutes, six of them spent making keys and proofs. The machine needed 23 GB of
memory and 17 GB of disk; an aggregator, 2.3 GB, 2.5 GB and 3.18 units a reading. The nodes had 70 s of work for all 32 cores,
so the totals came 13 s after the cutoff, acks took 62 s (p99), and the meters fell up to 1 s behind. It shows that the results
stay right in an overload, not how fast a committee is on machines of its own.
