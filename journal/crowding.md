# Crowding

**Current.**

**Problem.** [A full network lost readings](bugs/bug-late-forwards-fill-network.md) that it could have carried: 2% of 7.5 million and 12% of ten, and a few of five million on a link that met the sizing table. Of 47,222 that were traced, all but four had reached no honest operator.

A meter stops only on tags, and tags wait behind the forwards. Once those lag, probes fill the link and bring no holder. The copies are put off to the last resort, which offered ten times what the link took. No timer can mend that and keep the promise that late forwards draw no second copy, so that promise gave way.

## The rig

`scripts/load rig` runs the real programs, each operator in a network namespace behind a link with a queue of 150 ms. 30,000 meters stand for the fleet, or 20,000 in a carrier's return, and the links are slowed by that ratio. Meters send over 30 s, with a cutoff of 60 s, beside two liars that play `censor`.

The *poor* link carries 750 Mbit/s and 100,000 datagrams a second, as the separate machines' did. The *strict* one carries 2 Gbit/s, or 125,000 datagrams, or a mixture.
**The rig is harsher than those machines,** which lost 4.7% of ten million. Its small groups and lanes cost more bytes for a reading, and a window's floor of 64 KB is a quarter of a second of its link. Nothing here was run at full size. Up to eight runs shared six cores with builds.

By calculation the poor link carries three answered copies from 13 million meters, or from 9.5 million if three must reach honest operators.

## The first design, and its review

[In the first design](../experiments/crowding-three-holders.patch) a relay was crowded whenever its forwards lagged by a second while a quorum confirmed some. A meter that heard so sent copies until three held the report. It lost none of 7.5 million and 0.08% of ten. An internal review found nine flaws, of which these were played:

| flaw | showed as | repair |
|---|---|---|
| Liars forward to the slowest honest operator only, and show three tags. | 4.1% lost with one uplink halved, where d9c22dcf lost none | Go on to five. |
| That meter asks no honest operator. | 0 of 1,000 by half of the time | Ask three. |
| One liar's word ends the last resort. | up to 15 of 10,000 lost on a lossy path | It takes three. |
| Two dead operators make a far one needed, and its round trip counts as lag. | receipts' p99 of 79 s for 9 | Count peers that are behind. |

[Its earlier forms](../experiments/crowding-first-form.patch) showed that the word must be explicit: a meter that acted on a bare lag failed 18 tests. At ten million, envelopes in place of plain copies lost 2.3%, and seeking five holders whatever the silences 3.2%.

## What the repairs still lacked

Built as reviewed, ten million lost 1.2% and missed the deadline, and the far operator's p99 was 18 s. Each figure is one run of seed 11, and [a patch](../experiments/crowding-variants.patch) has the meter's variants.

| change, at ten million | lost, of 30,000 | totals, s after the cutoff | |
|---|--:|--:|---|
| as reviewed | 348 | 63 | |
| Late probes get the word, and certified reports are not forwarded. | 519 | 52 | the base of the next rows |
| No repeats in the last resort after eight tries, with two holders; with one | 373; 325 | 64; 61 | |
| No last resort after eight tries and one word* | 789 | 69 | |
| Early copies come sooner; later* | 899; 751 | 68; 60 | |
| Three holders are enough* | 830 | 68 | |
| **A relay gives up groups of 3 s, and stays crowded.*** | **7** | **38** | kept |
| The same at 1.5 s; at 8 s* | 11; 54 | 36; 46 | |
| At 3 s, and certified reports are forwarded (seed 12)* | 22 | 37 | kept |
| The same, and late probes are answered as before* | 0 | 63 | |

\* These also had a flawed allowance for far peers, which is below. So they compare with each other, and not with the first rows.

**We guessed that the meters were at fault, and they were not.** The last resort's flood was plain to see, but no change of the meter's pace or goal moved the loss. The nodes' word came and went: a relay that had drained its queue said that it had room, while copies and fetches still filled the link. Meters then lacked three words, and kept their last resort.
The late forwards also brought reports that peers had by then from meters or by fetching. Giving them up mends both, but the runs do not say how much is due to each.

After the cutoff, a probe about a certified report drew a poll, and that a forward and six signatures, on links that the totals still needed. The last row suggests that this costs 25 s, but a later run with the cure took 63 s too, on a machine with a load of 280.

**The far operator** said the word because its streams stalled for a round trip or two, with its link 15% full. Allowing three of the window's round trips brought the p99 to 11 s. But on a full link that round trip includes a queue, so ten million's word came and went still more, and a sharp burst drew it only after 32 s. It is now three of the least round trip, and 3 s at most.

## Measured

These are of the final rules, on seeds 21 and up, and each record went to `gridsum-lab check`. The first column is of the study that found the cause.

| row of the rig | d9c22dcf lost | must | lost | totals, s after the cutoff |
|---|--:|--:|--:|--:|
| `sharp`: five million on the strict link, of 29,850 | 2 to 14 | none | 0, 0, 0 | 1, 2, 2 |
| `carrier`: five million there, of 20,000 | 1.7 to 2.4% | none | 0, 0 | 1, 1 |
| `poor`: 7.5 million, of 30,000 | 1.5 to 2.9% | none | 0, 0, 0 | 20, 12, 15 |
| `poor-carrier`, of 20,000 | 9 to 10% | none | 0, **2,** 0 | 46, 56, 42 |
| `ten`: ten million, of 30,000 | 12 to 13% | 150 | 21, 14, 17 | 40, **62,** 38 |
| `funnel`: five million, one uplink halved | none | none | 0, 0, 0 | 1, 1, 1 |
| `far`: receipts' p99 | 9.8 s | 14 s | 9.0 and 8.7 s | 8, 8 |

