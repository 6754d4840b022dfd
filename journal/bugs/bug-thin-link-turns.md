# thin-link-turns: on a thin link, two faulty relays could cost a meter most of its time

**Fixed.** Promise M2 allows them half of the time to the cutoff. On a full mesh a meter might first ask an honest relay only some seconds before it.

**How it showed.** In the promise check's `mesh-liars` with seed 14130, on b8f8705c, 41 of 2,665 meters lost over half, and the worst 94 s of 102. All were counted.

**Cause.** Turns on such a link are long, so that retries do not fill its queue. Since [deep-queue-after-outage](bug-deep-queue-after-outage.md), later ones are also stretched at random.

**Fix.** The first `f` operators' turns end by half of the time. That cap alone brought the other bug back, with up to 173 readings lost. [Cheaper probes and no blind copies](../waiting-meters.md#half-of-the-time-on-a-thin-link) made up for it.
A link that cannot even carry every first copy, which `gridsum mesh` refuses, has no cap: there the probes took a tenth of the link from readings.

**Test.** `two_silent_relays_cost_half_of_the_time_at_most_on_a_thin_link_too`, which was expected to fail.

**Rerun.** `mesh-liars` still broke M2, [for another reason](bug-held-meter-asks-no-other-relay.md).
