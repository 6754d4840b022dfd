# A gateway that reaches no operator, and then dies, loses the parcels that it has deferred

**Open.** On a thin link, a meter whose only route is a gateway loses its reading if the gateway reaches no operator for some seconds and then dies. A forger can do the same if both the parcel and the probe are lost. The meter is told `late`.

**Found by** reading the fix of [deferral-is-not-authenticated](bug-deferral-is-not-authenticated.md).

**Cause.** A meter checks a deferral that has no tags only once. Each check takes 119 bytes, so a second would overfill the planned link whenever the gateway's own link is down.

**A fix to try.** Have the gateway write such parcels to its disk before it defers them. Let meters check again as far as their link has room.

**Test.** `or_if_a_gateway_that_reaches_no_operator_restarts_after_the_check` is expected to fail.
