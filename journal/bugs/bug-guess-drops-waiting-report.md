# A liar's wrong ticket made nodes drop a report that they had kept on time

**Fixed.** A report that has waited is no longer held against its peer's later tries.

**How it showed.** An independent review found it by reading, and then showed it on real nodes. A liar forwarded a report while nodes had no round, so that copy took the meter's place. When the round opened, it asked once with a wrong short ticket. Six of twelve readings, on all six honest disks, were told `late`.

**Cause.** The courier checked the kept copy as a new forward, and so applied the limit of one wrong try a second time.

**Fix.** `AdmissionQueue::check_kept` neither reads nor sets that mark. `Guesses::allow` counted the try when the report was kept, so a peer gains none. The courier now logs how many kept reports the round's terms refuse.

**Test.** `a_peers_wrong_try_in_the_round_does_not_undo_the_report_that_it_forwarded_before`.

**Cost.** None.
