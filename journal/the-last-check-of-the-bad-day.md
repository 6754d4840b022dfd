# The last check of the bad day

**A record.**

Someone who wrote none of the code listed what the brief and the documents promise, and held records of clients to that, on one release build of **85757a8f** with the new seed **74161**.
**No saved reading was lost, no total was wrong, and no two differed.** Of 154 cases, 151 were played to their ends: 147 kept every rule, and 4 broke one or two. No case has two verdicts. A second `backlog-12` was begun by mistake, and ended before the first had its own.

## What broke

Each is one run, unless it says otherwise.

| promise | where | what happened | entry |
|---|---|---|---|
| P9, B15, PD15 | the second recorder, beside one liar | After a power cut of all nodes and anchors, the six honest nodes sat the open interval out, and **it had no totals when the run ended, six minutes later.** Later intervals had. The liar had forked its lane. Nodes that have all booted need all six peers. It struck one of three blackouts, and one of four in a trial on 968bdc65. | [forgetful-anchor-waits](bugs/bug-forgetful-anchor-waits.md), whose words had asked for two faulty operators |
| B11 | `far-rush` | **252 unsaved readings were left out,** of 367 that dying meters had sent only to an operator half a second away. The other two intervals counted all 730. That operator finished judging 3.9 s after the cutoff, four near ones took over 1.5 s, and they sealed at 3.7 s. The cores had about 7% to spare, which is likely why, and does not spoil a case. | the limit [stalled-lone-holder](bugs/bug-stalled-lone-holder.md), by the logs |
| BD1 | the cell of 37.5 kbit/s, in part | **Its first two intervals lost 2.61% and 0.62% of about 1,770 on-time readings,** where 0.5% is allowed. The next two kept to that. None was saved. The case has a link of half the size too. It was not traced. | probably [full-cell-loses-to-bunching](bugs/bug-full-cell-loses-to-bunching.md) |
| B14, M3 | the same | 9 of 7,172 readings had no answer 900 s after the last cutoff, and one had it after 996 s. | [lost-receipt-waits-on-full-cell](bugs/bug-lost-receipt-waits-on-full-cell.md) |
| M3 | `bad-day-region`, `-carrier`, `-power` | 6,917 of 18,796, 3,670 of 19,903 and 1,860 of 15,504 answers were late. The last came 242, 432 and 435 s after it could have. All came. | [old-receipts-wait-for-quiet-time](bugs/bug-old-receipts-wait-for-quiet-time.md) |
| M3 | the cell of 50 kbit/s, in part | One answer of 7,172 came 694 s after its totals. It was not traced. | probably [lost-receipt-waits-on-full-cell](bugs/bug-lost-receipt-waits-on-full-cell.md) |
| M2 | `bad-day-carrier`, `-power` | 18 of 14,254 and 11 of 10,976 meters lost over half of their time, all in the interval of the return. Each first sent 12 to 21 s after its reading fell due, which fits the new moment that a returning meter draws, and then met a faulty relay. The relays took at most 6 s of that. All were counted. | [no test yet](finds-without-tests.md) |
| M2 | the campaign's `lie-ack-and-drop` and `lie-censor` | In each, 6 of 18,745 meters had both liars first, and asked an honest relay 8 to 14 s after their first try, with a cutoff of 16 s. All were counted. The cores had about 10% to spare, and receipts took seconds. It was not traced. | [no test yet](finds-without-tests.md) |
| M3, B14 | the trial on 968bdc65 | While that interval stayed undecided, seven running meters had no answer for the one before it. | [undecided-interval-blocks-older-receipts](bugs/bug-undecided-interval-blocks-older-receipts.md) |

## The check of the promises

The cases had 20 cores, on which about 21 ran at a time, and files in tmpfs. B1 was judged 1,472,443 times. The judge caught 58 of 58 doctored copies of `small`.

**The bad day lost no reading** in `bad-day-carrier`, `-power` and `-region`, whose next interval met its deadline. The carrier's return took 3.5 datagrams a reading, where 6 are allowed. These have 4,000 to 5,000 meters, and not five million.

