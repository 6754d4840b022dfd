# page-liar-hides-its-proofs: old totals made the page misjudge true evidence

**Fixed.** After a rotation, a liar that answered first had the page accuse the honest operators, and then say that nobody was caught lying.

**How it showed.** The liar served genuine totals of the first epoch.

**Cause.** The first totals started the only request for the day's evidence, which was judged before the handovers were followed.

**Fix.** The page follows a node's handovers before it judges its evidence. It remembers how far each node has been asked, and makes up for any leap
or failure.

**Test.** `test_a_liars_old_totals_neither_hide_the_proof_against_it_nor_frame_the_honest` is the first reproduction, and fails without the fix.

**Cost.** One small request beside each answer that has evidence.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** In 14 runs in Chromium, after a rotation, two liars answered first with old totals, with proofs against themselves for intervals up to 2^64 - 1, and with random values in the place of any field. Each time the page went live and named two operators as caught lying, by the honest operators' proofs from both epochs.
