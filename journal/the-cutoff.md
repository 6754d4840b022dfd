# The cutoff: exact, or with a drain

**Current.**

**Problem.** "On time" used to be judged at the meter's send. To honour that, a node kept admitting until a lull, and earned overtime while
its link was full ([full links](full-links.md)). That took some 30 tuned numbers, let senders hold the close for up to 200 s, and still called readings late.
The promise is now about arrival. What was left to choose is the fate of an upload that is under way at the cutoff.

| variant | rule | commit |
|---|---|---|
| exact | An upload is on time if its last byte was read by the cutoff. | the current code |
| drain | One that began by the cutoff may take up to 5 s more. | `d64ce7f` |

Datagrams are the same in both, so the comparison used uploads: two million meters, seven nodes with 8 cores each, one run a cell.

| traffic | measure | exact | drain |
|---|---|--:|--:|
| everyone in the last 5 s | readings called late | 99 | 0 |
| | of those sent 3 s or more before the cutoff | 0 | 0 |
| | cutoff to last total | 10.9 s | 12.7 s |
| a tenth hacked, and a gateway that holds reports back | held reports that were counted | 0 | 256 |
| | cutoff to last total | 11.1 s | 11.5 s |

The times are mostly the backlog of verifying, and their differences are within what single runs show.

**Choice: exact.** The drain saved 99 readings in two million, from a burst that no committee would configure. For that, any stranger who opens an upload
and stalls holds every node for 5 s in every interval, ten times the usual close. And a gateway gets to decide after the cutoff what was on time.

**A wrong guess.** We expected the drain to cost those 5 s under the hacked meters. It did not show, since their junk took longer than that to verify.

A committee on slow links now has one remedy, [a later cutoff](../docs/scaling.md#choosing-the-cutoff), and a handover can change it.
