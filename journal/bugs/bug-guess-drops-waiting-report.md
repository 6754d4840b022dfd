# A liar's wrong ticket made nodes drop a report that they had kept on time

**Fixed.** A report that has waited is no longer held against its peer's later tries.

**How it showed.** An independent review found it by reading, and then showed it on real nodes. A liar forwarded a report while nodes had no round, so that copy took the meter's place. When the round opened, it asked once with a wrong short ticket. Six of twelve readings, on all six honest disks, were told `late`.

**Cause.** The courier checked the kept copy as a new forward, and so applied the limit of one wrong try a second time.

**Fix.** `AdmissionQueue::check_kept` neither reads nor sets that mark. `Guesses::allow` counted the try when the report was kept, so a peer gains none. The courier now logs how many kept reports the round's terms refuse.

**Test.** `a_peers_wrong_try_in_the_round_does_not_undo_the_report_that_it_forwarded_before`.

**Cost.** None.

**The finder's script** now stops at its set-up. It feigned an outage by setting the clocks ahead within one boot, and a node now [keeps its time across a restart](bug-restarts-confirm-jump.md), so it rightly takes that for a jump. The liar then opens no round, and forwards nothing.
A copy that also removes the nodes' `*.time` files, and changes nothing else, was played. On 3acd3b40 it lists 6 of 12 readings, and with the fix all 12, in two runs of two.
