# answers-before-catching-up: a node on an empty disk denies what is published

**Fixed.** The mirror of a node that had heard from no peer answered 404 for published totals, epochs and adoptions. Beside two liars, readers took that as proof that there were none.

**How it showed.** With three such nodes in reach, `gridsum totals` said that the totals were not published.

**Cause.** The mirror denied things whenever its node was running.

**Fix.** The public index says whether the folder has had, since the node started, all the totals and adoptions that four peers claim. Until then the mirror answers 503 in place of 404, and the node is not ready.
Lists and calendars come a little later. A 404 for those proves nothing, and its asker goes to another operator or asks again. A CSV with no end still stops at the newest total that the mirror has, as at any operator that is behind.

**Test.** `the_mirror_of_a_node_on_an_empty_disk_denies_nothing_until_the_node_has_caught_up`, which fails without the fix. The first reproduction now gets 503 for each.

**Cost.** After a start, a mirror denies nothing until five operators are linked, and that of a node which has left the committee never does. The index has one more field.

**Attack.** Only read, and nothing found: the index is written before the status that vouches for it, so one from an old disk is never believed, and two liars cannot keep four honest peers from counting.

**Attack by running.** After a change and a rotation, a real node was restarted ten times without its data folder, its store, its totals, its adoptions or its index, half of them beside a mirror that ran on. That mirror was asked all the while. It never denied totals, an epoch or an adoption. Lists and calendars were denied for a few seconds, as above, and once the first roster.
