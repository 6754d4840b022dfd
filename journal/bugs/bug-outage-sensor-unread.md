# outage-sensor-unread: a meter that was told of an outage did not hear it

**Fixed.** Three ways to tell of an outage were passed over, so the home's low reading was signed.

**Found by** an independent test of d9c22dcf, on real processes, with a stand-in for Home Assistant.

**How it showed.** 49 homes were switched off within an interval, each with its `--outage-sensor` on. All 49 signed, and the total was the fiftieth home's reading.

| cause | fix |
|---|---|
| The sensor was read only after all the meter's own, which are away while the supply is off. | It is read after a failed poll too. |
| DSMR's integration shows a count of 0 as `unknown`, so the first power failure changed no known count. | `unknown` is 0, until a count is known. A stored count is kept while its sensor is away. |
| Writers of CSV pad the line `outage` to `outage,,`, which was skipped as damaged. | Any cell may hold the word. |

**Test.** `a_power_failure_or_an_outage_sensor_interrupts_the_samples` and `a_script_can_tell_of_an_outage`.

**Cost.** With an `--outage-sensor`, a restart of Home Assistant in which that sensor is seen to be unavailable costs the interval.
