# page-frozen-by-long-answers: one liar froze the page at every poll

**Fixed.** A liar's status or total of 30 MB froze the page for up to 13 s, again at every poll.

**How it showed.** So did evidence with 20,000 sums, once.

**Cause.** Every route allowed 32 million characters, all work is on one thread, and a forger was asked again at each poll.

**Fix.** Each route has its own limit, which is 256 KiB for a status or a total. Names, lists and signatures are bounded before they are hashed, and
sums are checked in steps. A publication may truly have 9 MB, so the number of its values is bounded too. After a long answer that was of no use, its
sender's are not read for a minute.

**Test.** `test_a_liars_long_answers_are_not_parsed_again_and_again` and `test_long_evidence_is_checked_in_steps_or_not_at_all` fail without the fix.
They count what is parsed. The three first reproductions, which measure time, passed.

**Cost.** None.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.
