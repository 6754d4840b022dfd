# Figures that the broker refused passed for delivered

**Fixed.** A broker's ACL lacked one level. It dropped those figures, while the feed was `live` and `ready`.

**Found by** an independent test of the connectors against real servers.

**Cause.** Figures went at QoS 0, which has no refusal.

**Fix.** The first figure of each level is acknowledged. On a refusal the feed warns, is neither `live` nor `ready`, and tries again, while all else goes on. An ACL that lacks single names within a level is [still not noticed](bug-refused-name-passes-for-live.md): to wait for each of 34,000 acknowledgements in turn would make the figures late.

**Test.** `test_a_level_that_the_broker_refuses_is_not_live_and_holds_up_no_interval`, which fails without the fix.

**Cost.** Up to six round trips an interval. While a level is refused, all figures go out every three seconds.

**Rerun.** The case that first showed it passes.
