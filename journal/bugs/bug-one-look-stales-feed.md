# One look at the topics made the feed stale for good

**Fixed.** In a control room with no historian, one `mosquitto_sub -t 'gridsum/#'` left the status `stale`, while every figure was fresh. No alert told of it, nor of a historian that was really lost.

**Found by** an independent test of the readers' fixes.

**Cause.** [The fix of the backlog](bug-backlog-goes-to-nobody.md) took a wait for a subscriber for being stuck.

**Fix.** The status is read by those who take the present figures, so that wait no longer changes it. The intervals stay owed, and the feed is not ready. `gridsum_feed_held_up` and an alert tell of any wait.

**Test.** `test_one_look_at_the_topics_leaves_the_status_live_and_the_wait_has_a_metric`.

**Cost.** The feed cannot tell a look from a historian, so after one it is still not ready until `mqtt.json` is removed.

**Rerun.** The case that first showed it passes.
