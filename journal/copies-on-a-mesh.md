# On a mesh, who gets the last room

**Current.** It changes [the use of spare room](second-copies.md) and [the plan's rule for notes](room-on-a-mesh.md).

**Problem.** Five open bugs lost readings on shared links, and three made receipts late. A review of [custody](custody.md) had advised keeping the turns, and feeding them its note.

All figures are the model's, with the meter's real code: mean readings lost, on two to eight seeds unless more are named. The tests' own seeds chose nothing, except where that is said. [The patch](../experiments/mesh-variants.patch) has each variant, and prints a link's load by kind and time.

## Custody gains nothing where meters take notes

These are 2,000 meters on 150 kbit/s. Operators 1 and 2 are faulty, and the other five are split as shown.

| | luring liars, 3 and 2 | dead, 2, 2 and 1 | dead, all apart | swallowing liars, 2, 2 and 1 |
|---|--:|--:|--:|--:|
| before | 40 | 53 | 71 | 210 |
| with custody | 27 | 76 | 89 | 321 |

One note replaces a notice and a list of holders, which saves some 80 bytes on a side of three. But each envelope is 7 bytes longer, and a relay sends no note under three tags, so a meter no longer learns of a second holder. A note would also cease to mean *saved*. So shared links do not ask for it.

## What was kept

| rule | case | before | with it |
|---|---|--:|--:|
| 1. On a thin link every probe leaves out the id, and not only in a partition. | a burst beside luring liars, slow notes | 3.5 | 0 on 60 seeds |
| | dead, all apart | 71 | 43 |
| 2. A meter that has heard of no holder sends copies after two silences, in the last 50 s. | the same | 43 | 16 to 34 |
| | luring liars, 3 and 2 | 24 | 5 to 15 |
| 3. Turns spare every tight link, whether or not its meters take notes. | 400 meters with a cutoff of 292 s, a burst, feigning liars, all apart | 35 | 5 |
| 4. Where the link has room for a split, a meter that has spent its share tries again after half of the time left. | the same | 3.6 | 0 |
| 5. There, a meter without a holder sends a copy every 3.5 s in the last 25 s, and last chances leave a second sooner. With 1,314 bytes a meter, its last resort begins 6 s or more before the cutoff. | a round trip of 3 s and 5% loss, eight splits of 692 meters | 0.8 | 0 on 48 seeds |
| 6. A thin link takes notes only if the quiet time has room for the receipts, or the time to the cutoff has none. | [a cutoff near the next close](bugs/bug-next-report-drops-receipt.md) | receipts hours late | in time |

Rule 1 has a price. A short probe asks about any report of the meter, so while two devices share a number, one's report can pass for the other's. That was already so in partitions and on wide links.

On links that are too full for any rule, from 60 to 110 kbit/s, rule 2 loses no more than probes do, and up to a seventh less.
Rule 2 in the first half of the time lost 19 of a burst behind a deep queue, where silence is only the queue.
The second part of rule 5 was added after `nor_does_any_split_with_room_for_three_copies` had lost one reading on one of its seeds. That case lost one in 24 seeds before this work, one in 96 with the other rules, and none in 96 with it, which is too few to tell them apart.

The load showed why stragglers are lost. In the last 10 s, meters that have a doubtful holder offer two to five times what the link carries, and a meter that has none meets that flood with its own last copies.

## What failed

Two partitions still lose about 1% on 150 kbit/s. Each rule that cured one lost readings beside two liars with **no** partition, which the promises do cover.

| rule | luring, 3 and 2 | dead, all apart | its harm with no partition |
|---|--:|--:|---|
| rules 1 and 2 | 15 | 34 | |
| in the last 40 s, a meter whose holder is cut off sends a copy only through a short queue | 3 | 34 | 213 lost if a round trip takes 3 s, and 24 of a burst |
| once two are cut off and a third is silent, it waits for the last 4 s | 13 | 0 | 1 lost where 5% of datagrams are |
| the best that a search over 17 constants found: no loss on its two seeds | 3 | 2 | 1 of a burst; and 8 beside feigning liars in a split |
| **a wrong guess:** shorter turns for late meters, so that retries do not pile up | 58 | 98 | |

Other wrong guesses, on the planned link:

- To lift the limit on a meter's share lost 19 beside luring liars, and never to count a doubtful report as held lost up to 150. That link is 90% full in a split.
- To spread a burst's second tries over less time lost 26 and not 4. Copies that are dropped use up a meter's share, which led to rule 4.
- To begin the last resort with an operator that had asked for a copy lost ten times as many, since luring liars ask.

## The plan stays at 434 kbit/s

The aim for 2,000 meters through relays was 260. These are the readings lost of 24,000: four faults, two splits, bursts and even sends, and round trips up to 3 s. The second row is an earlier form of rules 1 to 5.

| kbit/s | 390 | 350 | 300 | 260 |
|---|--:|--:|--:|--:|
| before | 100 | 204 | 463 | 392 |
| with the rules | 0.5 | 5 | 56 | 110 |

So the planned link now has some margin, where a tenth less lost readings. But 260 leave a meter 1,787 bytes, and three copies with two probes and their answers take 1,700 before any is dropped or lured.

## Tests

Three tests of `notes.rs` had a relay answer every request with a note, which is longer than a short probe. That relay may now answer at any length, as a liar can. They assert the same, and an internal review accepted the change.
