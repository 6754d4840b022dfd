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

## Reference

These details hold for version 0.3. [The manual](../docs/threat-model.md#being-counted-and-on-time) has what a user needs of them.

**"On time" means that it arrived.** A report is on time if it reaches an operator's machine by the cutoff, however busy that machine is. It is sure to count if it reached three honest ones, and its meter sent no other. One that crashes before the report is on its disk, or loses it, [is not among the three](../docs/protocol.md#why-it-holds). One that the network
or a gateway holds up beyond the cutoff is late, whenever it was sent, and its meter gets a signed `late`. The remedy for slow links is [a later cutoff](../docs/scaling.md#choosing-the-cutoff).
An upload has arrived when its last byte has reached the machine. A node that stood still across the cutoff [goes by the gateway's mark](../docs/protocol.md#admission) for what it then finds in its sockets, and so [counts a late one that has none](bugs/bug-unmarked-late-upload.md).
Of the datagrams that came meanwhile, it has only [what its sockets could hold](bugs/bug-long-pause-overflows-socket.md).
A lying operator, or one with a slow clock, can get a late
report counted up to the decision. In every case the meter's answer matches the list.

**No sender can move the deadline, but hacked meters can use some of it.** Admission ends at the cutoff. What was admitted must then be verified, and a report that is bad, or
was sent to only some operators, costs more than a good one. Each meter has one place at each operator, which [bounds that work](../docs/scaling.md#choosing-the-cutoff). A node that is still deriving its pads is an exception:
[a flood delays it](bugs/bug-flood-delays-node-without-pads.md).

**A report is safe from crashes only once it is on a disk,** which takes milliseconds on a healthy node and seconds on a starved one. An operator that crashes before then
is not one of the three that it reached. So if a meter reaches just three honest operators and dies, one crash can leave its
report out, should the other two be slow or liars work against it. Such a report was not saved.

**Liars have a say in reports that are owed nothing:** those that came late, reached fewer than three honest operators, or are one of two that a meter signed.
They can get such a report listed or left out, until it is saved or rejected. With no liar, one that reached a single operator is still left out [if that operator stalls](bugs/bug-stalled-lone-holder.md), or [is far away and has more than can be fetched in 9 s](bugs/bug-far-lone-holder.md).

**With more than two operators down or cut off, nothing is saved or published** until five can talk again. Reports that
reached them meanwhile are counted then. `notice_intervals` past an undecided interval no round opens, and reports [wait on the disk](../docs/protocol.md#admission) for as long as it has room. All later totals [wait for that interval](bugs/bug-stuck-interval-delays-totals.md).
If it may adopt a handover, meters [deal to the announced committee too](announced-handovers.md#meters-gateways-and-readers), so three of either committee could open those readings.

**A lost disk beside two absent operators is a third fault, and can cost readings that were not yet saved.** The emptied node sits the interval out until [it recovers its log, or is made to rejoin](../docs/runbooks.md#a-lost-disk).
If it had passed a report that nobody else holds, it then [declares the report lost](../docs/protocol.md#a-lost-report), and the interval closes without it. A node that does so is not one of the three honest operators that a report must reach.
Rarer stalls last until an absent operator returns or the others [force their seals](../docs/runbooks.md#an-interval-stays-overdue), which may leave out any reading that is not yet saved.
Saved readings count in every case.
