# gateway-clock: a gateway whose clock is ahead has on-time readings told `late`

**Fixed.** An honest gateway whose clock was 45 s ahead marked its uploads as late, and the nodes believed it although 40 s were left.

**How it showed.** With a cutoff of 60 s, 25 of 25 readings that the gateway uploaded 20 s after the close were told `late`, and the district's total was refused.

**Cause.** A node stored no report of an upload that was marked `late`, whatever its own clock said.

**Fix.** A node ignores the mark on an upload that it has read by its own cutoff. Gateways still set it, since a node needs it for [an upload that it dates back](bug-paused-uploads.md).
So a gateway's clock that is ahead still costs readings if the nodes also stand still across the cutoff.

**Test.** `a_gateways_word_that_an_upload_is_late_counts_only_if_the_node_read_it_after_the_cutoff`, which fails without the fix. Run again, all 50 readings were saved.

**Cost.** None. The format is the same, and the mark means less.
