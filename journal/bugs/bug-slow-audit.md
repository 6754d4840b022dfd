# slow-audit: on a slow link two liars could hold an audit until the stubs were pruned

**Fixed.** An auditor whose link failed the first trial gave the next operator all the time that it wanted. Two liars could so hold an audit of two million meters for over two hours, after which the stubs are gone.

**How it showed.** On a clock that the test keeps, with a link of 8 Mbit/s, the audit took 148 minutes where an honest operator needs 5.

**Cause.** After a trial of 3 s for each run of stubs, the only limit was the floor of 128 KiB/s.

**Fix.** An operator that is too slow goes to the back, and has twice the time in its next turn (`turns.rs`). So a liar costs at most four times what an honest operator takes, or 3 minutes on a fast link. Asking several at once would have divided a slow link among copies of one file.

**Test.** `on_a_slow_link_two_liars_cannot_drip_an_audit_until_the_stubs_are_pruned` fails without the fix. With it the same audit takes 24 minutes.

**Cost.** On a very slow link, each honest operator wastes a few short turns first.

**Attack.** Its bound holds against liars that also cut their answers, by reading. On [the slowest links](bug-slowest-links-audit.md) that bound is over two hours, which was run on the test's clock.
