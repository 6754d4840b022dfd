# unseen-outage: a meter that is not told of an outage still signs 0 Wh

**Open.** Whoever switches off 49 neighbours reads a home in the total, if their meters run on and are not told. Some telegrams never tell, a script only with the line `outage`, and Home Assistant only if the meter counts its power failures or has an `--outage-sensor`. Power the reader from the home's own supply, so that an outage stops it.

**How it showed.** It is what is left of [switched-off](bug-switched-off.md). It also holds if every telegram that tells is kept from the meter. [A failure that is counted during a restart](bug-outage-during-restart.md) is now seen.

**Cause.** In the registers alone, a home that is switched off looks like one that uses nothing.

**Tried.** No fix is possible for the rest. A home that is switched off for all but a moment gives the samples of one that uses a few Wh, so a meter can only refuse all readings below some limit.
That silences honest meters. And who reported is public, so it would tell everyone whether one home is below the limit in each interval, with no attack at all. Refusing only after a gap in the telegrams is no better:
if that depends on the registers, whoever makes a gap learns the same, and if not, a source that sends once in each interval is never counted.

**Test.** `a_home_that_is_switched_off_unseen_gives_no_reading` is expected to fail.

**Cost.** None.

**Attack.** The argument was checked by reading, and holds.

**Closed as a limit.** Neighbours hide a reading only as far as their own readings are unknown, and only down to the step of their registers. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_home_that_is_switched_off_unseen_gives_no_reading` became `a_home_that_is_switched_off_unseen_gives_no_reading`.

**Judged again.** An independent reading [did not uphold this as a limit](../limits-judged-again.md#not-upheld), and names a fix to try. Its test now demands the right outcome, and is expected to fail.

**Looked at again.** To take a silence of two minutes for an outage costs a reading at each slow restart of Home Assistant or a broker, and power for a moment every 119 s defeats it. It was not built.

**Built, and measured.** [A gap of two minutes and of four times the source's pace](../../experiments/meter-attempts.patch) counted as an outage. The home uses 810 Wh, and its reader runs only while the power is on:

| the power is on for | reading without the rule | with it |
|---|--:|--:|
| 20 s in 900 | 18 Wh | none |
| 20 s in 300 | 54 Wh | none |
| 10 s in 100 | 81 Wh | 81 Wh |

So a tenth of the neighbours' load is left for cover, and not a fiftieth. It does nothing where the reader runs on, which is the case of the expected failure. And six of 353 tests of the meter failed, among them `a_missed_sample_every_hour_marks_only_its_two_intervals`. It was not kept.
The other half of that review's fix was: a script can now write `outage`, which `a_script_can_tell_of_an_outage` tests.

**Home Assistant.** The counts of power failures of DSMR and HomeWizard are found by name, as signs of life are, and again after each poll that fails, since enabling a sensor reloads its integration. They go the way of a telegram's, so a failure during a restart is seen too.
`--outage-sensor` names a binary sensor for anything else, such as a breaker or a battery that has taken over. Any state but `off` costs the interval. With neither, the log warns.
Both are read after the energy. An outage is told before and after the next samples, since those may have been withheld from before a boundary. `a_power_failure_or_an_outage_sensor_interrupts_the_samples` tests this against a stand-in; no real integration was run.

**What is left** is a source that has no such word, and a breaker that the meter does not count as a failure. The expected failure is that case.

**Tried again: such sources give no cover.** [The patch](../../experiments/meter-second-attempts.patch) has both halves. A meter that treats a source with no word of outages as switched off gives 0 of 8 readings, from each of five kinds of source. So it would have to be counted and marked, like a disowned one. The real rule then refuses these districts, of 400:

| meters in each | share that cannot tell: 10% | 20% | 50% | 80% |
|--:|--:|--:|--:|--:|
| 60 | 0 | 400 | 400 | 400 |
| 100 or 5,000 | 0 | 0 | 0 | 400 |

Nothing tells a script that would write `outage` from one that would not, and firmware that never calls `gridsum_interrupt` is alike. So every fleet of those would lose all its totals. It was not kept. Operators who know their meters can have their registers disown them, with the same effect.
