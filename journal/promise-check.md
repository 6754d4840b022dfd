# The check of the promises, after the first fixes

**A record** of runs on 6b793e02, before the release of 0.3.0. [The promises](../docs/promises.md#latest-results) has the latest results.

[The check](../tests/promises/README.md) played its 56 cases with seed 0 on the release programs, ten at a time on 8 cores of a busy machine. None was spoilt.
**No saved reading was lost, no total was wrong, and no two differed.** Four cases broke three of the 34 rules, each by being late. On 98886d6b, 15 of 44 cases broke seven of 31.

## What broke

| case | rule | what happened | bug |
|---|---|---|---|
| `wiped-and-two-dead` | B8 | Intervals 13 and 14 had their totals 82 and 76 s after the cutoff, when the dead operators returned. | [stuck-interval-delays-totals](bug-stuck-interval-delays-totals.md) |
| `reboot-and-two-dead` | B15 | One operator rebooted beside two dead ones, and sat out. Five were well, and the totals came 141 s after the cutoff, when the two returned. | It is the cost of [forgetful-node](bug-forgetful-node.md), and is now [reboot-waits](bug-reboot-waits.md). |
| `liars-grind`, `liars-haul` | M3 | Four meters had their answer 70 to 72 s after the totals, of 60 allowed. | [slow-rejection](bug-slow-rejection.md), since fixed |

The three slow answers that were traced were each to a meter's second report, which no operator had admitted. No relay brought a receipt, so the meter had to collect three operators' own `late`, one relay at a time.
A liar says "not decided", and so gets a turn of a quarter of the time waited, up to 30 s (`turn_ms` in `exchange/relayed.rs`). Two liars therefore cost up to 60 s where M3 allows them 30. That rule is the real meter's, and is older than the fixes.

X11, which no run judges, is not kept either: the decision within 10 s of an operator's catching up was given up for [far-operator](bug-far-operator.md).

`snapshot-liars` broke no rule, but its first interval never had totals. Two liars and a restored node that sits out are three faults, so its saved readings wait for a person, and B1 could not be judged there.

## Promise by promise

| promise | verdict | cases | checks | broken | in | what it says |
|---|---|--:|--:|--:|---|---|
| B1 | kept | 56 | 776,851 | 0 |  | A reading with five acks is on its interval's list |
| B2 | kept | 56 | 810,667 | 0 |  | A meter counts once in an interval, however it retries |
| B3 | kept | 56 | 3,849 | 0 |  | Every total and list that an honest operator serves has five good signatures |
| B4 | kept | 56 | 813,302 | 0 |  | A total is the exact sum of the readings on its list |
| B5 | kept | 56 | 3,573 | 0 |  | No two signed totals for an interval differ |
| B7 | kept | 56 | 2,911 | 0 |  | A total is refused exactly if it has under 50 meters or a quarter, and none can be had by subtracting |
| B8 | **BROKEN** | 38 | 185 | 2 | wiped-and-two-dead | With at most two faulty, totals come within 120 s of the close, and 60 s of the cutoff |
| B9 | kept | 46 | 558,325 | 0 |  | With at most two faulty, a living meter's reading that left 3 s before the cutoff counts |
| B10 | kept | 56 | 452,077 | 0 |  | A reading that reached three honest operators' machines by the cutoff counts |
| B11 | kept | 24 | 342,312 | 0 |  | With no liar and at most two faulty, a reading that reached one faultless machine by the cutoff counts |
| B12 | kept | 55 | 16,440 | 0 |  | A reading that arrives after the cutoff is not counted, and is rejected as late |
| B13 | kept | 55 | 40,592 | 0 |  | A rejected reading is never counted, and no honest operator rejects one that is |
| B14 | kept | 53 | 768,231 | 0 |  | Every living meter gets a final answer, and its reason is true |
| B15 | **BROKEN** | 53 | 258 | 1 | reboot-and-two-dead | Partitions, kills and pauses cost only time: totals come, with nobody's help, once five are well |
| B16 | kept | 56 | 3,984 | 0 |  | A node that is back, on any disk, catches up: it serves every total and list, and acks again |
| B17 | kept | 52 | 12,734 | 0 |  | No reading beyond its class, badly shared or forged is saved or counted |
| M1 | kept | 56 | 817,518 | 0 |  | A meter says `saved` only with five acks, and names a rejection only with three |
| M2 | kept | 23 | 239,910 | 0 |  | Two dead or lying relays cost a meter half of its time at most |
| M3 | **BROKEN** | 54 | 773,483 | 4 | liars-grind, liars-haul | Once the totals are out and five are well, a living meter has its answer within 60 s |
| M4 | kept | 56 | 3,310,761 | 0 |  | A server sends a meter no more bytes than it got from it |
| R1 | kept | 56 | 33,057 | 0 |  | Honest operators' tables, and `gridsum totals`, show the signed totals |
| R2 | kept | 56 | 983 | 0 |  | `gridsum totals` never gives overdue totals as the latest |
| R3 | kept | 53 | 232 | 0 |  | Anyone can fetch and audit a published interval, with its receipts |
| R4 | kept | 52 | 25,608 | 0 |  | Evidence names no honest operator whose disk is intact, and no meter that signed once |
| R5 | kept | 56 | 31,746 | 0 |  | A mirror whose node is down denies nothing, and no mirror denies what it has served |
| R6 | kept | 56 | 1,047 | 0 |  | No stub holds a report's nonce, and no log holds a reading |
| E1 | kept | 56 | 276 | 0 |  | Each interval's totals follow the roster and the committee that hold in it |
| E2 | kept | 3 | 65 | 0 |  | Rows and committees that five operators back are adopted while nodes fail, and old secrets are erased |
| N1 | kept | 56 | 1,118 | 0 |  | No honest process exits by itself, but for a node that must restart after a full disk |
| N2 | kept | 56 | 757 | 0 |  | On SIGTERM a process gives requests 3 s, and exits with 0 |
| N3 | kept | 56 | 1,116 | 0 |  | No fault or lie takes an honest process past 1 GB |
| DB9 | kept | 1 | 8 | 0 |  | An office that is killed has every statement that it has signed for, and none twice |
| X18 | kept | 1 | 60 | 0 |  | A statement is within half a kWh of what the registers moved |
| X23 | kept | 1 | 60 | 0 |  | Each statement with a receipt is in the office's record, even after a restore |

The judge caught all 45 doctored copies of `small`. In `reboot-and-two-dead` the two were at first dead only until 95 s, which no rule could tell from a slow recovery. They now stay dead until 160 s. The case was played again alone, and B15's row has that result.

## Other seeds

Seed 53 played 23 of the cases, and all kept every promise: the storms, `crashes`, `snapshot-*`, `reboot-two`, `reboot-all`, `real`, `real-changes`, `kill-two`, `kill-all`, `wipe-two`, `old-disks`, `partitions`,
`ack-drop-kill`, `liars`, `liar-and-old-disk`, `paused-early`, `slow-restart`, `gateways` and `two-workers`. The four that broke were not among them.
With seed 41, `kill-all` and `storm-relayed` each left out a reading on 98886d6b. Both now keep every promise.

## The new cases

| cases | play | without the fixes |
|---|---|---|
| `reboot-*` | Reboots, which lose the record's copy in memory. | Not played. |
| `snapshot-before`, `snapshot-within` | One honest machine boots from a snapshot, keys and all. Two liars resume theirs, and a partition turns the three to the operators that saw no total. | Two signed totals, on 98886d6b. |
| `snapshot-liars` | Such a boot beside the lab's `equivocate` and a partition. | Kept, on 98886d6b. |
| `liars-drip`, `-bait`, `-grind`, `-graft`, `-haul` | Those strategies, on the production timetable. With 10,000 meters, `graft` and `haul` have little to make anyone fetch. | Not played. |
| `bills` | Sixty real meters state a week. The office is killed six times as statements come, and then restored from a backup that has none. Rules DB9, X18 and X23 judge it. | All 60 statements were lost, on a build without [that fix](bug-restore-loses-statements.md). |

## Changes that came with the fixes

Each was reviewed by someone who did not make it. The judge, its limits and its reading of the wire were not changed.

| change | as strict? |
|---|---|
| `late-newcomer` starts its newcomer before the adoption, stops it, and brings it back late. | Yes. The old order can no longer happen, and the case now fails if it does, as it did on 98886d6b. The return, the three who then fall silent, and the five intervals that follow are as before, with no time allowed for recovery. |
| Nodes get a `RUNTIME_DIRECTORY`, which outlasts every older kind of fault. | Yes for `kill` and `stop`, since the unit keeps it too. `wipe` and `rollback` now stand for a disk that is changed with no reboot, which is the easier half. The snapshots and reboots cover most of the rest, but no case boots on an empty disk. |
| A real meter's daemon gets one more sample, 1 Wh lower, before its first. | Yes, for the rules. It keeps the check from meeting a cost of [coarse-registers](bug-coarse-registers.md): one such meter in a hundred misses its first reading. |
| X11 in the list said "three views" for "10 s". | **No.** Its words are back, and it is marked as not kept. |
| The layout of two lists, the order of imports, paths, and the list's sentence on the brief. | Yes. No case or promise changed. |

## Again, after the attacks on the fixes

On 7c8e5395, with seed 7, 55 of 57 cases kept every promise, and none was spoilt. The two that broke are the open [stuck-interval-delays-totals](bug-stuck-interval-delays-totals.md) (B8) and [reboot-waits](bug-reboot-waits.md) (B15).
`liars-grind` and `liars-haul` were also played again with seed 0, and kept M3: their last answers came 46 and 50 s after the totals. One fix to the participation record came after these runs.
