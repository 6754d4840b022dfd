# Checking the promises under faults, through relays

**A record** of runs on builds before the release of 0.3.0. [The promises](../docs/promises.md#latest-results) has the latest results.

**Problem.** Meters now send through relays, a node with a lost disk sits out, and the timeouts of the vote are new. Earlier power cuts on separate machines had tested none of that.
So someone who wrote none of it listed the promises, recorded what two million meters sent and got back while nodes failed, and held each record to the list.

**Result.** Six runs of `ebe0650`, each played once. **No saved reading was lost, no total was wrong, and every living meter was saved.** Receipts are slow under faults.
Of six changes to the simulator's tests, [one is weaker](#changes-to-the-simulators-tests), and two are looser than they need be.

## What is promised

| promise | made in | what a record must show |
|---|---|---|
| A saved reading counts once, and an ack follows the sync. | P1, [protocol](../docs/protocol.md#saving) | Five ackers mean `saved`. Each saved id is on its district's list once, whatever lost its power. |
| Totals are signed, exact and unique, under partitions too. | P2, P3, P8 | Five signers, the sum of the scenario's own values, and one version from all seven nodes. |
| Small and dark districts are refused. | P5 | The status of each total, and what the system's total covers. |
| With two faulty, totals come within 120 s, and what was sent 3 s before the cutoff counts. | P6 | The times, and no living meter unsaved. |
| Every living meter is answered, and a rejected reading is not counted. | P7 | No `none` from a living meter, and no `late` on a list. |
| Kills, pauses, partitions and restarts cost only time. All seven may restart at once. | P9, [protocol](../docs/protocol.md#restarts), [README](../README.md#what-you-can-rely-on) | Totals come with nobody's help, and every honest node serves them. |
| A wiped node sits out, counts as one fault, and fetches the totals. A torn file needs no person. | P9, [operating](../docs/runbooks.md#a-lost-disk) | The same, with no `rejoin`. |
| Liars cannot drop what reached three honest nodes. Lying relays keep no living meter out. | P10, [protocol](../docs/protocol.md#relaying) | Whatever three honest nodes acked, or a dying meter sent to three faultless ones, is listed. |

## The runs

Two million meters on 24 machines sent through relays, in the sharp burst, and 10,000 of them died mid-send. The cutoff was 60 s. Each aggregator had a virtual machine with 8 cores, 50 ms from the others,
and operator 2's is known to be slow. A power cut drops the writes that were not synced. Those at 8, 59.8 and 61 s were preceded by SIGSTOP, to fix their moment.
No fleet lagged by more than 88 ms, or dropped a datagram at its own sockets.

Each record was judged by `gridsum-lab check`, and by a second checker of 73 lines that was written from the file formats and shares no code with it. The second was first seen to fail a small record
with a line taken from a list, with one copy of a total changed, and with a saved reading called late. **All six runs passed both.**

| run | faults, in seconds after the close | saved before each cut | saved in all | lost | cutoff to last total | wait for a receipt: median, p99, longest |
|---|---|--:|--:|--:|--:|--:|
| 1 | Power cut to all seven from 2 to 8, and from 61 to 64. | 44,132; all | 1,990,198 | 0 | 0.4 s | 22.0, 33.8, 35.2 s |
| 2 | 4 and 6 play `ack-and-drop`. 1 and 2 are split off until 16. Power cut to 3, 5 and 7 from 8 to 20, and to all seven from 59.8 to 64. | 0; 1,728,625 | 1,990,000 | 0 | 14.9 s | 47.1, 82.8, 159.8 s |
| 3 | **Only two liars:** 4 and 6 play `all`. | | 1,990,046 | 0 | 1.6 s | **14.5, 28.7, 43.9 s** |
| 4 | 3 loses its power and its disk from 3 to 8. 5 is paused from 1.5 to 70. | 68,784 | 1,990,597 | 0 | 0.5 s | 15.1, 29.9, 32.0 s |
| 5 | 1 and 2 are split off until 13. Power cut to all seven from 12 to 16, in which 4 and 6 lose their disks. 1, 2 and 3 are split off from 58 to 66. | 939,356 | 1,990,089 | 0 | 16.6 s | 18.0, 45.9, 49.9 s |
| 6 | 4 and 6 play `equivocate`. 1, 2 and 4 are split off from 3 to 66. Power cut to 3 and 7 from 59.8 to 65. | 117,613 | 1,990,077 | 0 | 22.8 s | 76.1, 110.8, 145.1 s |

The deadline was owed only in runs 3 and 4, but all six met it. The liars' own counts show lies sent and heard in each of their runs, and each wiped node logged that it sat out.

**Run 5 is the hardest test of the syncs.** Every receipt given before the cut was signed by 3, 4, 5, 6 and 7, and two of those then lost their disks. So the passes of 939,356 saved readings
survived only on three disks that had lost their power in mid-burst, and their meters had no reason to send again. All were counted.

**Two cuts tested less than was meant.**

- Run 1's second cut was meant for 59.8 s, but our schedule slipped, and it struck 0.6 s after the totals. It tore at least one node's file of the list, which the node logged as damaged. A second observer then fetched the same totals
  from all seven, and the same list. The record passed with the planned time and with the true one. Run 2's last cut was moved from 60.3 to 59.8 s beforehand, to cover the cutoff.
- Nothing was saved before run 2's first cut, since the side with five nodes had only three honest ones.

## What is slow

No promise limits these, but a meter's battery and an operator would notice.

- **With two liars, or two nodes out, 70% of meters wait over 10 s for a receipt** (runs 3 and 4). In run 3 a meter sent 1.7 datagrams.
- **After a stall, the last receipts come long after the totals:** 85 s later in run 2, and 63 s in run 6. Only 108 and 476 came more than 120 s after the close. The nodes were idle by then.
  A meter asks one relay at a time, up to 30 s apart, and a lying relay uses up its turn, which would explain it. We did not trace a single meter.
- Totals came 10 s after the healing in run 5, where the wiped nodes led the first two views, and 17 s after it in run 6, where most reports were still to be certified.

One message misled. In run 3 every honest node logged, as an error, that `operator 4 speaks 97` and that whoever has the lower number must upgrade. The liars had sent junk. It now says that it cannot tell the two apart.

## Repeated on a later build

After the fixes to relays, and with certified changes merged, someone else who wrote none of the code played four more runs, once each, on `4a93d89`. All pass `gridsum-lab check`. No saved reading was lost, no total was wrong, and every living meter was saved.

| run | machines for meters | the second checker | cutoff to last total | wait for a receipt, p99 |
|---|--:|---|--:|--:|
| run 5 again, with 1,040,452 readings saved before the power cut | 24 | passes | 13.9 s | 35.1 s |
| one liar, and one node down at a time | 24 | **fails one rule** | 1.4 s | 18.8 s |
| the same | 400 | **fails the same rule** | 2.6 s | 44.9 s |
| no faults | 400 | ran out of time | 0.5 s | 25.9 s |

The rule is that every honest node serves the total. Operator 6 is down until 90 s, and the observer stops before then, so the record cannot show it serving. Its log has it taking the totals from a peer at 94 and 95 s.
In the run from 400 machines it was asked at 112 s, and gave the same signed total as the others. Nothing was changed or played again.

## Not tested

No meter was late or hostile, and none was told `late`, so P7's rejections and P10's ranges had no case. Each run had one interval and one worker for each operator. No node came back on an old disk, no clock was wrong, and no power cut
struck during the vote. Heavy writing makes the kernel save data early, so a missing sync could go unseen here, though not in the simulator. A record cannot show P4, or whether a node caught up before it voted.

## Changes to the simulator's tests

These were judged by reading, and by playing seeds with the programs of `d208022` and `ebe0650`. No mutant was built.

| change | as strict? | why |
|---|---|---|
| The weight of `weather`, from 84 to 76 of 129 | **No, slightly weaker.** | The total is the same, so every staged theme keeps its seeds. But 14 of the test's 300 seeds now play the two new themes, and `weather` fell from 198 runs to 184. The old runs were not wrong, and nothing replaces them. New themes should have had seeds of their own, as accidents do. Seeds 0 to 399 pass, with 246 runs of `weather`, so playing those would restore the number, though not the same 14 runs. |
| `crash` allows an exit, or the engine's panic, after a failed read or sync | Yes. | Only the new accidents make either fail, so every old plan is judged as before, and totals are still owed after the restart. It is looser than it need be: after one failed read, that process may exit for any reason. |
| The auditor asks again after a failed read | Yes. | No read fails in an old plan. Whatever is served is still judged at once, and `f + 1` honest nodes must still serve every report by the deadline. |
| `torn-totals-count-as-saved` accepts `liveness` | Yes, for that bug. | It must still be caught, by a seed that passes with nothing planted. A node that has lost its log now sits out, so a stall is the harm to expect. The mutant no longer shows that `evidence` or `agreement` would fire. |
| The test of the mutants' seeds skips some | Yes. | Of 49 distinct seeds it skips 36, which three other tests play through the same function and from the same constants. |
| `on-time` is waived in plans with forced seals | Yes. | Only new plans force seals, and `saved` still holds in them. It is looser than it need be: it covers the whole plan, even if every command was refused or came after the seal. That is 8 of the test's 15 seeds with a stall. |

Beside these, `timeouts-leap` and `pruning-takes-a-live-ledger` [have no seed that catches them](../docs/testing.md#does-it-catch-anything). Their kept seeds guard nothing, which is weaker than at `d208022`.

Both weaknesses have since been mended. The test plays seeds 0 to 399, and every mutant has a seed that catches it.

## Again, after the slower ticks, the slices and the mirror

Someone who wrote none of that code listed the promises, chose the faults and wrote a judge of the records. There were three runs of commit `a63d6ef`, each with two million meters in a sharp burst, some of them late or hostile, and with real cuts of the power.
In each, the judge found every promise kept and `gridsum-lab check` passed. No saved reading was lost, no total was wrong, and no living meter's early reading went uncounted.

| faults | cutoff to totals | wait for a receipt: p99, longest |
|---|--:|--:|
| Two operators are split off, and three disks are slow. All seven lose power at 7 s, and two their disks. Three lose it again at 26 s, and all as they publish. | 0.9 s | 72, 163 s |
| One operator lies. Another loses power at 2.5 s, is split off for 29 s, and loses power again just before the cutoff. | 1.0 s | 28, 112 s |
| Two workers each, and two liars. Three operators lose power at 5 s, and one's slices are damaged. A partition lasts 15 s. All lose power in the vote, and three as they write stubs. | 15 s | 36, 175 s |

**The first run missed its aim.** It was meant to show that receipts which rest on three slow disks survive the cut. But no receipt had been given by 7 s, so the judge marked the run as spoilt. It was not repeated, and we did not find out why the slow disks gave none so soon.
The other two runs had 29,152 and 150,567 readings saved before their first cut.

The last few meters still wait minutes for their receipts. The check does not cover P4, old disks or wrong clocks.
