# Results before the cutoff was exact

These runs were on [the promises page](../docs/promises.md) until that was cut down to the system as it is. "The final code" below is d47ba84.
At that time a reading was on time if it had been *sent* by the cutoff, nodes went on admitting while their links were full, and meters had no datagrams.
[The cutoff](the-cutoff.md), [datagrams](datagrams.md) and [one scheduler](one-scheduler.md) say what changed. Do not read these as today's figures.

## The campaign

At commit d47ba84, the final code, each run was played once, by someone who wrote none of it. **All 87 passed.** Every total was exact, and
all 12.5 million saved readings were on their lists. `scripts/full-links` then passed at 200, 70 and 45 Mbit/s, with totals 11, 34 and 53 s after the cutoff.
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
- **Below 30 Mbit/s,** which `scripts/full-links` does not play, [promises break](full-links.md#an-eighth-the-slowest-node). In the developer's own runs of an earlier commit, all six at 35 and 30 passed. At 25, one of four missed the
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
dropped every write that was not synced. Each time is from one run of one interval, [driven as the lab describes](../docs/lab.md#on-many-machines)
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