- **Kept:** `ack-drop-kill`, `anchors-all-killed`, `anchors-cut-off`, `anchors-damaged`, `anchors-far`, `anchors-hang-nodes-die`, `anchors-killed`, `anchors-paused`, `anchors-wiped`, `backlog-3`, `backlog-wiped`, `bills`, `blackout-one-away`, `blackout-with-anchors`, `blank-two`, `busy-gateways`, `calendar-restored-three`, `calendar-restored-two`, `calm`, `clones-before`, `clones-within`, `copies-direct`, `copies-relayed`, `crashes`, `cut-off-two`, `depots-all-late`, `depots-all-restart`, `depots-liars`, `depots-restored`, `depots-two-late`, `dying-at-cutoff`, `far-holder`, `far-operator-far-anchor`, `far-operator`, `farther-operator`, `farther-rush`, `first-start-one-away`, `first-start-two-away`, `flood-at-first-start`, `flood-slow-start`, `flood-two-blank`, `full-disk-two-dead`, `full-disks`, `gateways-hang-up`, `gateways`, `hacked-meters`, `kill-all`, `kill-two`, `late-newcomer`, `liar-and-old-disk`, `liars-bait`, `liars-censor`, `liars-drip`, `liars-gateways`, `liars-graft`, `liars-grind`, `liars-haul`, `liars-production`, `liars`, `long-outage`, `long-partition-busy`, `long-partition`, `mesh-censor`, `mesh-gateway-partition`, `mesh-gateway-stall`, `mesh-gateway`, `mesh-kills`, `mesh-liars`, `mesh-partition`, `mesh-split-liars`, `mesh-split`, `mesh-stall`, `months-liars`, `months`, `move-and-two-dead`, `move-two`, `new-late-one-away-unnoted`, `new-late-one-away`, `new-late-two-away`, `new-rebuild-liars-unnoted`, `new-rebuild-liars`, `new-rebuild-two-unnoted`, `new-rebuild-two`, `new-two-away-unnoted`, `new-two-away`, `old-disks`, `partitions`, `pause-all`, `pause-two`, `paused-early`, `real-changes`, `real-copies`, `real-depot`, `real-fresh-meters`, `real-silent-depot`, `real-small-depot`, `real-whole-depot`, `real-workers-depot`, `real-wrong-clocks`, `real`, `reboot-all`, `reboot-and-two-dead`, `reboot-two`, `rebuild-liars`, `rebuild-two`, `relayed-busy`, `restored-three-go-on`, `restored-three`, `restored-two-before`, `restored-two-within`, `resumed-with-memory`, `signs-twice-liars`, `signs-twice-reboot`, `site-restored-before`, `site-restored-within`, `size-limit-two-dead`, `slow-disks`, `slow-restart-uploads`, `slow-restart`, `slow-syncs-far-anchor`, `slow-syncs-liars`, `slow-syncs-two-dead`, `slow-syncs`, `small`, `snapshot-before`, `snapshot-liars`, `snapshot-within`, `spare-early-unnoted`, `spare-early`, `spare-late-unnoted`, `spare-late`, `spare-own-anchor-unnoted`, `spare-own-anchor`, `stall-receipts`, `stop-with-readers`, `storm-direct`, `storm-relayed`, `storm-workers`, `stuck-and-two-dead`, `three-dead-workers-liar`, `three-dead-workers`, `two-sites-restored`, `two-workers`, `wipe-two`, `wiped-and-two-dead`, `wiped-long-history`, `wrong-clocks`.
- **Spoilt:** none.
- **Not played: both `bad-day-cell-*`,** which take an hour. A copy of each played the first four of its twelve intervals, with a third of the handover's bytes demanded, which cannot show growth. On 50 kbit/s it lost none of 7,085 readings. On 37.5 it missed, as above.
- **Not played, or not to their ends, for lack of time:** `backlog-12`. Nor was `--anchors`.
- **The campaign:** 4 of its 285 cases were played, through relays with one worker, and 2 kept every rule: `lie-bad-sums`, `lie-equivocate`. Four more were stopped within their first 70 s, to give their cores to `backlog-*`.

