# untold-workers-refuse-district: with several workers, silent disowned meters could cost a district its total

**Fixed.** If operators had several workers, any listed meter outside the lead's slice was taken to be disowned, up to the district's count. So a district that listed under 90% could be refused as `disowned` though its total was safe.

**How it showed.** It was the usual case of what [silent-disowned-refuse-district](bug-silent-disowned-refuse-district.md) left.

**Cause.** Only a lead worker reads the register, since [an old copy on another let a home be read](bug-old-register-on-a-worker.md). So the others' lanes could not say which meters were disowned.

**Fix.** With several workers, a lead that disowns anything begins its lane as its round opens, 5 s before the close.
It sends each worker that one's part of the same meters, and repeats that until the cutoff. The worker begins its own lane with them. The message belongs to the interval's round, is never stored, and is sent only by the run
that began the lead's lane. So no worker names an older register than its lead did. A worker that has heard nothing declares nothing, which counts as all that it lists. Nothing waits for the message.
[Later](bug-unnamed-disowned-refuse-district.md) the message came to be stored, and to count until the seal. Workers that never hear it are left.

**Test.** `silent_disowned_meters_cost_no_total_with_several_workers` fails without the fix. So does `workers_hear_from_their_leads_which_meters_are_disowned_and_discount_only_those_that_are_listed`, which has real nodes.
The rest of `disowned_slices.rs` has lost messages, restarts, a register that changes, and other senders than the lead. The simulator has no registers.

**Cost.** Workers have a new kind of message, of 8 bytes for each disowned meter, and about 64 KB a second at most to each. Further workers' lanes begin with a bit for each meter.
With several workers, the register counts as it was when the round opened, and not at its first report. Those lanes have also begun up to 5 s sooner, so a node that boots in that time is restrained as it would be after a report.

**Attack.** Nothing broke. `no_order_of_messages_and_restarts_makes_cover_of_a_disowned_meter_or_forks_a_lane` has 60 runs beside two liars, in which the leads' messages are late, repeated or lost, and leads and workers restart,
leads with an older register. No district was opened with too few homes, nobody was accused, and a restart after the totals gave the same ones. The tests fail if a worker's silence is taken for "none", or if a lead tells what its lane did not begin with.
Four real operators, all honest, were offered a district that was one home short. That was around a removal that moved every slot, around a handover from two workers to three, and after all leads or all second workers were killed with the register gone. It was never opened, and with one home more it was.
Only read: the message's bounds and its sender's identity on real links, that it leaves only after the lead's batch is on disk, and machines that are restored.
