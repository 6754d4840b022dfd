# thaw-unnoticed: four kinds of thaw left a wrong invoice unmarked

**Fixed.** If a register froze over a week's end, that week's invoice was too low and was called exact in four cases in which the meter could have noticed the thaw.

**How it showed.** On the meter's core, in an attack on [frozen-across-downtime](bug-frozen-across-downtime.md).

**Cause.**

| the thaw | why it was missed |
|---|---|
| came at a second restart, after the first had missed a boundary | A new process judged by the mark, and there was none. |
| came while no samples did, with no restart | No leap was looked for between samples that are an interval apart. |
| was beyond the class, with one sample in each interval | The same. A night band of 193 kWh was stated as 165 and then as 236. |
| was of one part of a sum, whose rest had crept on | Only a leap from a standstill spoke against the earlier points. |

**Fix.** A new process judges by the latest registers that were stored. The first sample after a gap is judged as the first after a restart is.
A rise beyond the class from a standstill that was seen is a thaw however far apart the samples are. And each leap speaks against the ends of the earlier stays.

**Test.** These fail without the fix, in the table's order: `a_register_that_thaws_at_a_second_restart_marks_both_weeks`, `a_register_that_thaws_while_no_samples_come_marks_both_weeks`,
`a_thaw_beyond_the_class_marks_both_weeks_though_each_interval_has_one_sample` and `a_leap_marks_both_weeks_though_the_register_never_quite_stood_still`. `one_sample_in_each_interval_marks_nothing` guards the sound meter.

In 600 random lives, a thaw lay beside up to three outages, restarts or boots. Five still had a wrong invoice with no mark. In each, the thaw came in a gap or at a restart, soon after another gap or boot.
What is left is in [uncontradicted-sample](bug-uncontradicted-sample.md). [A small leap at a restart](bug-restart-hides-small-leap.md) was mended later.

**Cost.** About 200 bytes of a Cortex-M0's flash. More events mark the stays that are still to be stated: any leap, and a rise of over 1.1 kWh in a gap that follows an idle interval.
A household that goes from a standstill to beyond its class in one interval has that interval marked, and is not named for it. Its statement so shows how often that happened.

**Attack.** The meter's core was compared with the one before the fix. A sound site beyond its class [broke it](bug-leap-unnames-large-home.md), and that is fixed.
The 537 Swiss homes lived two weeks each, a third of them with solar panels, with one or three samples in each interval, restarts and outages. No reading changed or was lost. One home, whose data has a leap, had one more interval marked.
An idle holiday home, with from 1 to 900 samples in each interval, had the same statements.
In 500 random lives of freezes, dips, outages and boots, 60 had a wrong invoice with no mark, where 126 had before, and none of those was new. Each of the 60 has a frozen register, with one sample in each interval, or with its thaw in a gap or at a boot.