**Ten million can miss the deadline.** One run of these three did, and one of four with the rules of 61025b59, which lost 3, 2, 1 and 0. Both ran beside builds. Only a sixth of the reports are certified by the cutoff, and the links are then full of lanes and fetches, of which a third come twice. The other runs need 38 to 42 s for that, so there is little slack.

**The carrier at 7.5 million misses** in one run of three. Its two readings were sent, and reached no honest operator, whose links dropped a third. We suspect that they [got the time late](bugs/bug-time-comes-too-late-on-lossy-path.md), and did not trace them.

**The checker fails two of the three sharp runs,** for two and four dying meters. The strict link dropped what they sent, and no honest operator got any. Such a burst brings each operator 160,000 first copies a second. With 200,000 and 2 Gbit/s at once, three runs passed, so [the sizing table](../docs/scaling.md#sizing) now asks for that. A fourth, with 4 Gbit/s, lost a dying meter when the machine stood still for seconds.

These were played once each, with the rules of 61025b59 or just before, and the poor link:

| case | lost | totals, s |
|---|--:|--:|
| 7.5 million, and disks that take 300 ms to sync | 0 | 58 |
| 7.5 million, no liar, and a holder paused from 20 to 75 s | 0 | 3 |
| five million, `funnel`, and its chosen holder cut off from 20 to 80 s | 0 | 35 |
| 7.5 million on paths that lose 5% | 0 | 30 |
| 7.5 million, two dead, and 0.5% dying | 0, and no dying meter that had a holder | 1 |
| 7.5 million; ten million, beside `deny` | 0; **1.2%** | 44; 54 |
| meters of d9c22dcf: five million; 7.5 | 0; **2.2%** | 1; **64** |
| new meters on nodes of d9c22dcf: 7.5 million | **2.2%** | **65** |

With the final rules, 10,000 meters for 7.5 million beside two dead operators, on paths that lose 2%, **lost two.** Thin links were played only by the meter's models and the carrier's backhauls.

**Busy cores.** 500,000 meters in a sharp burst beside two liars, with nodes and fleet on two cores, took 11.4 datagrams a reading. Every living meter's was saved, and the totals came 54 s after the cutoff. That is one run. d9c22dcf took 22, and 161 s, but on cores that other runs shared. Its earlier runs took 25, and had no totals after 240 s. So saying the word in a backlog of checks, which is `BUSY` in the patch, was not played.

## The price

- A crowded committee gets up to five copies of a report, and liars that say the word draw some too.
- Those liars can cost a meter half of its time, and not 7 s.
- In crowding most receipts come after the cutoff, and [some over a minute after the totals](bugs/bug-crowded-meter-answers-late.md).
- A silent liar can leave two honest holders, and a lost datagram one. Two liars and one crowded honest operator can end the last resort of a meter that has no honest holder yet.
- The M0's firmware is about 3 KB larger, with that day's other changes.

[Meters that do not hear the word](bugs/bug-lag-without-the-word.md) are not cured. A sharp burst beside two dead operators draws it late, since all four live peers must be behind: an independent test of 61025b59 saw totals after 1, 16 and 58 s there. With the final rules they came after 1, 6 and 12 s, and none was lost.
`tests/mutants.toml` has two mutants of crowding, which compile and were not run.

## Reference

**A relay** (`aggregator/src/relay/crowding.rs`):

1. A peer is *behind* for 8 s after it confirms a forward while its oldest group has waited 1 s beyond three of its least round trips. That allowance is 3 s at most, unless one round trip is longer.
2. A round is *crowded* while `2f` peers are behind and one of its reports has waited 1 s for a quorum, and then for 3 s and three times as long as it has been. If it is at its cutoff, it stays so until it has its list.
3. A relay that has been crowded for 2 s gives up each group that has waited 3 s for a quorum.
4. A crowded worker says *the word* in its tags and notices. It answers copies and polls at once, and relays no question, unless the report is certified or its meter wants a note. After the cutoff a probe gets the word even then.
5. No true backlog or wait is stated as the word.

**A meter** that shares no link and began over 12 s before the cutoff (`meter/src/exchange/crowding.rs`):

1. One word makes it send plain copies at random times, in place of probes. It takes `f + 1` words if a quorum hold the report, if its last resort has begun, after the cutoff, if the first came in the last 12 s, or on a mesh's timetable.
2. The last resort and its repeats stay until `f + 1` operators have said the word.
3. It goes on until `f + 1` hold the report, and `2f + 1` hold it or have been sent it. With `f + 1` holders it stops sooner only if an operator that was sent it is silent.
4. Whatever tags say, it asks `f + 1` operators by half of its time. Without `f + 1` words, it goes on until so many have answered.
5. An operator that says something else is made a relay, once. `f + 1` of them end these rules, and after the cutoff one does in its turn.
6. Its first probe leaves within 18 s of the cutoff, and the others 12 to 18 s apart. Up to `2f + 1` silences in a row cost 4 s each.
7. A report that has drawn the word is no sign that the meter's own link is full.
