# By HTTP, a meter does not find its committee's predecessor

**Open.** A meter that has only HTTP, and is given a committee that has yet to take over, loses its readings until then. Give it the one that `gridsum history --newest-committee` prints.

**Found by** an independent check of the meter's fixes. It is left over from [newest-committee-too-early](bug-newest-committee-too-early.md).

**Cause.** By reading, there are two. The uplink passes every refusal by HTTP on as `Malformed`. And it passes a denied handover on as "only announced", which tells the device that its committee is in charge.

**Tried.** Nothing was built, for lack of time to test it. The uplink would have to pass on the true notice, and ask for the announcement itself.

**Test.** `a_meter_that_is_refused_by_http_asks_for_its_committees_predecessor` is expected to fail.
