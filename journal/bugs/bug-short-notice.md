# short-notice: a stall that outlasts a change's notice loses readings

**Open.** If a quorum votes for a handover, and that interval's totals then take longer than the notice, three hours by default, meters go on sealing to the old keys. Their readings from the end of the notice until the stall ends are not counted. After a change of rows, only the meters with new keys or another class lose theirs. End a stall within the notice.

**How it showed.** In the test, interval 0 adopts a handover, and is published after the cutoff of interval 12. The new committee is then in charge of interval 12, which meters have reported to the old one.

**Cause.** A change holds a fixed number of intervals after the one that adopts it, and only that interval's totals tell meters of it. A partition can come between the last vote and the totals.

**Tried.** A fix is still left to try: counting what was dealt to the old keys, which works in the simulator and is described last. Nobody votes for a change from 30 s after its cutoff, and [reports now wait through a stall](bug-stuck-interval-stops-intake.md). Neither helps one that already has its votes.
No later start cures it: whichever decision fixes the first interval, a partition can hide that decision for longer than any notice. Dropping a late change is unsafe, since liars may hold its signed totals and show them to some meters.

*No cure has each meter deal to one committee, and each committee count only what is dealt to its own keys.* Take the first interval that a decision gives to the new committee, and a meter that has heard of the decision in neither of two runs: in one it was taken and then hidden by a partition,
and in the other the partition came one vote sooner. The meter sends the same in both, and the committee in charge differs. So in one of them its reading is lost.

*Dealing again afterwards is not safe.* P1 and P4 would hold, since the old committee has acked nothing and never sums that interval. But the second report comes after the cutoff, so P7 needs proof that the same reading came on time.
Newcomers never had the first report, and nothing ties commitments under two sets of keys together, so a meter could choose its reading late. The round would also have to wait for meters, which lets a sender move the deadline, or lose the slow ones after all.

*Announcing first would cure it.* Let the old committee first publish the next committee's file, and let nobody vote for the handover until that has been public for a whole notice. A meter that knows the announcement, and has no ack from the old committee,
deals the same reading to both before the cutoff. Both reports [wait on disk](bug-stuck-interval-stops-intake.md), and only the committee that turns out to be in charge acks or sums them. So P1 and P7 hold as now, and P4 as for a meter that is taken by surprise.
[A search](../../experiments/short_notice.py) of every timing in a small model loses no reading so, and loses some under most other designs, among them this one without the wait.
It is not built. It needs a new kind of amendment, a second report in flight in firmware, newcomers and gateways that keep reports for a committee which may never be adopted, and twice the notice for each handover.

*An attack on that design* found no wrong total, and three gaps.

- **The smallest meters have no time for it.** A report takes a Cortex-M0 950 million instructions, for which [it is allowed 30 s](../../docs/porting.md), and the proof cannot be shared, since each committee's pads give another blinding.
  So it cannot wait to see whether the old committee acks. It must make both reports from the close on, in every interval until it hears of the adoption, and at the least speed that is asked of it the second misses the cutoff. In the search such a meter loses readings as now.
- **It does nothing for rows.** New keys or another class mean another folder or device, which nobody starts until the adoption is public.
- **A committee that is never adopted can open readings,** if three of it collude, for as long as meters have not heard that it is withdrawn. Today only an adopted one can.

*Giving the interval back would cure a stall that hides the handover from all meters,* with no change to how they deal. The new committee decides as now. If no meter dealt to it, it signs that it cedes the interval, and the old one counts the reports that it has kept. One decision says who is in charge, so there is one total.
The search loses readings so only where some meters hear of the handover before it is public and others do not, which liars can arrange. That is 340 of its 454 runs. It is not built either: every reader and auditor must then take an old committee's totals on the new one's word, and operators that have left must stay and keep their secrets.

*Counting what was dealt to the old keys cures it in the simulator.* The handover holds from the same interval as now, but operators keep their old pads for a while, and a round takes a report under either set of keys.
An operator's shares lie at the same point under both, so they add up. There is still one report from each meter, one place for it, one list and one opening, so a meter has no more to compute, and P1, P5 and P7 rest on what they do now.
A second decision ends the overlap, and nobody votes for that until the handover is public. No meter needs to hear of it, so a partition that hides it costs nothing. The search loses no reading so in 532 runs. An overlap of a fixed length loses some in 45 of 90.

A prototype, which is not in this tree, has the counting in about 40 lines of the seat, the checks and admission, and the simulator plays it. There every meter deals the new epoch's first interval to the old keys, and half of them the next.
The judge owes those readings as it does any other. The stall is a partition from the sums of the interval that should adopt the handover, for four intervals, with a notice of three. Each seed keeps its liars, and replaces one operator.

| who has the old keys | faults | handover seeds | result |
|---|---|--:|---|
| nobody, as now | the stall | 12 | 9 fail. Every reading that was dealt to the old keys is lost. |
| all, and the newcomer those of its place | the stall | 100 | 98 pass. 3,174 such readings are counted, in exact totals. |
| the same | the seed's own | 100 | 99 pass. 2,102 are counted. |
| all but the newcomer | the stall | 12 | 5 never publish an interval. The newcomer is one fault more, so passes of those reports cannot settle. |

The three failures of the cure, in seeds 1000000050 and 1000000077, are one fault: the handover came an interval early, and an uploader that had not heard of it blamed an honest operator for a verdict under the new committee's fingerprint.

It has not been attacked, and is not merged, since this much is left:

- **Senders must learn of the handover before they can believe a verdict.** The simulated ones are given the new committee and its addresses. A real meter must keep its first report, and not deal again: two reports would pass for two readings.
  A node that no longer has the seat must answer from the list, where it now says that the epoch is wrong.
- **The second decision is not built.** The overlap never ends, and real nodes do not keep or load the old pads. That doubles the pads' memory for longer, and puts off erasing the old secrets by a notice at least.
- **Auditors and evidence** check each report under one epoch's keys. They must take either, in Rust and in Python, and the formal model must too.
- **It is whole only for a rotation,** where the same operators keep their places. A newcomer needs the old keys of its place. Any two operators still learn nothing, but it and two liars of the old committee could then open that epoch's recorded reports, so the threat model would be weaker.
  Without those keys the overlap must be off, as the last row shows. It cannot span a change in the number of operators, and reports that reached only leavers stay lost. Announcing first is the lead for those handovers.
- **Rows are not tried.** The like cure is that a meter's old row counts beside its new one until a second decision. A stolen key or a larger class would then last longer.

**Test.** `a_handover_that_is_published_late_holds_for_no_interval_that_meters_have_reported` is expected to fail. It asks that the old committee stay in charge, which the overlap does not change, so it was not run against that.
The overlap would replace it with the simulator's stall, which asks that the readings be counted.

**Cost.** None.