The table counts the shortened cells and the campaign's cases too.

| rule | what it says | cases | checks | verdict |
|---|---|--:|--:|---|
| B1 | A reading with five acks is on its interval's list | 157 | 1,472,443 | kept |
| B2 | A meter counts once in an interval, however it retries | 157 | 1,523,168 | kept |
| B3 | Every total and list that an honest operator serves has five good signatures | 157 | 11,550 | kept |
| B4 | A total is the exact sum of the readings on its list | 157 | 1,529,587 | kept |
| B5 | No two signed totals for an interval differ | 157 | 10,720 | kept |
| B7 | A total is refused exactly if it lacks 50 meters or a quarter, or as E4 asks. None is had by subtracting | 157 | 7,249 | kept |
| B8 | With at most two faulty, totals come within 120 s of the close, and 60 s of the cutoff | 94 | 580 | kept |
| B9 | With at most two faulty, a living meter's reading that left 3 s before the cutoff counts | 108 | 886,757 | kept |
| B10 | A reading that reached three honest operators' machines by the cutoff counts | 156 | 687,531 | kept |
| B11 | With no liar and at most two faulty, a reading that reached one faultless machine by the cutoff counts | 62 | 468,640 | **broken** 252 times |
| B12 | A reading that arrives after the cutoff is not counted, and is rejected as late | 155 | 36,499 | kept |
| B13 | A rejected reading is never counted, and no honest operator rejects one that is | 155 | 73,345 | kept |
| B14 | Every living meter gets a final answer, and its reason is true | 132 | 1,448,395 | **broken** 9 times |
| B15 | Partitions, kills and pauses cost only time: totals come, with nobody's help, once five are well | 131 | 752 | kept |
| B16 | A node that is back, on any disk, catches up: it serves every total and list, and acks again | 157 | 11,630 | kept |
| B17 | No reading beyond its class, badly shared or forged is saved or counted | 141 | 20,191 | kept |
| BD1 | On the bad day no more is lost, and no more is sent, than each event allows | 5 | 30 | **broken** 2 times |
| M1 | A meter says `saved` only with five acks, and names a rejection only with three | 157 | 1,544,747 | kept |
| M2 | Two dead or lying relays cost a meter half of its time at most | 42 | 392,474 | **broken** 41 times |
| M3 | Once the totals are out and five are well, a living meter has its answer within 60 s, and its link's time | 133 | 1,456,170 | **broken** 12,449 times |
| M4 | A server sends a meter no more bytes than it got from it | 157 | 6,611,706 | kept |
| R1 | Honest operators' tables, and `gridsum totals`, show the signed totals | 157 | 79,381 | kept |
| R2 | `gridsum totals` never gives overdue totals as the latest | 157 | 4,407 | kept |
| R3 | Anyone can fetch and audit a published interval, with its receipts | 147 | 660 | kept |
| R4 | Evidence names no honest operator whose disk is intact, and no meter that signed once | 142 | 45,738 | kept |
| R5 | A mirror whose node is down denies nothing, and no mirror denies what it has served | 157 | 171,340 | kept |
| R6 | No stub holds a report's nonce, and no log holds a reading | 157 | 4,184 | kept |
| E1 | Each interval's totals follow the roster and the committee that hold in it | 157 | 830 | kept |
| E2 | Rows and committees that five operators back are adopted while nodes fail, and old secrets are erased | 7 | 129 | kept |
| E3 | Meters that the registers disown give no cover in an exposed district | 9 | 139 | kept |
| E4 | Disowned meters give no cover in any district or in the pool | 10 | 159 | kept |
| N1 | No honest process exits by itself, but for a node that must restart after a full disk | 157 | 4,173 | kept |
| N2 | On SIGTERM a process gives requests 3 s, and exits with 0 | 157 | 3,311 | kept |
| N3 | No fault or lie takes an honest process past 1 GB | 157 | 4,170 | kept |
| DB5 | No two calendars that five operators have signed share an interval | 2 | 4 | kept |
| DB9 | An office that is killed has every statement that it has signed for, and none twice | 1 | 9 | kept |
| X18 | A statement is within half a kWh of what the registers moved | 1 | 60 | kept |
| X23 | Each statement with a receipt is in the office's record, even after a restore | 1 | 60 | kept |

