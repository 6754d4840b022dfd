# By HTTP, a meter does not find its committee's predecessor

**Fixed.** A meter that had only HTTP, and was given a committee that had yet to take over, lost its readings until then.

**Found by** an independent check of the meter's fixes. It was left over from [newest-committee-too-early](bug-newest-committee-too-early.md).

**Cause.** The uplink passed every denied handover on as "only announced", so that the device would ask for the announcement. That also tells the device that its committee is in charge, so it never looked back.

**Fix.** The uplink asks for the announcement itself, and passes on the denial that a datagram would have brought.

**Test.** `a_meter_that_is_refused_by_http_asks_for_its_committees_predecessor`. On real programs, the case that showed it now saves every reading by HTTP too.

**Cost.** By HTTP, an announcement is fetched with each question for a handover while it waits.
