# A figure that the broker refuses by its name passes for published

**Open.** If a broker's ACL lacks single names within a level, their figures are dropped while the feed is `live` and ready. Give the feed's user the whole prefix.

**Found by** a reading of [refused-figures-pass-for-live](bug-refused-figures-pass-for-live.md), which had admitted it. No figure is wrong, and `intervals` has them all.

**Cause.** Only the first figure of each level is acknowledged, since waiting for each of 34,000 in turn would make them late.

**Looked at.** Acknowledgements could be awaited in a window. Mosquitto allows 20 at once by default, which takes 1,700 round trips. Nothing was built.

**Test.** `test_a_name_that_the_broker_refuses_is_not_live` is expected to fail.
