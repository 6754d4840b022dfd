# wrong-key-told-late: a meter with another signing key is told that it was late

**Open.** A meter that is enrolled with its true exchange key but another signing key is told `late` for readings that it sent on time. They could not have counted. If one meter is always late, compare its row with the roster's.

**How it showed.** A meter sent 59 s before the cutoff to seven nodes, and got a signed `late`.

**Cause.** A relay passes on only signed verdicts. It drops its own round's notice that the signature is bad, and says "not decided yet". The meter polls until the list is fixed without it.

**Tried.** Not yet. `OpenForward::signature` would have to hand the relay's own notices to their group, to be sent under the meter's key.

**Test.** `a_relay_tells_its_meter_that_the_report_is_not_signed_with_the_enrolled_key` is expected to fail.

**Cost.** None.
