# A meter that is given a ceremony's new committee file too soon loses its readings

**Open.** Firmware that is given a later ceremony's own `committee.toml` loses every reading until the handover is adopted, which is a notice after its announcement or more. Give it that ceremony's `for-meters.toml`, or any earlier committee file. `gridsum-meter` refuses such a file.

**Found by** an independent test of the clients, on real processes.

**Cause.** A meter [finds its committee's predecessor](../early-committee-file.md) by the proof of the handover, and there is none yet.

**Done.** A ceremony writes the committee in charge as `for-meters.toml`, and says so. A refused meter on Linux names that file.

**Tried.** Servers could give the announcement in the handover's place. But an announcement does not say when the old committee ends, so the meter would deal to it for two notices more. Whoever has five retired keys, and is all that a new meter hears, could then open three notices of its readings, where it is now one.
[That was built](../../experiments/meter-attempts.patch): the expected failure passed, and with a notice of 12 the announcement alone opened 24 intervals to those keys. An independent review judged the loss the lesser harm. Before the announcement, nothing can prove which committee is in charge, so not even signatures of the new committee would close it.

**Test.** `a_meter_whose_committee_is_only_announced_loses_no_reading` is expected to fail.

**Fixed on Linux.** A new `run` asks at its start for the proof that its committee was adopted, and `submit` after its first refusal. If the gateways and three operators deny that, the program ends and names `for-meters.toml`. The unit starts it again, so it goes on by itself after the adoption.
A gateway that was given the same file denies it too. So a meter that has only gateways or a head-end, or must spare a shared link, is refused at its first reading, which stays in the outbox for the right file. `init` is given no committee, and has no network.
`a_file_that_the_operators_have_not_adopted_is_refused_at_the_start_before_any_reading_is_lost` and the test after it fail without this. It costs a new meter one handover's bytes.

**Rejected on paper.** The ceremony's file could carry the earlier committees in comments, which would serve firmware too. But every meter with that file, years later too, would then start from retired keys.
