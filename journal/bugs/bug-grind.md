# grind: one liar took all of a round's thread

**Fixed.** One liar could keep an honest node's round busy for a whole interval, where a peer may use a sixth of that thread.

**How it showed.** The lab's strategy `grind`: the victim used 50 to 67 s of CPU in a minute, and its peers 3 s.

**Cause.** Whenever the first waiting batch of a lane lacked ids, up to 16 MB of those behind it were reconstructed, to ask for their ids too. Two short messages made that happen again.

**Fix.** A waiting batch is searched once before its turn.

**Test.** `batches_that_wait_are_searched_for_missing_ids_once_however_often_the_one_before_them_is_replaced` fails without the fix, and `a_liar_that_grinds_an_operator_with_compact_batches_does_not_hold_up_the_totals` plays the strategy.
In the first reproduction the victim now uses 5 s more than its peers, for 86,000 requests.

**Cost.** None.

**Attack.** Not attacked, beyond a reading of its tests, which pass.
