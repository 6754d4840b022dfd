# empty-home-never-counted: a home that used nothing was never counted

**Fixed.** A register that had not moved since the meter's first start gave no readings. The public list then showed which homes stood empty, estimates took them for average homes, and two more silent meters could raise a false outage.

**How it showed.** In a trial with 65 homes, of which five stood still, 60 were counted, and the estimate was 39,130 Wh for a true 36,120. On measured homes one district's estimate was 3.1% too high.

**Cause.** [Only a movement](bug-coarse-registers.md) could show that a register's steps are fine.

**Fix.** Until the registers first move, they give readings if one's value is no multiple of 50 Wh, or if the source's power has shown 10 Wh at most. The first movement decides from then on, so a coarse one ends it for good.

| the value shows fine steps if it is | of registers in single Wh, pass | in tens | why not |
|---|--:|--:|---|
| no multiple of any round step over 10 Wh, as for movements | | | It refuses 1,005 Wh, which is a multiple of 15, and over half of those in tens. |
| no multiple of 100 | 99% | 90% | Half of the registers in steps of 250 Wh would pass. |
| **no multiple of 50** | 98% | 80% | Chosen. |

That left out the homes whose registers stand at round values, and whose source shows no power, as firmware's never does. Those are counted once the standstill itself shows that they use 10 Wh in a quarter hour at most, even by the coarsest round step that divides their values.

| the wait | for multiples of 50 Wh up to 20 MWh | why not |
|---|---|---|
| none | | A busy home's register in whole kWh would sign zeros until it moved. |
| a day | | So would one in steps of 40 kWh, behind transformers. |
| **a quarter hour for each 10 Wh of that step, and four weeks at most** | 25 quarter hours at the median, and 420 at the 90th percentile | Chosen. |

A second term in the margin, for one empty home in 300, was built and undone. With 0.5% of two million meters missing it widens the margin from 0.015% of the total to 0.35%, three tests of the margin's width failed, and the estimate itself was no better.

**Test.** `a_home_that_uses_nothing_is_counted_from_its_first_interval_if_its_value_is_fine_or_its_power_zero` and `a_coarse_movement_ends_that_even_across_reboots_and_falls`. `one_with_a_round_value_and_no_power_is_counted_once_its_standstill_shows_that_it_uses_next_to_nothing` fails without the wait's end.

**Cost.** A coarse register with an odd offset gives zeros until it first moves, which is part of [steps-found-late](bug-steps-found-late.md).
During the wait, which outlasts a reboot, a home is still estimated as an average one. A source that has repeated one round value from its very start gives zeros after it, as one with any other value does at once.

**Rerun.** Beside seven real nodes, a meter whose rows stood at 7,654,450 Wh was counted from its fifth interval.
