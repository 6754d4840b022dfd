# A figure that the broker refuses by its name passes for published

**Fixed.** If a broker's ACL lacked single names within a level, their figures were dropped while the feed was `live` and ready.

**Found by** a reading of [refused-figures-pass-for-live](bug-refused-figures-pass-for-live.md), which had admitted it. No figure is wrong, and `intervals` has them all.

**Cause.** Only the first figure of each level was acknowledged, since waiting for each of 34,000 in turn would make them late.

**Looked at.** Acknowledgements could be awaited in a window. Mosquitto allows 20 at once by default, which takes 1,700 round trips. Sending names again at QoS 1 would reach subscribers twice, and renew the expiry.

**Fix.** In each interval 32 more figures, in turn, go last and are acknowledged. A refused one is tried again every 3 s, and with each interval, until it is taken.

**Test.** `test_a_name_that_the_broker_refuses_is_not_live`.

**Cost.** It takes time to come round: at quarter hours, three hours for 400 districts and 11 days for 34,000.
