# gateway-clock: a gateway whose clock is ahead has on-time readings told `late`

**Fixed.** An honest gateway whose clock was 45 s ahead marked its uploads as late, and the nodes believed it although 40 s were left.

**How it showed.** With a cutoff of 60 s, 25 of 25 readings that the gateway uploaded 20 s after the close were told `late`, and the district's total was refused.

**Cause.** A node stored no report of an upload that was marked `late`, whatever its own clock said.

**Fix.** A node ignores the mark on an upload that it has read by its own cutoff. Gateways still set it, since a node needs it for [an upload that it dates back](bug-paused-uploads.md).
It is now set [by that node's clock](bug-honest-gateway-marks-wrongly.md).

**Test.** `a_gateways_word_that_an_upload_is_late_counts_only_if_the_node_read_it_after_the_cutoff`, which fails without the fix. Run again, all 50 readings were saved.

**Cost.** None. The format is the same, and the mark means less.

**Attack.** `whoever_says_that_a_report_is_late_does_not_take_its_place` had moved its replays to after the cutoff, rightly, but that left the flood before the cutoff untested. `nor_does_whoever_says_so_before_the_cutoff` has it again.
A ticket covers the whole report, so whoever replays one can only deliver it. Nothing else was found by reading.
