# Restarts: rebuild the sums on idle cores, and wait for nobody after the cutoff

**Current.**

**Problem.** With two million meters and a power cut to all seven operators from 4 s before the cutoff to 2 s after, the totals
came [25 to 27 s](fault-campaign.md) after the cutoff. Nodes were back at 8 s, kept admitting until 20 s, and then counted for 4 s.
The long admission went when it was made to end at the cutoff. This entry is about the rest.

**Where the time went.** Seven nodes with 100,000 meters and one verifying thread each shared seven cores, and were killed and restarted
on that timetable. The machine was busy with other work, so the times are rough. The last column is an estimate, and no measurement.

| step, one after the other | at 100,000 | grows with | at 2,000,000 on 8 cores |
|---|--:|---|--:|
| read and check the roster, which was done twice | 26 ms of CPU each time | meters | 1 s |
| load the pads, on one thread | 110 ms of CPU | meters | 2 s |
| replay the write-ahead log, on one thread | 0.12 s | reports | 3 s |
| dial, and hear from four peers | 0.3 s | distance | 0.5 s |
| wait for peers to check the proofs of reports that they never had | 1.1 s | nothing | 1 s |
| the same again, for the reports that were then fetched | 1.2 s | nothing | 1 s |
| after the decision, add up every listed report again | 0.9 s | reports, over cores | 3 to 4 s |

We had expected to find proofs being checked again, or the consensus engine timing out. There was neither: of 82,000 replayed reports, 372
had their proofs checked, and the vote took 30 ms. But until the decision all cores but one were idle, and two steps were only timers.

**The running sums** were the largest item. They live in memory, so a restart lost them, and they were made again only once the list was known.

| option | for | against |
|---|---|---|
| write checkpoints of the sums to the log | saves nearly all the work, and reading 1.4 GB of reports | A sum over one home is a share of its reading. The log is deleted and not overwritten, so it would undo the erasing of old keys unless it were encrypted. It is also a new record to get right after damage, and costs something in every interval. |
| sum again once the log is replayed | small | the cores idle during the replay |
| **sum again while the log is replayed** | nothing new on disk, and no cost without a restart | still about 11 µs of CPU a report |

The checkpoints were not built. As the replay meets this operator's own passes, it hands those reports to the idle cores, in the order in which
they lie on disk. It is the round's lowest priority, and whatever is left at the decision is corrected as before. Nothing is written
or synced differently.

**Patience** lets three operators check each proof while four wait. A power cut leaves reports that only some operators stored, and the others
waited their full turn for passes that could not come. After the cutoff a free core now takes the next proof, in the same order as before.
That could repeat work in a backlog. In an overloaded burst at the cutoff the committee checked 3.13 and 3.18 proofs for each saved
reading before, and 3.16 and 3.31 after.

**The start** reads the roster once, and loads the pads on up to eight threads while the log is replayed. With 500,000 meters, the
roster now takes 0.08 s and the rest, with the pads, 0.14 to 0.18 s.

| seven nodes, 100,000 meters, timed alternately; the outage alone is 2 s | cutoff to last total | reports summed after the decision |
|---|--:|--:|
| with only the faster start | 6.4, 6.5 and 6.7 s | 82,491 |
| with all three changes | 4.3, 4.4 and 5.7 s | 140 |

**What is left** is the replay, which is half decoding and hashing and half waiting for memory, and the summing beside it. Both
should take about 3 s at two million. Going below that needs the checkpoints, and a snapshot of the table of reports.

**At two million** on separate machines, the time fell from 17.5, 18.2 and 18.0 s to 7.5, 11.5 and 11.3 s. The cutoff was 20 s. The slower two were on
slower machines, which were still verifying when they were killed, so meters had to send some reports again.