One change to the judge came with this build: an empty acknowledgement's bytes now count towards its request. M4 is as strict as before.

## The second recorder

No rule above reads custody, mailboxes, tokens, backups or the answer to an upload, and no case cuts the power. [A second recorder and judge](../experiments/last-check/README.md) do.

Each of two runs had 34 intervals of 25 s with a cutoff of 15 s, 2,000 played meters, and 48 real ones. Twelve of those, and half of the audits, ran the programs of cc2582cd. The seeds were 74161 with no liar, and 74162 with one.
Nodes and anchors were struck 27 and 24 times: killed, paused, cut off, wiped, restored from a backup, or left without power. Gateways were struck 32 times in each. Eight blackouts struck all seven nodes in a burst, and lasted past the cutoff.

| promise | checks with no liar | with one |
|---|--:|--:|
| B14 each living meter gets a final answer | 68,297 | 66,323 |
| B14 no reason is untrue | 71,007 | 68,928 |
| B9 with two faulty, an early reading counts: played meters | 23,135 | 29,903 |
| B9 with two faulty, an early reading counts: real meters | 672 | 864 |
| CU1 a reading with five tags of custody is counted | 25,869 | 26,164 |
| CU1 so is one that had them in the last second before a blackout | 536 | 681 |
| M1 a real meter has proof of its claim | 1,632 | 1,584 |
| M3 that comes within 60 s of the totals | 66,665 | 64,739 |
| N1 no process exits by itself or panics | 1 | 1 |
| P1 a meter is listed once | 61,879 | 61,467 |
| P1 a saved reading is counted | 59,376 | 59,027 |
| P10 a reading that reached three honest operators counts | 10,450 | 10,009 |
| P2 P5 the system's total is exact, and hides its pool | 34 | 33 |
| P2 a total is the exact sum | 238 | 231 |
| P2 each entry was sent, in that district | 61,879 | 61,467 |
| P2 totals and lists have five signatures | 2,845 | 2,860 |
| P3 no two totals differ | 1,452 | 1,443 |
| P5 a total is refused exactly if it lacks cover | 238 | 231 |
| P6 with two faulty, totals come within 60 s of the cutoff | 14 | 17 |
| P7 a late reading is not counted | 1,505 | 808 |
| P7 a rejected reading is not counted | 8,924 | 7,297 |
| P8 P9 totals come within 120 s of the mending | 34 | **1 of 34 broken** |
| P9 each operator serves every total and list at the end | 476 | **6 of 402 broken** |
| R3 audits pass | 34 | 23 |
| R4 evidence names only the guilty | 8,255 | 7,023 |
| R5 what was served is never denied | 759 | 16 |
| TK1 a changed token holds within 3 s | 34 | 50 |

The judge caught all 16 tamperings with each record. The interval without totals could not be judged for P1. A power cut here drops what ext4 had not synced, and says nothing of a real disk's cache.

## What no rule judges

[The list](../tests/promises/LIST.md) lacked eleven promises, from CU1 on. Each of its lines names its rule, or says that it has none. Of the brief's, these were not judged:

- Privacy (B6), beyond which sums are opened.
- Every size in the millions: B18, BD4, T2, T3 and T6 to T8. Nor a burst on a thin link (T4).
- The pace of delayed totals (BD2), and a lasting overload (BD3).

Nor were the single sender's budget (OS1), the renewal of backups (A9), or tokens at gateways and offices.
