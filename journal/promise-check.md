# The check of the promises, after the first fixes

**A record** of runs from 6b793e02 on. The newest are last. [The promises](../docs/promises.md#latest-results) has the latest results.

[The check](../tests/promises/README.md) played its 56 cases with seed 0 on the release programs, ten at a time on 8 cores of a busy machine. None was spoilt.
**No saved reading was lost, no total was wrong, and no two differed.** Four cases broke three of the 34 rules, each by being late. On 98886d6b, 15 of 44 cases broke seven of 31.

## What broke

| case | rule | what happened | bug |
|---|---|---|---|
| `wiped-and-two-dead` | B8 | Intervals 13 and 14 had their totals 82 and 76 s after the cutoff, when the dead operators returned. | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |
| `reboot-and-two-dead` | B15 | One operator rebooted beside two dead ones, and sat out. Five were well, and the totals came 141 s after the cutoff, when the two returned. | It is the cost of [forgetful-node](bugs/bug-forgetful-node.md), and is now [reboot-waits](bugs/bug-reboot-waits.md). |
| `liars-grind`, `liars-haul` | M3 | Four meters had their answer 70 to 72 s after the totals, of 60 allowed. | [slow-rejection](bugs/bug-slow-rejection.md), since fixed |

The three slow answers that were traced were each to a meter's second report, which no operator had admitted. No relay brought a receipt, so the meter had to collect three operators' own `late`, one relay at a time.
A liar says "not decided", and so gets a turn of a quarter of the time waited, up to 30 s (`turn_ms` in `exchange/relayed.rs`). Two liars therefore cost up to 60 s where M3 allows them 30. That rule is the real meter's, and is older than the fixes.

X11, which no run judges, is not kept either: the decision within 10 s of an operator's catching up was given up for [far-operator](bugs/bug-far-operator.md).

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
| `bills` | Sixty real meters state a week. The office is killed six times as statements come, and then restored from a backup that has none. Rules DB9, X18 and X23 judge it. | All 60 statements were lost, on a build without [that fix](bugs/bug-restore-loses-statements.md). |

## Changes that came with the fixes

Each was reviewed by someone who did not make it. The judge, its limits and its reading of the wire were not changed.

| change | as strict? |
|---|---|
| `late-newcomer` starts its newcomer before the adoption, stops it, and brings it back late. | Yes. The old order can no longer happen, and the case now fails if it does, as it did on 98886d6b. The return, the three who then fall silent, and the five intervals that follow are as before, with no time allowed for recovery. |
| Nodes get a `RUNTIME_DIRECTORY`, which outlasts every older kind of fault. | Yes for `kill` and `stop`, since the unit keeps it too. `wipe` and `rollback` now stand for a disk that is changed with no reboot, which is the easier half. The snapshots and reboots cover most of the rest, but no case boots on an empty disk. |
| A real meter's daemon gets one more sample, 1 Wh lower, before its first. | Yes, for the rules. It keeps the check from meeting a cost of [coarse-registers](bugs/bug-coarse-registers.md): one such meter in a hundred misses its first reading. |
| X11 in the list said "three views" for "10 s". | **No.** Its words are back, and it is marked as not kept. |
| The layout of two lists, the order of imports, paths, and the list's sentence on the brief. | Yes. No case or promise changed. |

## Again, after the attacks on the fixes

On 7c8e5395, with seed 7, 55 of 57 cases kept every promise, and none was spoilt. The two that broke are the open [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) (B8) and [reboot-waits](bugs/bug-reboot-waits.md) (B15).
`liars-grind` and `liars-haul` were also played again with seed 0, and kept M3: their last answers came 46 and 50 s after the totals. One fix to the participation record came after these runs.

## After further fixes

These runs are of the release programs of 4afbcc97, about 15 cases at a time on 10 cores of a busy machine. There are 20 new cases, so 77 in all.
No rule or limit of the judge was changed. **With at most two operators that lie or forget, no saved reading was lost and no total was wrong. With more, two cases now show two signed totals.**

| seed | played | kept every rule |
|---|---|---|
| 0 | the 57 older cases | 50. The judge caught all 45 doctored copies of `small`. |
| 0 | the 20 new cases | 15 |
| 211 | 55 of the older cases, and no new one | 44 |

| case | seed | rule | what happened | cause |
|---|---|---|---|---|
| `restored-three` | 0 | B1, B5, and so B3 and R1 | Three honest machines were restored beside two liars. The interval got two totals, and three saved readings are missing from one. | [booted-together](bugs/bug-booted-together.md) |
| `resumed-with-memory` | 0 | B5, and so B3 and R1 | One honest machine resumed with its memory beside two liars. The interval got two totals. | [memory-snapshot](bugs/bug-memory-snapshot.md) |
| `flood-slow-start` | 0 | B10 | All seven took 15 s to start, under 8,000 forgeries a second each. Of 192 readings that reached three machines on time, 95 were left out. | [long-pause-overflows-socket](bugs/bug-long-pause-overflows-socket.md), though here the process runs, and could read its socket. |
| `two-workers` | 0 | B11 | A dying meter's one datagram reached a faultless operator 12.6 s before the cutoff. That operator later signed `late` for it. | New. Cores were short, and verifying went on until 8.5 s after the cutoff. The others sealed before that operator's lane had ended, since they wait only 0.75 s for it. |
| `move-and-two-dead` | 0 | B8, B15 | Beside two dead operators, a third rebooted between intervals with its disks and a new host name. It sat out all five later intervals, until the dead returned. | New. It is the cost of [ran-elsewhere](bugs/bug-ran-elsewhere.md)'s fix. |
| `blackout-one-away` | 0 | B15 | Six of seven were back in 2 s. The open interval had totals only when the seventh returned, 151 s after the cutoff. | [reboot-waits](bugs/bug-reboot-waits.md) |
| `reboot-and-two-dead` | 0, 211 | B15 | As before. | [reboot-waits](bugs/bug-reboot-waits.md) |
| `wiped-and-two-dead` | 0, 211 | B8 | As before. | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |
| `slow-restart`, `farther-operator`, `storm-direct` | 0 | N2 | Five nodes took 12 s or more to exit, all within the minute in which another town was being made on the same cores. | Not proved. Most likely the exit waits for threads of a low priority. |
| `paused-early` | 0 | N1 | Two nodes logged `stopping`, and exited with 0. | A signal from outside the check. At about the same time a process that held a namespace of `slow-restart-uploads` died, which spoilt that case. Played again, it kept every rule. |
| `two-workers`, `wrong-clocks`, `full-disks`, `pause-two` | 211 | B11 | 39 readings that reached one faultless machine were left out. Those that were looked at were sent 15 s or more before the cutoff. | Not traced. It looks like seed 0's loss in `two-workers`. |
| `kill-two`, `pause-two`, `cut-off-two`, `full-disks`, `slow-disks`, `liars` | 211 | B8 | One interval of each had its totals 61 to 98 s after the cutoff. `cut-off-two` also broke M2, and `two-workers` N2. | Not traced. Most likely overload: all of these were among the last 14 cases, most with 10,000 meters, which ran at once. None was marked as spoilt. |

With seed 211, doctor.py found no dying meter of the kind that it needs, which spoilt `small`. Its record, judged without that, keeps every rule. `old-disks`: stopped for lack of time. `wipe-two`: stopped for lack of time.

**One loss breaks the words of B15, and no rule sees it.** In `real-fresh-meters` all seven are paused from 5 s before a close until 2 s after its cutoff. Of 240 real meters, 200 sent no report in time, and were told `late`.
They were every `submit` that goes by its clock, and every daemon that was restarted just before the close. The 40 daemons that ran on were counted. All had a receipt from the interval before, in the same boot.
Since [banked-reports](bugs/bug-banked-reports.md), a new process signs nothing until it has heard the operators' time. B10 does not apply, since no report reached a machine.

A first attempt at seed 0 was stopped after three minutes, since other work starved its cores. Two cases had a verdict by then: `copies-direct` kept every rule, and `flood-slow-start` broke B10 and N2.

| new cases | play | with seed 0 |
|---|---|---|
| `blank-two`, `rebuild-two`, `rebuild-liars` | A boot on an empty disk, with the record or with the keys alone. The last is beside two liars and a partition. | Kept. |
| `move-*` | A boot with both disks and another host name. | `move-two` kept. |
| `restored-*`, `resumed-with-memory` | Two or three machines that are restored together, or one with its memory, beside two liars and a partition. | Both `restored-two-*` kept. |
| `blackout-one-away` | All seven reboot, and one stays away. | Broke. |
| `first-start-*` | The committee first starts 3 s after an opening, without one or two operators. | Kept. |
| `real-wrong-clocks` | Real meters whose clocks are 4 s, one or two intervals, or a day off. | Kept. All within 4 s were counted, and none of the others. |
| `real-fresh-meters` | Real meters that start a second before a close, or just after it, beside two paused operators or a dead gateway. Their readings count as sent a second after they are handed over. | Kept, but for the loss above. |
| `flood-*` | Forged reports at nodes that start with no pads, on empty disks, or slowly. | The first two kept. |
| `copies-*`, `real-copies` | A stranger's copy overtakes each datagram, and 1,200 those of one meter in 32. | Kept. |

The new cases were not played on the programs from before the fixes, so those that kept every rule are not yet shown to catch the old bugs.

## After the fixes of what those runs found

All 77 cases were played with seed 211 on 35c2e542, 20 at a time on 26 cores. **69 kept every rule.** They include each case that had been late or had lost a lone reading on the overloaded machine,
and `flood-slow-start` and `real-fresh-meters`, whose bugs had been [fixed](bugs/bug-flood-fills-starting-socket.md) [since](bugs/bug-floor-lost-at-restart.md).

| case | rule | cause |
|---|---|---|
| `restored-two-before` | B1, B5, and so B3 and R1 | New, and now [fixed](bugs/bug-begun-worker-passes-for-new.md). |
| `restored-three` | the same | [booted-together](bugs/bug-booted-together.md) |
| `resumed-with-memory` | the same | [memory-snapshot](bugs/bug-memory-snapshot.md) |
| `blackout-one-away`, `reboot-and-two-dead` | B15 | [reboot-waits](bugs/bug-reboot-waits.md) |
| `move-and-two-dead` | B8, B15 | [move-waits](bugs/bug-move-waits.md) |
| `wiped-and-two-dead` | B8 | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |
| `small` | spoilt | With this seed doctor.py finds no dying meter of the kind that it needs, as before. |

With that fix, twelve cases of restores, reboots and first starts kept every rule with seed 211, and `restored-two-before`, `flood-slow-start` and `small` with seed 0. The judge caught all 45 doctored copies.
The last small fixes to the meter and the office are not in the full run.

The lab gives its nodes a record that is known to be whole, so `first-start-*` do not play [a real node's late first start](bugs/bug-late-first-start.md).

## After the fixes to spares, fetching and cover

These runs are of the release programs of 917ad5ac, 16 cases at a time on 20 cores. There are 14 new cases, so 91 in all. Every case was played with both seeds, and none was spoilt.
**With at most two operators that lie or forget, no saved reading was lost and no total was wrong.** The judge caught all 48 doctored copies of `small` with each seed.

| seed | kept every rule |
|---|---|
| 0 | 80, and `bills` once a fault of the check was mended |
| 307 | 82 |

| case | seed | rule | what happened | cause |
|---|---|---|---|---|
| `real-silent-depot` | both | B7 | A district of 110 had 40 meters that were disowned and silent. It listed 68 homes and no disowned meter, and was refused as `disowned`. | New: [silent-disowned-refuse-district](bugs/bug-silent-disowned-refuse-district.md), which has been fixed since. |
| `gateways-hang-up` | 0 | B10 | One reading was whole on all seven paused machines 5.8 s before the cutoff, and was told `late`. | New, as below. |
| `spare-early` | both | B5, and so B3 and R1. With seed 0, B1 too | An interval got two totals. With seed 0, one saved reading is missing from one of them. | [early-spare](bugs/bug-early-spare.md) |
| `restored-three` | both | the same | The same, with three saved readings. | [booted-together](bugs/bug-booted-together.md) |
| `resumed-with-memory` | both | B5, and so B3 and R1 | An interval got two totals. | [memory-snapshot](bugs/bug-memory-snapshot.md) |
| `new-late-two-away`, `move-and-two-dead` | both | B8, B15 | No totals came until the two returned. | [move-waits](bugs/bug-move-waits.md) |
| `blackout-one-away`, `reboot-and-two-dead` | both | B15 | As before. | [reboot-waits](bugs/bug-reboot-waits.md) |
| `wiped-and-two-dead` | both | B8 | As before. | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |
| `bills` | 0 | E2 | The check took its own new folders for meters. | A fault of the check. The case was played once more after the mend. |

**An upload that is cut in two.** A gateway's connection to a paused node took 140 KB, and its window then closed within an upload of two reports. The first was whole, and the rest came after the pause. Only a whole upload counts.
It is [long-pause-overflows-socket](bugs/bug-long-pause-overflows-socket.md) for uploads. Another 170 readings that were sent before the cutoff reached no machine in time, and no rule covers those.

| new cases | play | on 6c4d300e |
|---|---|---|
| `new-*` | True first starts, with no record: on time beside two absent operators, late beside one or two, and machines that are rebuilt. The older `rebuild-*` keep the record that the lab began. | Not played. |
| `spare-*` | A blank spare serves beside two liars and a partition, and the first machine returns. | `spare-late` gave two totals, as in [blank-spare](bugs/bug-blank-spare.md). |
| `size-limit-two-dead`, `full-disk-two-dead` | Beside two dead operators, a third cannot write, and then restarts. | The first kept every rule, so it does not strike the race of [lost-copy-stays-lost](bugs/bug-lost-copy-stays-lost.md). |
| `far-holder` | Meters that send only to an operator 490 ms away, or sign another reading for it. | Kept. The town is too small for [far-fetch](bugs/bug-far-fetch.md) and [misread-lanes](bugs/bug-misread-lanes.md). |
| `signs-twice-*` | Meters that sign twice, beside reboots, a restore, and liars. | Not played in this form. |
| `real-depot`, `real-silent-depot` | A register that disowns meters which report, or which are silent. | `real-depot` broke E3. |

No case plays registers that differ, a pool with disowned meters, a handover beside a spare, a forced seal, or calendars that liars strand.

| change to the check | as strict? |
|---|---|
| B7 accepts a refusal as `disowned` if the listed meters that are not disowned lack cover. Such a district is in no total. | Yes for every older case, where any such refusal breaks B7. Where meters are disowned, it reads "50 meters" as 50 that are not, since B6 needs that. |
| E3 is a new rule, with two tamperings. | It only adds. |
| doctor.py makes a reading that reached exactly one or three machines, and an invalid one if the town has none. | Yes. It catches all 48 copies of the record on which it crashed with seed 211. |
| Real meters get a `RUNTIME_DIRECTORY`. | Yes. Without one they would keep the same file in /dev/shm. |

The author of these changes wrote none of the project's code. Someone else has read them, and found every older case judged as strictly as before. E3 checks only exposed districts.

## With seed 401

These runs are of the release programs of e8343995, nine cases at a time on ten cores. There is one new case, so 92 in all. **84 kept every rule, none was spoilt, and the other eight show known issues.**
With at most two operators that lie or forget, no saved reading was lost and no total was wrong. `real-silent-depot` now keeps every rule, with seeds 0 and 307 too.

| case | rule | what happened | cause |
|---|---|---|---|
| `resumed-with-memory` | B1, B5, and so B3 and R1 | An interval got two totals. One reading, of a meter that signed two, got five acks after the resume, and only the second total has it. | [memory-snapshot](bugs/bug-memory-snapshot.md), whose words did not yet name the lost reading |
| `restored-three` | B5, and so B3 and R1 | An interval got two totals. | [booted-together](bugs/bug-booted-together.md) |
| `spare-early` | the same | The same. | [early-spare](bugs/bug-early-spare.md) |
| `new-late-two-away`, `move-and-two-dead` | B8, B15 | As before. | [move-waits](bugs/bug-move-waits.md) |
| `blackout-one-away`, `reboot-and-two-dead` | B15 | As before. | [reboot-waits](bugs/bug-reboot-waits.md) |
| `wiped-and-two-dead` | B8 | As before. | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |

### Gaps in the check

Each change only adds to what the judge demands. It catches all 54 doctored copies of `small`, of which six are new.

| gap | now |
|---|---|
| B7's line says that every total with enough meters is published, but its rule accepted `disowned`. | The line stands, and is marked as not kept there. The rule accepts that only under 90%, and checks the reason of every other district's refusal. |
| E3 passed a district with up to 5% disowned, and the pool, whatever gave them cover. | E4 judges every sum that is opened. In the new `real-small-depot`, five totals were rightly refused in districts that are not exposed. |
| B14 skipped a real meter that had stopped within a minute of the totals, as nearly all have. | Every living meter's reason is judged, and a `submit` that gives up early is owed its answer. This came after the full run. `small`, `late-newcomer` and the `real*` cases were played again, and kept every rule. |

**B7's rule is too strict in one place.** A pool was played once, with `disowned=range(181, 193)` and `silent=range(211, 216)`. The nodes rightly kept it shut, and E4 held.
But they call its district of 30 `disowned`, as the protocol says, and the rule allows that only from 50. The rule was not loosened, so that case is not among the others.

### On starved cores

These are the seven cases that are known to have broken on an overloaded machine with seed 41 on 98886d6b, with that seed, and seven others. Each row shared three cores.
**In every interval that had totals, no saved reading was lost, no total was wrong, no two differed, and B9 and B10 held.**

| at a time | cases | longest from cutoff to totals | broke |
|--:|---|--:|---|
| 4 | `kill-two`, `cut-off-two`, `pause-two`, `old-disks` | 2 s | nothing |
| 4 | `full-disks`, `wrong-clocks`, `two-workers`, `wipe-two` | 45 s | M3, and B11 for 4 readings |
| 5 | the first four, and `slow-disks` | 146 s | B8, B15, M2, and B11 for 42 readings |
| 5 | `kill-all`, `partitions`, `liars`, `gateways`, `liar-and-old-disk`, with seed 401 | 229 s | B8, B15, M2 |

Those 46 readings were never saved. Each of the 36 that were looked at was a dying meter's, and had reached one faultless operator, or two. That is [stalled-lone-holder](bugs/bug-stalled-lone-holder.md).

- In `pause-two`, the two holders had not ended their lanes when the others sealed. In `old-disks`, the holder finished the round 5 s after the others. That was not traced further.
- In `two-workers` the holder ended its lane 25 s after the cutoff. The seals came at 32 s, and four more reports were certified a second later.
- In `cut-off-two`, peers fetched none of one operator's lone reports in two intervals, for a minute after its lanes had ended. That fits requests that are given up before their job runs, but it is not proved.

Some intervals never had totals, so their saved readings could not be judged. In `old-disks`, two were still open when later rollbacks struck, and more than two operators sat them out. `wipe-two` had one, most likely for the same reason.

With eight cases on three cores, or on two, every case was spoilt, and those that could be judged had no totals in five minutes. Checks of reports have a low priority, and went on only slowly beside 56 nodes' other threads.

## After the last fixes

These runs are of the release programs of b25503ae, by someone who wrote none of the code or the check. All 92 cases were played with each seed on 22 cores, and none was spoilt.
**With at most two operators that lie or forget, no saved reading was lost and no total was wrong. One bug is new,** and leaves out readings that were never saved. The judge caught all 54 doctored copies of `small` with each seed.

| seed | at a time | kept every rule |
|---|--:|--:|
| 0 | 16 | 84 |
| 509 | up to 21 | 83 |

| case | seed | rule | what happened | cause |
|---|---|---|---|---|
| `far-holder` | 509 | B11 | 27 dying meters' readings had reached only an operator 490 ms away, and were left out. | **New:** [far-lone-holder](bugs/bug-far-lone-holder.md). It needs no load. The wait and the compact batches are as in e8343995. |
| `restored-three` | both | B1, B5, and so B3 and R1 | An interval got two totals, and one lacks saved readings. | [booted-together](bugs/bug-booted-together.md) |
| `spare-early` | both | B5, and so B3 and R1. With seed 509, B1 too | The same. With seed 0 no saved reading was lost. | [early-spare](bugs/bug-early-spare.md) |
| `resumed-with-memory` | both | B5, and so B3 and R1 | An interval got two totals. | [memory-snapshot](bugs/bug-memory-snapshot.md) |
| `new-late-two-away`, `move-and-two-dead` | both | B8, B15 | As before. | [move-waits](bugs/bug-move-waits.md) |
| `blackout-one-away`, `reboot-and-two-dead` | both | B15 | As before. | [reboot-waits](bugs/bug-reboot-waits.md) |
| `wiped-and-two-dead` | both | B8 | As before. | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |

No broken case was played again. As before, the first interval of `snapshot-liars` had no totals with seed 0, since it has three faults, so B1 could not be judged there.

Of the last fixes, the cases pass through the office's intake, handovers, the UDP socket and the fetching of lone reports. None aims at disowned meters with several workers, calendars after a restore, or a rival handover, and these runs were not starved of cores on purpose.

## On the final code

The release programs of a4440235 have the fixes of [late-ids-miss-the-seal](bugs/bug-late-ids-miss-the-seal.md) and [near-denial-strands-meter](bugs/bug-near-denial-strands-meter.md). Someone who wrote none of the code played all 92 cases once with seed 509, 19 at a time on 24 cores.
**84 kept every rule, `far-holder` among them. None was spoilt, and no bug is new.** With at most two operators that lie or forget, no saved reading was lost and no total was wrong. The judge caught all 54 doctored copies of `small`.

The other eight are the known issues of the table above, and broke the same rules, with three differences. `spare-early` lost no saved reading this time, and `resumed-with-memory` lost one.
And `restored-three` also broke B13, and so P7. A meter that signed two readings got five acks for one, which the first total counts. After the restore, operators 3, 4 and 5 rejected it as `conflict`. That follows from [booted-together](bugs/bug-booted-together.md).

No case aims at near denials of a handover, or at what [far-lone-holder](bugs/bug-far-lone-holder.md) leaves.

## With seed 0, and eleven new cases

Someone who wrote none of the code played the 92 cases once with seed 0, on the same programs. Eight ran at a time on ten cores, with up to three new cases beside them.
**83 kept every rule, none was spoilt, and one bug is new.** It only delays receipts. With at most two operators that lie or forget, no saved reading was lost and no total was wrong. The judge caught all 54 doctored copies of `small`.

| case | rule | what happened | cause |
|---|---|---|---|
| `long-partition` | M3 | Nine of 11,271 meters had their answer up to 61.5 s after the totals. | **New,** as below. |
| `restored-three` | B1, B5, and so B3 and R1 | The restored three signed a second total, and three saved readings are on no list. | [booted-together](bugs/bug-booted-together.md) |
| `spare-early` | the same | Only operator 5 and the liars signed both totals. One saved reading is on no list. | [early-spare](bugs/bug-early-spare.md) |
| `resumed-with-memory` | B5, and so B3 and R1 | The same three signed both. | [memory-snapshot](bugs/bug-memory-snapshot.md) |
| `new-late-two-away`, `move-and-two-dead` | B8, B15 | Node 1 logged that it sat out for its new machine. Totals came 2 s after the two returned. | [move-waits](bugs/bug-move-waits.md) |
| `blackout-one-away`, `reboot-and-two-dead` | B15 | Node 1 logged that it sat out for its boot, and totals came as promptly. | [reboot-waits](bugs/bug-reboot-waits.md) |
| `wiped-and-two-dead` | B8 | Two intervals waited behind those that node 1 sat out. | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |

As before, `snapshot-liars` had an interval with no totals, so B1 could not be judged there.

**After a long stall, `busy` can keep a meter from its receipt for over a minute.** Nobody lied, and in the three meters that were traced every datagram was answered.
Once a round is retired, a node answers from its list, on a thread of low priority with a queue of 64. The cores were nearly full, and from 7 to 31 s after the totals about half of all polls got `busy`.
A meter that sends to each operator then waits a quarter of the time that it has waited in all, up to 30 s, even when it holds three acks and so knows that the stall is over.
[slow-rejection](bugs/bug-slow-rejection.md) shortened that wait only for relays. `long-partition` was not played again. The new `long-partition-busy` starves just those threads for 25 s, and shows it with both seeds.

| new case | plays | seeds 0 and 601 |
|---|---|---|
| `depots-two-late`, `depots-all-restart`, `depots-liars`, `depots-restored` | 6,000 meters, and two or three workers. Four districts have just enough homes, and four are one short, beside disowned meters that report or are silent. Leads and workers start late, restart, lose their disks or are restored. | Kept. In every interval that was looked at, the four were opened and the four refused. |
| `real-workers-depot` | The like, with a real ceremony for two workers, and real meters. | Kept. |
| `depots-all-late` | All leads, all second workers, or both start 3 s after a close. | **B7:** in two of three intervals the four safe districts were refused. None that was short was opened. It is [unnamed-disowned-refuse-district](bugs/bug-unnamed-disowned-refuse-district.md). |
| `far-rush` | Some 370 dying meters reach only an operator 0.5 s away. | **B11:** all were left out if they came in the last 0.2 s, and none if in the last 1 s or 3 s. It is [far-lone-holder](bugs/bug-far-lone-holder.md). |
| `farther-rush` | The same, 1 s away. | **B11:** all in the last 0.2 s. In the last second, all and 202 of 363. In the last three, none and 170 of 354. The same issue. No such reading was saved. |
| `calendar-restored-two` | Three operators and two liars publish a calendar. Two of the three are restored, the third is cut off, and all approve a rival. | Kept. The two logged that they waited. Later all seven served the first calendar, and the next week's. |
| `calendar-restored-three` | All three are restored. | **DB5:** the week got two calendars. It is [signers-restored-together](bugs/bug-signers-restored-together.md), now shown with real processes. |
| `long-partition-busy` | As above. | **M3:** 311 and 428 meters, with 67 s at worst. |

The two rushes were played again after their fixes. `far-rush` is now kept with both seeds, and `farther-rush` with 601 only: see [bursty-holder-taken-for-dead](bugs/bug-bursty-holder-taken-for-dead.md).

The calendar cases were first played with their restores 20 s earlier. Those struck while the first `propose` still waited for two silent operators, so it found no calendar, and E2 broke.
That was a fault of the new cases. Their times were moved, and DB5 had the same verdicts before and after.

| change to the check | as strict? |
|---|---|
| A fault may strike one worker. R5 then holds only that worker's mirror to be without its node. | Yes. Every older fault strikes all workers. |
| A case may widen the links that B11 calls faultless. | It only demands more. `farther-rush` thus goes beyond the list, which stops at 500 ms. |
| DB5 is a new rule, with two tamperings. | It only adds. `small` was played with it, and the judge caught all 56 copies. |

Of the older cases, only `small` was played with the changed check. No case plays a rival handover, registers that differ, or liars that lie about their registers.

## All 104 cases, with seed 701

Someone who wrote none of the code played every case once on the release programs of 3ce966f9, with a fresh seed. Up to 21 ran at a time on 28 cores of a busy machine.
**95 kept every rule, none was spoilt, and no bug is new.** With at most two operators that lie or forget, no saved reading was lost and no total was wrong. The judge caught all 56 doctored copies of `small`.

| case | rule | what happened | cause |
|---|---|---|---|
| `restored-three` | B1, B5, and so B3 and R1 | The restored three and the liars signed two totals, and one lacks a saved reading. | [booted-together](bugs/bug-booted-together.md) |
| `spare-early` | the same | Only operator 5 and the liars signed both totals. One lacks two saved readings. | [early-spare](bugs/bug-early-spare.md) |
| `resumed-with-memory` | the same | The same three signed both. One lacks a saved reading. | [memory-snapshot](bugs/bug-memory-snapshot.md) |
| `calendar-restored-three` | DB5 | The restored three noted a second calendar for the week, and it was published. | [signers-restored-together](bugs/bug-signers-restored-together.md) |
| `new-late-two-away`, `move-and-two-dead` | B8, B15 | The new or moved nodes logged that they sat out. Totals came within 2 s of the two's return. | [move-waits](bugs/bug-move-waits.md) |
| `blackout-one-away`, `reboot-and-two-dead` | B15 | The rebooted nodes logged that they sat out, and totals came as promptly. | [reboot-waits](bugs/bug-reboot-waits.md) |
| `wiped-and-two-dead` | B8 | Intervals 13 and 14 waited for interval 1, which the wiped node sat out. The notice is 12 intervals. | [stuck-interval-delays-totals](bugs/bug-stuck-interval-delays-totals.md) |

`long-partition`, `long-partition-busy`, `depots-all-late`, `far-rush` and `farther-rush` broke before their fixes, and now kept every rule. One pass does not close [far-lone-holder](bugs/bug-far-lone-holder.md).
M3 has little room. The last answer came 58.1 s after its totals in `relayed-busy`, and 62.6 s in `long-partition-busy`. That is kept only since M3 counts from when five are well, which is 5 s after a partition ends. Five cases with liars had answers 63 to 64 s after their totals, and kept M3 too.
As before, `snapshot-liars` had an interval with no totals, so B1 could not be judged there.

The check's changes since 9d21a6ac were read again. **No rule or older case became weaker,** and the list is the same. R5 spares only the workers that a fault does not strike, B11 can only demand more, and DB5 is new.

## With anchors, on 2d9f9058

Someone who wrote none of the code played 71 of the 122 cases with seed 0, on the release programs of 2d9f9058. Five to eight ran at a time, on 7 to 10 cores of a busy machine, until the time was up.
**69 kept every rule. No saved reading was lost, no total was wrong, and no two differed.** The judge caught all 57 doctored copies of `small`. Later changes to the meter's sources and the office's journal were not played.
What broke is compared with the earlier records above. The programs of 1bd5d95f were not played again.

| case | rule | what happened | before |
|---|---|---|---|
| `new-late-two-away` | B8, B15 | Five blank nodes first started 3 s into an interval, and sat out until the two others came. The first totals were 152 s after their cutoff. It is what is left of [move-waits](bugs/bug-move-waits.md). | The same. |
| `restored-three` | B16 | No node served the first interval's totals or list at the end: [restored-signers-forget-totals](bugs/bug-restored-signers-forget-totals.md). | Two totals. |
| `real-workers-depot`, at first | spoilt, with B8, B15 and N1 | No second worker started, so there were no totals. The check installed `node-1.toml` as `node.toml`, which that file now names as `inherit`. An operator who does so for the packaged unit gets the same error. With both files side by side, as docs/scaling.md says, it kept every rule. | Kept. |

`wiped-and-two-dead` and `blackout-one-away` used to break, and now kept every rule. As before, `snapshot-liars` had an interval with no totals, so B1 could not be judged there.

**Kept:** `small`, `kill-two`, `wipe-two`, `old-disks`, `gateways`, `two-workers`, `hacked-meters`, `liars`, `liar-and-old-disk`, `kill-all`, `partitions`, `ack-drop-kill`, `storm-relayed`, `storm-direct`, `crashes`, `real`, `real-changes`, `slow-restart`, `slow-restart-uploads`, `paused-early`, `busy-gateways`, `gateways-hang-up`, `far-operator`, `slow-syncs-two-dead`, `slow-syncs-liars`, `late-newcomer`, `wiped-and-two-dead`, `long-partition`, `long-outage`, `reboot-two`, `reboot-all`, `snapshot-before`, `snapshot-within`, `snapshot-liars`, `bills`, `dying-at-cutoff`, `stop-with-readers`, `blank-two`, `rebuild-two`, `rebuild-liars`, `move-two`, `restored-two-before`, `restored-two-within`, `blackout-one-away`, `flood-at-first-start`, `flood-two-blank`, `flood-slow-start`, `copies-direct`, `real-copies`, `real-wrong-clocks`, `real-fresh-meters`, `new-rebuild-two`, `new-rebuild-liars`, `spare-late`, `size-limit-two-dead`, `far-holder`, `signs-twice-reboot`, `signs-twice-liars`, `real-depot`, `real-silent-depot`, `real-small-depot`, `real-whole-depot`, `depots-two-late`, `depots-all-restart`, `depots-liars`, `depots-restored`, `depots-all-late`, `real-workers-depot`, `calendar-restored-two`.

**Kept with `--anchors none` too:** `snapshot-before`, `reboot-all`.

**Not reached:** `calm`, `pause-two`, `cut-off-two`, `full-disks`, `slow-disks`, `wrong-clocks`, `liars-censor`, `liars-gateways`, `liars-production`, `pause-all`, `storm-workers`, `farther-operator`, `stall-receipts`, `slow-syncs`, `reboot-and-two-dead`, `liars-drip`, `liars-bait`, `liars-grind`, `liars-graft`, `liars-haul`, `move-and-two-dead`, `resumed-with-memory`, `first-start-one-away`, `first-start-two-away`, `copies-relayed`, `new-two-away`, `new-late-one-away`, `spare-early`, `full-disk-two-dead`, `long-partition-busy`, `relayed-busy`, `far-rush`, `farther-rush`, `calendar-restored-three`, `clones-before`, `clones-within`, `site-restored-before`, `site-restored-within`, `two-sites-restored`, `spare-own-anchor`, `blackout-with-anchors`, `anchors-killed`, `anchors-all-killed`, `anchors-paused`, `anchors-cut-off`, `anchors-wiped`, `anchors-damaged`, `anchors-hang-nodes-die`, `anchors-far`, `slow-syncs-far-anchor`, `far-operator-far-anchor`.

**Could any system keep B16 in `restored-three`?** Nodes alone cannot. Two that are cut off look dead, so five must publish without a sixth holder, and then all five forget. But three anchors are sound in that case, and totals and lists verify themselves.
A node that left them with its anchor could fetch them back. So it is a miss of this design, beyond two faults.

### The check's changes since 1bd5d95f

The list has lost no line. It has eleven more for new promises, from A4 on.

| change | as strict? |
|---|---|
| B7 and E3 accept a refusal as `disowned` in a district that lists 90%. | **No.** A register can now stop such a total, which E3 had ruled out. In return E3 and E4 demand more cover. Both lines have their first words again, that sentence is marked as not kept, and E8 is the new promise. No case played it, so `real-whole-depot` is new. None reaches its exception. |
| A handover may take a notice and an interval longer than 90 s. | **No,** by just the time of its announcement. |
| Every case has anchors, which no older fault touches. | **Not for settings without one,** which no default case plays any more. Repeat the check with `--anchors none`. |
| `real-changes` and `late-newcomer` have four more intervals. | Yes. Their faults are timed from the handover, and intervals still follow them. |
| An operator whose anchor is down is faulty, and a clone counts as a lost disk. | Yes. No older case has those faults. |
| B11 counts a short `slow` link as faultless, and B15 has times that are due. | They only demand more. |
| R4 reads meters' ids with letters. | Yes. |
| `bills` loses the journal in its first restore, and has a second with no meter running. | It only demands more. |
| Eleven lines name a limit. | Their words and rules stand. Those of part 1 are thus misses of the brief. |
| Further workers of a real deployment start from `node-1.toml`, and inherit a register. | Yes, as far as their logs show: they do not read it. Whoever made this change also judged it. |

No case stalls across an announced handover, or plays an overlap of keys.

## Not played on 828c9ae4

A run with seed 20270108 was planned on the release programs of 828c9ae4, once CI had left the machine. The time was up first, so **none of the 122 cases was reached,** and none was kept, broken or spoilt.
The run above is still the latest. So this check has no record of the changes since 2d9f9058, among them those to the anchor, nor of the 51 cases that that run did not reach.

## Seven cases with seed 20270108

The author of the last fix played these on the release programs of 828c9ae4, so this is no independent check. `resumed-with-memory`, `spare-early`, `clones-before`, `calendar-restored-three`,
`reboot-and-two-dead`, `move-and-two-dead` and `real-workers-depot`, with its first set-up, kept every rule. `restored-three` had no verdict when the run was ended after five minutes.

## All 126 cases, in wire format 4

Someone who wrote none of the code played every case with seed 0, and 53 with the fresh seed 4159, on the release programs of 9574a53d.
**178 of the 179 runs kept every rule, and none was spoilt. No saved reading was lost, no total was wrong, and no two differed.** B1 was judged for 1,547,297 saved readings, and the judge caught all 57 doctored copies of `small`.

The first twelve ran seven at a time on 7 cores, and the rest up to 28 at a time on 25. Other tests shared the machine, whose load was mostly over 100. The nodes' disks and the records were in tmpfs, so no real disk's delays were played.

| case | rule | what happened | on c17f7cf5 |
|---|---|---|---|
| `new-late-two-away`, seed 0 | B8, B15 | Five blank nodes first started within an interval, and sat out until the two others came. The first totals were 155 s after their cutoff. It is what is left of [move-waits](bugs/bug-move-waits.md). | The same, with 152 s. |
| the same run | M3 | 125 of 2,249 answers took over 60 s from their totals, and the last 62.4 s. | Not seen. |

**Why M3 broke.** From 9 s to about 40 s after the totals, nodes answered nearly half of all polls with `busy`. In the meter that was traced, four such answers cost 8 s each, since a meter with under three verdicts polls one operator at a time.
The likely cause is that of `long-partition` above: answers from a list wait for one thread of low priority, behind a queue of 64, and six other cases shared the cores. That thread's waits were not measured. Its code and the meter's pause are as at c17f7cf5.
So it is the edge that [busy-delays-receipt](bugs/bug-busy-delays-receipt.md) found with model operators, now seen on real ones. **It is not fixed.** A node could read all waiting questions in one turn, or a direct meter could take `busy` for the end of a stall, as a relayed one does.
To compare, the case was played once with each build, side by side. The last answers took 24.9 s on c17f7cf5 and 26.0 s on 9574a53d, and both broke B8 and B15. The first verdict stands.

As before, `snapshot-liars` had an interval with no totals, with both seeds, so B1 could not be judged there. `restored-three` now keeps B16.

**Kept with seed 4159:** `ack-drop-kill`, `anchors-wiped`, `blank-two`, `calendar-restored-three`, `clones-before`, `clones-within`, `copies-relayed`, `depots-liars`, `depots-restored`, `gateways`, `hacked-meters`, `kill-all`, `late-newcomer`, `liar-and-old-disk`, `liars`, `liars-bait`, `liars-censor`, `liars-drip`, `liars-gateways`, `liars-graft`, `liars-grind`, `liars-haul`, `liars-production`, `long-outage`, `old-disks`, `real`, `real-changes`, `real-copies`, `real-workers-depot`, `rebuild-liars`, `relayed-busy`, `restored-three`, `restored-three-go-on`, `restored-two-before`, `restored-two-within`, `resumed-with-memory`, `signs-twice-liars`, `site-restored-before`, `site-restored-within`, `snapshot-before`, `snapshot-liars`, `snapshot-within`, `spare-early`, `stall-receipts`, `storm-relayed`, `storm-workers`, `three-dead-workers`, `three-dead-workers-liar`, `two-sites-restored`, `two-workers`, `wipe-two`, `wiped-and-two-dead`, `wiped-long-history`.

**Not reached:** the other 73 cases with that seed, the campaign's cases, `--anchors none` and `--anchors forgetful`. No case plays an overlap of keys, a restore from `gridsum backup`, the upgrade, the feed or excerpts.
Six cases were first played on a108793d, to try the check on the new format. All kept every rule.

### The check's changes since c17f7cf5

The list has lost no line, and no rule or older case became weaker.

| change | as strict? |
|---|---|
| X5 no longer says that a dead worker costs its operator's signature, and faults are counted by slice. | Stricter: totals are owed in more runs. But with several workers, five signatures now show that one honest operator worked the totals out, and not three. B3 cannot tell. |
| Short receipts count as acks. | Yes. The judge verifies each itself, and demands five signers. |
| R6 expects a run's mark, and its tampering puts the nonce last. | Yes. The length stays right, so only the search for nonces catches it. |
| Lists of several workers are held against the system's statement. | Yes. The counts are under that root too. |
| B6 and DN21 have notes. | Their words stand, but **the product promises less:** hiding is statistical, and this upgrade takes all operators at once. |

Two ids had been used twice, and the second of each is now E10 and A7. Ten promises were missing, from RP4 on. `three-dead-workers-liar` is new, since no case needed countersigning beside a liar.

### A meter from the page alone

The same reader wrote a meter in Python from [the wire format](../docs/wire-format.md), before reading any code that makes reports or datagrams. It is not kept.

- At its first run it reproduced all nine reports, stubs and ids of `reports.txt`.
- Sixty of them, with both classes and their extreme readings, each sent one envelope to a relay of seven real nodes of a108793d. Each verified its short receipt. The total was exact, and passed the audit.
- One receipt was changed in each of its 312 bytes in turn, and none of those verified.

The page lacked nothing for that. The meter had no retries, signed times or handovers. Elsewhere the page still limited a roster to 8,192 districts, which is mended.

## All 130 cases, on the rebuilt data path

Someone who wrote none of the code, but for the fix of B9 below, played every case with seed 0. Fixes landed meanwhile, so **no one build played them all, and none was played on 27127d85,** the last change to the meter's repeats.
**No saved reading was lost, no total was wrong, and no two differed.** B1 was judged 1,404,598 times, and the judge caught all 57 doctored copies of `small`. As before, `snapshot-liars` had an interval with no totals.

| programs | seed | cases | kept every rule |
|---|--:|---|--:|
| bc1cc7d2 | 0 | the liars, meshes, restores, clones, storms, long stalls and most depots | 58 of 59 |
| bc1cc7d2 | 48213 | `liars-grind` | 1 of 1 |
| c4e381e9 | 0 | `liars`, three real deployments, and the other direct cases but the anchors' | 34 of 35 |
| b8f8705c | 0 | all the rest, and again `liars`, `liars-*` and `mesh-*` | 46 of 50 |
| b8f8705c | 14130 | `ack-drop-kill`, `clones-within`, `hacked-meters`, `kill-all`, `liars`, `liars-grind`, `mesh-kills`, `mesh-liars`, `resumed-with-memory`, `storm-relayed` | 8 of 10 |
| 5e339327 | 14130 | `cut-off-two`, `liars`, `mesh-censor`, `real` | 3 of 4 |

They had 10 to 18 cores, and files in tmpfs. The machine's load was near 100, and twice over 350. A build spoilt eight more runs, of anchors' cases, which then kept every rule on b8f8705c. The campaign's cases and `--anchors` were not played.

| case | rule | what happened | on 8f8c1c2c |
|---|---|---|---|
| `liars`, on bc1cc7d2 | B9 | 22 readings that were sent 3 to 5 s before the cutoff were late. [It is fixed](bugs/bug-last-resort-too-late.md), and four later runs kept it. | Kept. |
| `mesh-liars`, `mesh-censor`, `mesh-kills`, in all six runs from b8f8705c on | M2 | 20 to 51 of about 2,660 meters lost over half of their time. All were counted. [It is open.](bugs/bug-thin-link-turns.md) | It has no such cases. |
| `liars-haul`, on b8f8705c | B14 | Nine meters that began 2 to 4 s before the cutoff were counted, but still had only four acks 200 s after it. All lacked that of an honest operator with a round trip of over a second. The meter that was traced only ever probed it. Each turn ended before the answer came, and the poll of a liar that followed made that answer stale. The case was kept on bc1cc7d2. It was [fixed afterwards](bugs/bug-far-operator-only-probed.md). | Not played again. |
| `new-late-two-away` | B8, B15 | Totals came 151 s after the cutoff, as above. | Known. |

### The check's changes since 8f8c1c2c

The list has lost no line, and no older case has changed. It lacked 21 promises, from PD1 on.

| change | as strict? |
|---|---|
| M3 adds a shared link's time. | Yes without a link. It is generous with one: 416 s, where 153 were needed. |
| M2 takes a note for having got through. | Yes. It must come from no liar, and B1 then demands that the reading be listed. But the judge verifies no tag, and no doctored copy has a note. |
| `gridsum-lab check` excuses a link that has no room. | Yes. Without `links.csv` it judges as before. |
| DG3 said "copy" for "datagram". | **No.** It has its words again, and a note that the product promises less. So have M2 and DG5. |
| A committee that is down may get 30 datagrams from a meter that knows of no link, and not 10. | Looser than that new test was. It is about what 8f8c1c2c sent, and what DG2 needs. |

## All 146 cases, on a1a34b19

These were played with the new seed 52207, on one release build, by an author of its fixes. **139 kept every rule. No saved reading was lost, no total was wrong, and no two differed.** B1 was judged 1,066,256 times, and the judge caught all 57 doctored copies of `small`.
Seventeen ran at a time on 17 cores, and later on 22. Builds shared some of those, and the machine's load was often over 100, and once over 300.

| case | rule | what happened |
|---|---|---|
| `depots-all-late` | E3, E4 | Disowned meters gave cover in the first interval. That leak [is fixed](bugs/bug-first-round-outruns-register.md). |
| all five `depots-*` | B15, and B8 in one | Their registers disown a mass, which [waits for a person](mass-disowning.md), and the cases had nobody to answer. |
| `relayed-busy` | M3 | 551 of 11,292 answers were late, and the last came 69.5 s after its totals. This was at the peak of the load. The machine [starved the threads that read lists](bugs/bug-busy-neighbour-delays-receipts.md), which is open. With cores of its own the case kept M3, but the first verdict stands. |
| `real-wrong-clocks` | B14 | A meter whose clock was an interval ahead asked one operator about one reading, was told `late`, and asked no more. It had [presumed a full link](bugs/bug-presumed-link-delays-receipts.md), which is open. |

The depots' operators now confirm by the runbook. A reader who did not write that change accepted it: faults, deadlines, rules and seeds are as they were. It would be stricter to answer only once. With it and the fix, all five cases kept every rule with the same seed.

The last fixes, from 82e70a9c on, had only those five. The campaign's cases and `--anchors` were not played.

Before that, 30 cases were played on c554f086 with seed 41109, and 28 kept every rule.

| case | rule | what happened |
|---|---|---|
| `mesh-censor` | M2 | Two of 2,666 meters lost over half of their time. [It is open.](bugs/bug-held-meter-gives-way.md) |
| `months-liars` | E2, M3 | `gridsum history` took 15.6 s as a handover was adopted, so a new device started after its first cutoff. That wait was not traced. The late reading [was never answered](bugs/bug-late-first-reading-never-answered.md). |
