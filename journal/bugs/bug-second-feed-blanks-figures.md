# second-feed-blanks-figures: a feed that was cut off overwrote a healthy feed's figures

**Fixed.** With two feeds on one broker, the retained figures were the last interval's, as `stale`, for most of each interval.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** Only a feed that was stopped listened for another before it took its figures back.

**Fix.** A feed publishes nothing stale while it hears another say `live`. It listens without a last will, which would have set the status to `offline`.

**Test.** `test_a_feed_that_is_cut_off_leaves_the_figures_of_another_while_that_lives` fails without the fix.

**Cost.** A lone feed says `stale` 5 s later. The broker still drops its figures on time.

**Attack.** An independent test paused the broker for 7 s, which the feed took for the other's end. That [is not fixed](../finds-without-tests.md#readers).
