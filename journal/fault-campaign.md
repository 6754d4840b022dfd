# Attacking the promises from outside

**A record** of the campaigns on versions 0.1 and 0.2. The "door" in it has been [removed](the-cutoff.md). [A later check](fault-check-relayed.md) covers relays, and [one section](#on-version-03-after-the-fixes) is of version 0.3.

**Problem.** The node, the liars and their tests were written together, and could share blind spots. So someone who had
written none of them listed the promises from the documents, wrote new scenarios, and read the node's code only to explain a result.
The results are in [Promises](../docs/promises.md).

**Result.** No promise was broken, in 103 runs with 50,000 meters and 8 with two million, nor in [the repeat](#the-repeat). One attack slowed the large committee
badly, one scenario was wrong, and two older tests were looser than they should be. [Later passes](#three-more-passes), under more load, did lose
readings, though never a saved one, and twice missed the deadline. [9368f83](#every-run-passes) passed every run, but [a new scenario](#after-the-last-change-to-the-door) made its successor miss the deadline. [054bbf5](#after-narrow-links-were-mended) meets it, narrowly. [Version 0.2.0](#after-the-cutoff-became-exact) missed it once on very slow links, and was mended.

## Choices

**A town of its own,** and not that of `gridsum-lab scenario`, whose blind spots the lab's tests already share. It adds districts of exactly 49
and 50, readings at both ends of each class, meters 0 and 2^64 - 1, forgeries that arrive just before the real report, and
meters that die after reaching exactly three honest nodes, or only the two liars.

**One town for all scenarios, and three strikes in a run.** Proofs take milliseconds each, so they are made once. A node that is
struck again has to recover from a recovery. At 393e84b all 65 runs passed, with totals after 0.7 s with no faults, and at most 3.7 s with two nodes faulty. The 31 runs with one worker took 8.6 minutes, three at a time on a busy machine.
All 65, six at a time on 32 overloaded cores, took 10.4 minutes with the proofs already made.

**A second judge of 70 lines,** for sums and lists only. It never disagreed with `gridsum-lab check`. It did object to each of four
records that were spoilt by hand: an entry dropped, an entry doubled, a total changed, and a listed reading called late.

## Two liars can slow a large committee

With 50,000 meters `probe` delayed totals by 2 s, like other strategies. With two million, the median wait for a fifth ack rose from
0.3 s to 23 s, and totals came 11.0 s after the cutoff. That is well inside the deadline. But the door stays open for at most 20 s, so
with a burst just before the cutoff a backlog like this might turn on-time readings into late ones. That was not tried.

The explanation comes from the code, and not from a profile. A request names up to 512 reports. Chosen at random among two million,
nearly each lies in a different chunk of 32, so one request reads about 11 MB. A peer could have four such jobs running, and a node
with 8 cores has 13 in all. Two liars thus held 8 of them.

Since 9303ae3 a peer's requests wait in line, and take one job at a time. Charging more for each request was the other
option; it was not built, since it would also slow a peer that is catching up, whose reports lie together.
**The gain has not been measured at two million.** Six scenarios that lean on fetching still pass at 50,000.

## The one failure

`lie-in-bouts` failed the campaign's own rule that every lie must reach an honest node. Its third bout began 0.4 s after the cutoff,
in an interval in which `equivocate` forks only batches of passes, and by then there were none: 229 lies sent, none heard, and no fork
seen. Every promise held, but that bout tested nothing. The rule stays. The bout now begins 2.4 s earlier and ends when it did.

## A plan that slipped

The run with a replaced machine was meant to cut two more nodes before the cutoff, so that no total could come without the
newcomer. The cuts waited for the replacement and came 25 s after the total. The record was judged again with only the fault that
really struck in time, which owes more, and passed. So a total that *depends* on an empty node has been shown only with 50,000
meters (`wiped-then-needed`). The new machine did take a full part in the four runs that followed.

## Three tests that had been changed after a first run

- **A full disk** (`crates/bin/gridsum-lab/tests/operating/disk.rs`). The new form is stricter than the old, which looked at three reports and
  passed if they timed out: it counts every ack of every live node. But it could compare the counts before the reports had arrived,
  and never showed that they move. It now waits for the cutoff, and checks that they rise once there is room.
- **The door's forger** (`crates/core/aggregator/src/door/`). The limit went from 64 forgeries to 2,048 with the design, but the test went to
  100,000, and took its other bound from the constants under test. It now pins both ends with written numbers, and checks that a
  gateway which carries the victim's report is no suspect.
- **Tampered reports** (`tests/python/test_live.py`). Sorting is right, and loses nothing. It makes all seven operators damage the same
  report, which is the case that must fail, and the test still demands exactly one finding, and a pass with only two liars.

## The repeat

After the last fixes, a second outsider listed the promises from the documents again, and ran the campaign unchanged at 93c2aa3.
**All 65 runs passed at the first try.** A start at cadd058 was stopped when the simulator found two more bugs; its 12 finished runs had passed.
The ten promises were all in [Promises](../docs/promises.md). Thirteen lesser ones, from the other documents, were not, and now are.

The simulator was meant to yield the machine, and did not: at niceness 19 it still held 15 to 28 of the 32 cores. So this was a test of
overload too. With no faults, totals took up to 14.3 s after the cutoff, where they had taken 0.7 s. No on-time reading was lost to it.

Four changes were also checked, by someone who wrote none of them.

- **The last bout of `lie-in-bouts`** is as strict. It covers all of the old one's time, under the same rules. What it gives up is a liar
  that turns only after the cutoff. So the old timing was played once more, as an extra run beside the six. It passed, with totals after
  36.9 s at worst, and this time the lie was heard, probably because the slow nodes still had passes to write. It did depend on luck.
- **1b36356** is stricter in both tests: it drops no check, pins exact limits, and waits longer before comparing.
- **`little_of_a_flood_is_checked`** went from a bound of 8,000 to 9,728, and rightly. Two flows take two jobs of 2,048 each to become
  suspects, which is already 8,192. The test checks 9,600 of its forgeries, so the slack is one sample. With the pause between samples
  halved it checks 10,248, and fails. It has no lower bound, so it would not notice a counter that stopped.
- **9303ae3** is sound by reading: each finished job starts the peer's next, and the line is bounded. Its test fails if requests are
  started at once. But it counts jobs and not replies, and does not try a fifth request or a second peer. The limit is for each open
  interval. Under this load the campaign cannot show the gain.

## Two million meters again

Another outsider played eight runs on separate machines, six at 2f48d36 and two at d605101.
No promise was broken. A judge written for the purpose also sorted every unsaved reading by its behaviour and the time it was sent.

| faults; no saved reading was lost | cutoff to last total |
|---|--:|
| power cuts to one node, and to both first leaders | 1.9 s |
| power cuts to all seven | 25.0 and 27.3 s |
| `equivocate`, and split three against four | 22.5 s |
| `all`, with the burst in the first 10 s; in the last 5 s | 5.7 s; 13.9 and 19.7 s |
| every link capped at 400 Mbit/s, no liars, the burst in the last 5 s | 41.6 s |
| a machine destroyed and replaced (an earlier run, at 2a8c273) | 0.8 s |

**One run before them was set up wrongly.** Its script let each machine work out time zero for itself. The answers spanned 152 ms, so the seven
committee files differed, and no node accepted another's batches. The script now hands out one time, and the workload, seed and faults are
unchanged. Nothing was acked, which is right. But the nodes reported themselves ready and their peers up, and logged no reason.

**Two kinds of `late` looked wrong.**

- Under `all`, 35, 39 and 25 readings were `late`, some sent 13 s before the cutoff. Each was from a meter that signed two. The likely cause
  is that a meter says `late` when its three rejections disagree, and liars can make them. No promise covers such a meter, but `conflict` is
  the true reason, and the checker's `true-reason` lets either pass.
- In one burst in the last 5 s, about 600 readings that were due before the cutoff left 5 to 7 ms after it, because the fleet lagged.
  No honest reading that left by the cutoff was refused.

**A power cut to all seven across the cutoff costs more than it did:** 25.0 and 27.3 s, against 15.8 s at 2a8c273. In the first, nodes were back
8 s after the cutoff, kept their doors open until 20 s, and then counted for 4 s.

## Three more passes

The door, fetching and batches then changed, so outsiders played the campaign again after each fix, eight runs at a time on 32 cores.
Six scenarios were added after the first pass. In the three passes, of 32 million saved readings none was missing from a published list.

| commit | beside it | totals with no faults, at worst | passed | failed |
|---|---|--:|--:|---|
| e07d672 | the simulator and other work | 76.7 s | 64 of 65 | `eight-undecided` lost 2 readings |
| 2f48d36 | the same | 57.7 s | 71 of 77 | `ack-and-drop-kill-three` and `equivocate-kill-five` lost 2 and 5; two late strikes; `patchy-wiped-needed` twice |
| d605101 | a build, and three small runs | 1.9 s | 75 of 77 | one late strike; `patchy-wiped-needed` once |
| 5e01d5d, [a fourth](#the-last-pass) | `scripts/load full-links` | 2.3 s | 76 of 77 | `rush-phantom-slow` published nothing |

**The third pass was the easiest,** so it says little about the fixes. The load average hides that: it passed 340 in each.

**The door shut on the node's own queue** in the first pass. [2f48d36 mends that](full-links.md#a-fifth-step), and the scenario has passed four times since. We
also tried it on both commits with all seven nodes on one core. That showed nothing about the door, as both ran out of time. But the fix may have a price there:
it saved 71,072 readings and published no interval, with 1.2 GB a node, against 239,174, one interval and 0.7 GB before.

**Starved nodes were killed before reports reached their disks** in the second. The meters had died after one send, 1 to 2.4 s earlier. We blamed
the signature checks, which ran at low priority, and d605101 gives them threads of their own. **That helps, but does not close the gap.** The four scenarios
that had failed passed at a load of 55 to 130, which is too light to tell. So both commits were played side by side, once beside the simulator and
the test suite, and once with 64 busy loops as well. In the second pass the slowest 1% of acks had taken 27 to 38 s.

| on-time readings lost, none of them saved: 2f48d36, d605101 | acks take 39 to 47 s | acks take 93 to 110 s |
|---|--:|--:|
| `ack-and-drop-kill-three` | 8, **0** | 22, 21 |
| `equivocate-kill-five` | 43, **0** | 121, 121 |
| `kill-five-wipe-two` | 85, 104 | 121, 121 |

Each figure is one run, and 121 is every reading at risk. `rollback-beside-liar` lost none. In `kill-five-wipe-two` nodes spent up to 5 s recovering from one kill before
the next, but why the fix does nothing there was not found. No node can keep what it has had no time to write, and
[the threat model](../docs/threat-model.md#where-the-promises-end) says so; the checker still counts it as a failure.

**The lab strikes late** on a starved machine, by 2.1 to 3.1 s in the passes and up to 9 s beside the busy loops. One thread takes snapshots, kills and reaps
in turn. Those runs broke no promise for it, but they count as failed. The lab was [mended afterwards](#mended-afterwards).

**`patchy-wiped-needed` asked for too much, and found an edge.** Node 1 is wiped in the burst and two others die for good. All five that were left waited
for node 1's lane, and the interval, with 24,000 saved readings, was never published. Node 1 had passed reports that only it held. With 2,000
meters the stall repeats; it goes if a second node gets those reports; and it ends 2 s after a sixth node returns, with every saved reading listed.
Sealing on four lanes would let liars drop readings. A wiped node is one of the two faults, so nothing was owed, but the documents did say that five who can talk are enough.
They no longer do. In the replacement the same faults strike, node 4 returns at 90 s, and both judges demand all that they did. The later two totals must
be out before it returns, so they still depend on node 1. Both runs passed. With one worker the stall comes only sometimes.
Someone who did not write the replacement checked it, and asked for one change. It had killed nodes 4 and 6 in two steps, and now they die together, as in the
original. Both runs of that form passed at 5e01d5d, and in both the first total waited for node 4.

**`scripts/load full-links` failed at 45 Mbit/s** at d605101, on a nearly idle machine: 142 on-time readings were left out. Nearly all were sent at two instants, so probably
in two stalled uploads. The doors shut 54 to 75 s after the cutoff with the link still full. That fits the limit and not a lull, though the log does not say
which. Totals took 90 s, where they [had taken 79](full-links.md). This rate lies at the limit's edge, and one run cannot say whether a later change or chance tipped it. 5e01d5d [gives the door more time](full-links.md#a-sixth).

## The last pass

The campaign and `scripts/load full-links` were each played once at 5e01d5d, side by side, at a load that passed 300. Each failed once, and neither was run again.

**Two liars stopped the totals** in `rush-phantom-slow` with one worker. That is within the two faults, so P6 is broken, and so is the checker's `final-answer`:
144,285 saved readings got no total, and 1,881 others no answer.
In all three intervals nodes 1 and 3 shut their doors within 8 s of the cutoff, and then stayed in `Settling` until the run ended, two minutes later. They entered it
with 2,600 to 16,200 reports certified, and the other five sealed with about 48,600. Most readings were saved by nodes 2, 4, 5, 6 and 7, so with both liars' acks.
The nine empty intervals that followed were all finished. The scenario had passed its four earlier runs, and passed here with three workers.

**The cause was not found at first.** The doors shut long before their limit, which is all that 5e01d5d changed, so the fault is probably older. Liar 6 sent 1.3 GB, and nodes 1 to 3 each
received about 700 MB where the others got under 250. Our guess is that 1 and 3 stopped following honest lanes, in the code for short batches, pulls and forks.

**A better guess is that nodes 1 and 3 had no link.** They stuck at the same counts in every interval, as each would if it lacked only the other's lane. The
network library turns away a peer that it is itself dialling, and we redialled within 0.5 to 1 s. Where a failed handshake takes longer, both ends are always dialling.
The record cannot prove that this happened, but the bug is real: a node that was restarted behind 300 ms each way had no link at all 16 s later, three times
of three. With the pause doubled (b9be252) it had three links in two runs, and enough in the third. **That is a relief and not a cure:** links with more than about
half a second each way should still hang, and a restart may now take a second longer, which was not measured. The cure is for only one of each pair to dial.

**The scenario failed again at b9be252,** this time with three workers, in a whole campaign of which the other 76 runs passed. All three intervals came out together,
the first 124.5 s after its close. That would fit a link that formed at last, but we did not confirm it then. [Dialling](dialling.md) has the cure.

**The fix to the door did not make 45 Mbit/s pass.** No living meter's on-time reading was called late, where 137 had been. But totals came 129 s after the close, and
2 readings of meters that died mid-send were left out, probably because they were still on the link when the doors shut. Half of the acks took 82 s, against 50 s at d605101
on an idle machine, so the two runs do not compare well. At 200 and 70 Mbit/s it passed, with totals 13 and 34 s after the cutoff.

## Mended afterwards

**`late` for `conflict` came from the lab's record.** With 4,000 meters, three in ten of them hostile, `censor` gave 31 such rows in three intervals. `all`, `ack-and-drop` and
no liar gave none. In 10 of the 31 the meter's other reading was counted, when every honest node says `conflict`, so a meter that asks all seven cannot
hear anything else. But a `conflict` meter first sends each reading once, to only three or four nodes. One liar among them is enough for three rejections that disagree, and
the fleet kept whichever send ended first. It now takes the reason from the later send to all. The same scenario then gave none.
A meter can still hear `late` when neither reading is counted, since a node that answers from the list alone knows no more than that. Guessing
`conflict` from fewer than three would let two liars accuse an honest meter.

**The supervisor now only sends signals.** Each process has a thread that starts, reaps, copies and wipes in order, and sampling has another. A restart
can still be late, but it no longer holds up a strike. The test hangs one node's snapshot on a pipe, and another node must still be struck.
With two committees of three workers each on one core, side by side, the old lab struck four faults 17 to 20 s late, and the new one 0.3 s at worst. Neither committee
had the CPU to publish by its deadline; with all cores the same scenario passed.
Someone else read the change and found it looser in three ways: a node that crashed just before its kill went unnoticed, and a kill could come before the restart or the
snapshot that it was meant to follow, and still be recorded as on time. Now any death but by our signal fails the run, and such a kill waits, and is recorded late.

**A node names the peers whose committee file differs,** in its log and as its reason for not being ready. The fingerprint rides on the message that peers
already send twice a second. A message of its own would have suited older builds, but would have changed what every seed of the simulator plays.

## Every run passes

Another outsider listed the promises again, added three scenarios, and played everything once at 9368f83. **All 83 runs passed, and so did `scripts/load full-links`,** which
ran afterwards and not beside them. The load was about 210, and totals with no faults took 1.2 s at worst, so like the
third pass this was an easy one. It does not show that starved nodes have stopped losing unsaved readings.

**The campaign had found the bug in [dialling](dialling.md) by luck,** since no scenario made a slow link form anew while it was needed. The three `far-*` scenarios do. With one worker, a build
from before the cure published nothing in any of them. At c7a3ef0 all six runs passed.

**They also showed that timeouts grew too slowly.** Over links of a second each way, a decision took up to 16 failed views. In an extra run with a cutoff of 60 s, the totals came 111.8 s
after the close. With [timeouts that double sooner](agreement.md#how-soon-to-lengthen-the-timeouts), the same run took 94.3 s.

**Four changes to tests were checked.**

- **30cf602,** the supervisor that only signals, was [looser](#mended-afterwards), and **0b0fbcf** mends it. A node that was made to crash 50 ms before its kill failed the run
  in one try of three between the two, and in six of six after. The older lab caught two of three, so it had a gap too. In the final pass every fault struck within 24 ms, and the
  nodes' logs show all 441 restarts that were due.
- **49d39f0** is as strict. It replaces only a rejection that had no reason, by one that three nodes gave and the checker still judges. A report that is both saved and rejected still fails the run.
- **`nothing_is_fetched_while…`** now expects fetching to resume 2.5 s later. Its window is still 500 ms wide, and lies where the new rule puts it.

## After the last change to the door

At 6c1604e another outsider listed the promises, added five lesser ones, and played everything once.
`scripts/load full-links` passed, and so did four runs of two million meters under power cuts, a split and a lost disk. Two runs failed, and neither was played again.

**The fleet sent late** in `patchy-equivocate-cut` with three workers, so the campaign ended at 82 of 83. At a load of 210, readings due at 7.58 s left at 8.03 s, after the cutoff.
Every honest, living meter whose reading left in time had it saved. The timetable is one thread, which competed with the nodes of eight runs; 30acd61 lets it go first, where the system allows.
Side by side, eight runs each, the worst lag fell from 188 to 1,487 ms to 22 to 210 ms. Another outsider found the test as strict as before, and played the campaign: 83 of 83. One run still lagged 592 ms,
away from a cutoff, so it can happen again.

**Liars beside narrow links missed the deadline** with two million meters. Each had been tried at that size, but not both at once. The scenario was chosen to try the door's
new rule: two `phantom` liars, so that every honest node is needed, and one of those with half the others' bandwidth. In the three quarters of the record that survive, no reading was called late.

| | the node with 300 Mbit/s | the four with 600 |
|---|--:|--:|
| door shut, after the cutoff | 51.0 s | 30 to 32 s |
| sealed | 53.1 s | about 51.2 s |
| began to decide | 65.0 s | 56.2 s |
| received from peers | 1,006 MB | 678 to 800 MB |
| lanes pulled; ids asked for | 578; 1.5 million | 538 to 655; 0.8 to 1.0 million |

Totals came at 66.8 s, where 60 are allowed. The uploads are 1,400 MB, so peers added half as much again or more. Both liars' lanes had forked, and the slow node traced 2,004
batches. Our guess is that it spent those 12 s fetching what the liars' seals reach; that was not confirmed. Nor do we know whether earlier commits do better. [Narrow links](narrow-links.md) takes it further.

One of the fleet's four machines was lost before it handed in its record. Its meters are on the list in the same proportion as the others, 99.5%, so it had probably finished sending.

## After narrow links were mended

At 054bbf5 another outsider listed the promises, added three lesser ones, and played the campaign, `scripts/load full-links` and 14 runs of two million meters. **Nothing failed.**
[Earlier results](earlier-results.md#on-separate-machines) has the figures. The run that had missed the deadline was played three times, a number fixed beforehand: 54.9, 54.4 and 57.8 s, where 60 are allowed.
Six other strategies then met the same links, once each, in case the cure fitted only `phantom`. They took 43.5 to 53.8 s. In none of these nine runs did the narrow node seal within 42 s,
so most of the time is the link's.

In two of them 88 and 29 honest readings were late, rightly: the fleet lagged, and they left 3 and 11 ms after the cutoff. In the campaign, `far-all-restart` with three workers took 65.6 s
for its first interval, against 52.0 s before. All seven are faulty in that interval, so no deadline is owed. One run cannot say whether that is chance.

**The changed tests were checked,** by reading, except for the seeds.

- **cbdeaad** only holds its ports longer. **87bd241** is stricter: all seven must serve the totals, in the time that one had.
- **6146821** and **2f802f6** drop no assertion and widen no limit. The town now reads every interval's totals, and the disk test checks two checksums. Their waits do give up
  something that was only ever tried by accident: a change that is proposed while nodes are still starting.
- **9631b6b** alone was looser, since a liar that obeys the limit on batches does not test it. With **d95ffaf,** odd intervals play the original exactly. So `shun` is as strict in
  any run of two intervals or more, as in the tests and the campaign. A run of one interval plays only the new form.
- **The mutants** are as strict. The two new seeds must break the same rules, and the moved edit plants the same fault. All three were caught, in a weakened build from shortly before the final
  commit. With nothing planted, that build and the final one pass those seeds with the same counts.

## After the limit on unanswered requests

At d47ba84 another outsider played the campaign, `scripts/load full-links` and [five of those 14 runs](earlier-results.md#on-separate-machines), once each. **Nothing failed,** and the five times were within 1.2 s of the
first ones before. In the `phantom` run 189 honest readings were late, rightly: they left 7 ms after the cutoff. The five runs used gateways, so they show that the limit
does no harm there, and not that it helps two million meters that send directly.

## After the cutoff became exact

Another outsider [checked the tests that had been replaced](replaced-tests.md), held the list in [Promises](../docs/promises.md) against the checker's rules, and played
the runs below, once each. A record can judge P1 to P3 and P5 to P10, and P4 only by what was published. Of the lesser promises these runs try four: the cutoff is exact,
no sender moves the deadline, a cutoff that fits the link loses nothing, and a gateway changes no answer. **No saved reading was lost, and no total was wrong. One run missed the deadline.**

**Two million meters, with real power cuts** (4389648). Seven machines with 8 cores were 50 ms apart, and eight more played meters. These sent over 37 s, with the cutoff at 40 s;
0.5% died mid-send, and 0.2% were late. Both runs passed both judges.

| path | faults, in seconds after the close | saved | of those, lost | cutoff to last total |
|---|---|--:|--:|--:|
| direct | power cut to all seven from 11 to 14, and from 37 to 43 | 1,968,294 | 0 | 10.6 s |
| gateways | `ack-and-drop`, and a power cut to three others from 13 to 17 | 1,986,384 | 0 | 0.5 s |

In the first, 19,698 readings sent from 36 to 37 s were told `late`, rightly: the power went before they were on a disk, and came back after the cutoff. In the second, another cut was meant for the close, and came after the totals.

**Two more runs were spoilt by their timetable,** a split on the direct path and the first run again with uploads. The later began while the earlier's meters still waited for answers, and handed its outcomes to the wrong observer.
The checker failed that record on six rules, as it should. We know that it was mixed because it counts no datagram, and ended 184 s after its close, when the later run did. Neither says anything about the committee.

**`scripts/load full-links`** passed all 12 runs at 7cf1c20. With the cutoff that the rate calls for, no reading was late, and totals came within 0.4 s. The floor on saved readings was added meanwhile; each rushed run saved at least 1.8 times as many.

| rushed: saved of 50,075, and cutoff to total | 200 Mbit/s | 70 Mbit/s | 45 Mbit/s |
|---|--:|--:|--:|
| uploads | 21,728; 3.2 s | 9,873; 4.6 s | 5,716; 5.6 s |
| datagrams | 39,499; 9.0 s | 20,450; 18.9 s | 15,588; 29.3 s |

**Part of the campaign** was played with the margin of 250 ms restored, on seven cores of a machine whose load was 40 to 160. The builds were those of 0.2.0, a few commits apart.

| scenario | workers | worst cutoff to total, s: gateways | direct | batched |
|---|--:|--:|--:|--:|
| `rush-phantom-slow` | 1, and 3 for batched | 19.2 | 18.9 | 19.4 |
| `rush-censor-pause` | 1 | 13.1 | 10.0 | |
| `patchy-equivocate-cut` | 3 | 8.6 | 18.4 | 8.5 |
| `ack-and-drop-kill-three` | 3 | 30.6 | 7.4 | 7.1 |
| `far-all-restart`, the two intervals that have a deadline | 3 | 44.3 | **61.3, failed** | |
| the same, after the fix | 3 | 42.9 | 39.5 | 36.9 |

**One dropped request cost 32 s.** In the failed run, one honest node sealed 35 s after the cutoff and the others after 11 s, and two liars made it necessary. A build that logged every request that was given up showed why, and took 82 s.
Requests for reports had gone unanswered by honest peers, probably because their links had not formed yet. The [scheduler](one-scheduler.md) gave such a request eight times its patience, which on these links is 4 s.
It now gives four times, and a second: 17 s here, and 2 s on ordinary links, as before. With that change the logging build took 32 s, though the machine was also less busy.

We first guessed that stale replies to pulls barred peers from being asked again, and then that a peer's full queue had dropped the requests. A count of the second found none.

**What is left.** On such links 19 to 23 s go in failed views. And a branch is asked of every peer in turn, where each liar can hold it up for 4 s: in the logging build that once cost 14 s. With the 17 s, all three together would come close to the deadline.
Before the scheduler, the slowest interval that had a deadline took 35.3 s.

**One figure was [explained only later](timeouts.md#the-interval-that-took-152-s).** The first interval of `far-all-restart` has no deadline, since all seven are faulty in it, and took 46 to 74 s in seven runs. Through gateways, after the fix, it took **151.8 s.**
The run passed, so its logs were deleted, and a repeat that kept them took 57.2 s. The campaign's two runs through gateways also saved 10,000 to 20,000 fewer readings than the direct ones, all of which the rules excuse.

## On the final code

These are runs of 9dcf6e3, once each. Earlier, at ee1a301, 83 of the campaign's 88 runs with one worker were played on the direct and batched paths, each on 8 cores of its own, and all passed.

**Through gateways, 26 of 27 scenarios passed,** with six at a time on 32 cores. `lie-probe` failed. In its third interval 2,176 readings, sent in the last second or so before the cutoff but outside the margin of 250 ms, were told `late`.
None had been saved, every total was exact, and none that was sent 3 s or more before the cutoff was lost. So the promise as it is worded held, and the campaign's stricter rule did not.
We suspect that a starved gateway was slow, perhaps in [asking about tickets first](outside-attack.md#junk-at-a-gateway), which adds a round trip. That is not confirmed, nothing was changed, and the run was not repeated.
It was [traced later](late-through-gateways.md), and the suspicion was mostly wrong.

**Two million meters on separate machines,** set up as in the last section, were played by yet another outsider. All four runs passed the checker. The second judge passed the first three, and did not finish the last.

| path | faults, in seconds after the close | saved | of those, lost | cutoff to last total |
|---|---|--:|--:|--:|
| direct | `equivocate`; three split from four, from 12 to 48; a power cut to one from 25 to 28 | 1,987,018 | 0 | 18.8 s, which is 11 s after the healing |
| batched | power cut to all seven from 10 to 13, and from 36 to 42 | 1,936,651 | 0 | 9.3 s |
| direct | one loses its power and its disk from 12 to 15; another is paused from 30 to 46 | 1,988,249 | 0 | 0.66 s |
| direct | power cut to all seven, as above | 1,935,934 | 0 | 10.1 s |

In each run that cut all seven, about 52,000 readings sent from 36 to 37 s were rightly told `late`, as no node was up until after the cutoff.
With more than two faults, direct meters waited long for their acks: 84 s (p99) in the split, and 37 s after the power cuts, against 10 s in uploads. We suspect their slow polls after the cutoff.

## On version 0.3, after the fixes

At e8343995, 99 of the 380 runs were played: each of the 49 scenarios at least twice, turning through the paths and the numbers of workers.
**96 passed and three failed.** In none was a saved reading lost or a total wrong. All had 50,000 meters, and shared nine cores of a busy machine. The nodes' data was in memory, so a sync cost nothing.

**The three failed while we played five runs at once,** which was our mistake. A run with three workers takes 110 to 340 s of a core, most of it in its bursts.
For those 200 s the nine cores were idle for under 1% of the time, and the nodes of these runs needed 4 to 9 s to get ready. From then on we played two at a time, and a third only while the cores were mostly idle.
To tell starvation from a bug, each of the three was then played once more, unchanged. Those runs passed, and do not undo the failures.

| run, with three workers | what broke | worst cutoff to total, s: five at once | played again |
|---|---|--:|--:|
| `patchy-probe`, gateways | the deadline of 60 s | 78.4 | 13.4 |
| `rush-phantom-slow`, relayed | the same | 100.8 | 12.2 |
| `wipe-one-worker`, batched | the same, and 150 readings were not counted | 81.9 | 0.8 |

In the first and the last, the logs show the time going before the seals, and the decisions taking a second or two.
The 150 readings were in time by the campaign's margin of 250 ms. None was saved, and none was sent 3 s or more before the cutoff, so that promise held as it is worded.
Of the 119 whose meters lived, most were sent about half a second before it. **We did not find out where they waited.** We suspect the fleet, whose uploads are written at an ordinary priority after a send has been dated. A record cannot tell that from a node that read them late.

`lie-probe` through gateways, which failed on version 0.2, passed with three workers.

The table has every run that was played, by path and workers, with its worst time from a cutoff to the totals, in seconds. An empty cell was not played.
Long times that passed are of intervals with more than two faulty operators, of very slow links, or of runs that shared the cores with a heavy one.

| scenario | batched, 1 | batched, 3 | relayed, 1 | relayed, 3 | direct, 1 | direct, 3 | gateways, 1 | gateways, 3 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `a-worker-each` | | | | | | 4.6 | | 16.6 |
| `ack-and-drop-kill-three` | | | 8.9 | | | 6.7 | | |
| `burn-pause` | | | | 40.5 | | 23.3 | | |
| `calm` | | | | | | 2.8 | | 4.3 |
| `censor-on-slow-links` | | | | 1.1 | | | 7.0 | |
| `eight-undecided` | | | | | 89.9 | | 91.2 | |
| `equivocate-kill-five` | | | | | 6.9 | | | 7.7 |
| `far-all-restart` | | 34.2 | | | | | 31.8 | |
| `far-healed` | | 41.6 | | | | | | 32.7 |
| `far-restart` | | | | | | 22.7 | | 21.7 |
| `isolate` | | | | | 1.3 | | | 4.9 |
| `kill` | 1.0 | | | | | | | 4.4 |
| `kill-all` | | 31.0 | | | 6.3 | | | |
| `kill-five-wipe-two` | | | | 11.7 | 6.6 | | | |
| `kill-one-slice` | | 88.4 | | | | | | 18.4 |
| `lie-ack-and-drop` | | | 0.2 | | | | | 3.0 |
| `lie-all` | | | | | 1.5 | | | 36.5 |
| `lie-ambush` | | | | | 2.5 | | 2.6 | |
| `lie-bad-sums` | | | | | 0.3 | 0.5 | | |
| `lie-burn` | | | | | 1.7 | 2.8 | | |
| `lie-censor` | | 3.5 | | | 1.0 | | | |
| `lie-equivocate` | 0.4 | | | 0.9 | | | | |
| `lie-flood` | | | 1.8 | | | 6.8 | | |
| `lie-in-bouts` | 1.0 | | | 0.9 | | | | |
| `lie-phantom` | 0.4 | | | | | | 7.1 | |
| `lie-probe` | | | | | | 10.9 | | 13.4 |
| `lie-shun` | 2.0 | 34.7 | | | | | | |
| `lie-smuggle` | | | 1.9 | 2.9 | | | | |
| `lie-stall` | | | | 3.2 | 3.3 | | | |
| `partition` | 0.9 | | | | | 0.9 | | |
| `patchy-equivocate-cut` | | | | 25.5 | | | 8.7 | |
| `patchy-holders-killed` | | 29.0 | | | | | | 6.4 |
| `patchy-probe` | | | | | | 5.5 | | **78.4, failed;** 13.4 |
| `patchy-wiped-needed` | | 85.9 | | | | | 89.7 | |
| `pause` | | | | 0.7 | 0.9 | | | |
| `pause-all` | 3.5 | | | | | | 3.9 | |
| `rollback` | | | 0.8 | | | | 1.3 | |
| `rollback-beside-liar` | 0.7 | 0.9 | | | | | | |
| `rush-censor-pause` | | | | 7.5 | | 38.6 | | |
| `rush-phantom-slow` | | | | **100.8, failed;** 12.2 | | | 11.3 | |
| `shifting-partitions` | | | | 59.2 | | 28.6 | | |
| `skew` | | | | | 0.4 | | 0.4 | |
| `slow` | | 4.1 | 3.1 | | | | | |
| `sparse-all` | | | | 1.5 | | | 2.2 | |
| `split-all` | | | 33.4 | | | | | 34.4 |
| `split-equivocate` | | | | | 17.9 | 29.1 | | |
| `wipe` | | 2.8 | | | 0.9 | | | |
| `wipe-one-worker` | | **81.9, failed;** 0.8 | | | | | | 8.2 |
| `wiped-then-needed` | | 0.7 | | | 0.7 | | 0.9 | |

### The 150 readings

Someone else later read the record of `wipe-one-worker`, and the uploader's code. **It points to the fleet, which was starved, and not to the nodes.** All 150 are of interval 1, when 540 to 770 threads were waiting for nine cores.

- **The fleet's uploads were late.** A batch should leave after 5 ms, and is full at 1,024 reports, which here took half a second. A worker that missed no upload fetched about 190 reports. Six fetched 1,212 to 1,219, and one 2,237, which is one full batch more, or two. So batches filled, and their timers were at least half a second late.
- **The 119 living meters are one batch.** They are exactly the last 119 of one slice, sent from 551 to 501 ms before the cutoff, and every living meter before them was counted. No later report came to fill that batch, so it had to wait for its timer. No node admitted it.
- **Each of the 31 dying meters needed a timer too,** since a batch is for one set of operators, and theirs never fill. They were sent up to 1.6 s before the cutoff. Three were for all seven operators, of which four admitted reports that were sent later.

This is an inference. The record has no packets, so it cannot show when those bytes left. A real gateway has the same uploader, and would lose as much if it were as starved.

### On a busy disk

Two older runs through relays [had failed on a busy disk](bugs/bug-slow-start.md), and nobody noted which. So three of the 13 with kills or lost disks were played on a4440235, once each: those that kill five or more.
Their data was on a real disk, where three writers rewrote and synced 256 MB each without a pause, at 3.8 GB a second in all. **All three passed,** with 50,000 meters and one worker.

| scenario | saved | on time, and not counted | cutoff to totals, s |
|---|--:|--:|--:|
| `kill-all` | 141,099 | 0 | 0.5, 16.6, 0.6 |
| `kill-five-wipe-two` | 141,215 | 0 | 1.4, 11.2, 0.6 |
| `equivocate-kill-five` | 143,246 | 0 | 0.9, 10.8, 0.7 |

In each second interval the nodes are down until after the cutoff. A restarted node served 0.8 s after its start as a rule, and 5.1 s at worst.
This disk stayed quick: a small sync took 26 ms as a rule, and 0.26 s at worst. So it may be an easier test than the one that failed. The check's `slow-restart` plays a sync of the filesystem that takes 15 s.

## Wrong guesses

- We expected a committee that loses one worker at each of six operators to go on, since no slice had lost more than two. Readings are
  counted, but totals wait for the workers to return (4.7 s here), because an operator signs only with all of them. The checker's rules say so.
- We expected the power cuts to find something. With all seven cut twice under 53,000 readings a second, they only cost time: the
  slowest ack took 18 s.

## Every check's last result, at 3acd3b40

The first two rows are of that commit, and the next three name theirs. The rest are from 98886d6b or earlier.

| check | what it plays | result |
|---|---|---|
| `scripts/test` | every test that this page names, but the firmware's | All pass. |
| `scripts/firmware` | the firmware's, in an emulator | All pass. |
| [`tests/promises/run`](../tests/promises/README.md) | real processes that fail under load, judged from the wire | [All 130 cases](promise-check.md#all-130-cases-on-the-rebuilt-data-path) were played with seed 0, spread over three builds up to b8f8705c, and 13 with a fresh seed. After the last fixes only `liars`, `liars-haul` and `relayed-busy` were played, and they kept every rule. No saved reading was lost, no total was wrong, and no two differed. One found on-time readings left out, and one counted meters without a receipt; both are fixed. **Four cases broke a rule that is not mended.** In one, totals were late: five nodes first started within an interval, while two were away. In three, faulty relays cost a mesh's meters over half of their time. [Without anchors](promise-check.md#all-104-cases-with-seed-701), an older build gave two totals beside two liars, after a resumed machine, three restored ones or an early spare. |
| `gridsum-lab simulate`, `scripts/mutants` | fresh seeds; planted bugs | Of 20,000 fresh seeds on b25503ae, one failed, by [a late receipt](bugs/bug-copy-gives-liars-second-turns.md), which is now fixed. On a4440235, 2,000 more passed, and seeds caught 62 of the 67 mutants. [Direct tests catch the others](where-things-stood-at-cc2582cd.md#not-run). |
| `scripts/campaign` | every fault and lie, with 50,000 meters | At e8343995, [99 of the 380 runs](fault-campaign.md#on-version-03-after-the-fixes) were played, on all four paths, with one worker and with three, and every scenario at least twice. No saved reading was lost, and no total was wrong. 96 passed. **Three missed the deadline,** by up to 41 s, while five runs shared nine cores. One of them also left out 150 unsaved readings that were sent in the last 3 s. Each passed when played once more with fewer beside it. Earlier, through relays, two of 46 runs failed on a machine whose disk was busy: restarts took up to 18 s, and on-time readings were told `late`. At a4440235, [three runs that kill five or more](fault-campaign.md#on-a-busy-disk) passed on a disk that was kept busy. |
| `scripts/load full-links` | links that are too slow for their burst | All 12 runs passed on version 0.2. The three through relays pass on version 0.3. Still narrower, [links](earlier-performance.md#links-that-are-too-narrow) met the deadline, but lost some dying meters' readings. |
| separate machines | two million meters, with liars and power cuts | No saved reading was lost, and no total was wrong. [Ten independent runs](fault-check-relayed.md) of the sharp burst pass `gridsum-lab check`. So do [three more](fault-check-relayed.md#again-after-the-slower-ticks-the-slices-and-the-mirror) on the later code, though in one of them a fault came before any receipt. With the power cut to all seven across the cutoff, totals came after 15 s. |
