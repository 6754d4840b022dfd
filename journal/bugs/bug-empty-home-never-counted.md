# empty-home-never-counted: a home that used nothing was never counted

**Open.** An empty home whose registers have always stood at multiples of 50 Wh, and whose source shows no power, is never counted, so estimates take it for an average home. Use a source that shows the power.

At first, any register that had not moved since the meter's first start gave no readings. The public list then showed which homes stood empty, estimates took them for average homes, and two more silent meters could raise a false outage.

**How it showed.** In a trial with 65 homes, of which five stood still, 60 were counted, and the estimate was 39,130 Wh for a true 36,120. On measured homes one district's estimate was 3.1% too high.

**Cause.** [Only a movement](bug-coarse-registers.md) could show that a register's steps are fine.

**Fixed in part.** Until the registers first move, they give readings if one's value is no multiple of 50 Wh, or if the source's power has shown 10 Wh at most. The first movement decides from then on, so a coarse one ends it for good.

| the value shows fine steps if it is | of registers in single Wh, pass | in tens | why not |
|---|--:|--:|---|
| no multiple of any round step over 10 Wh, as for movements | | | It refuses 1,005 Wh, which is a multiple of 15, and over half of those in tens. |
| no multiple of 100 | 99% | 90% | Half of the registers in steps of 250 Wh would pass. |
| **no multiple of 50** | 98% | 80% | Chosen. |

A home whose registers stand at round values, and whose source shows no power, is still silent. No total says why a meter is missing, so an estimate cannot leave those homes out. It still takes them for average ones, which is a miss.
A second term in the margin, for one empty home in 300, was built and undone. With 0.5% of two million meters missing it widens the margin from 0.015% of the total to 0.35%, three tests of the margin's width failed, and the estimate itself was no better.

**Test.** `a_home_that_uses_nothing_is_counted_from_its_first_interval_if_its_value_is_fine_or_its_power_zero` and `a_coarse_movement_ends_that_even_across_reboots_and_falls`. `so_is_one_whose_fine_register_stands_at_a_round_value_and_shows_no_power` is expected to fail.

**Cost.** A coarse register with an odd offset gives zeros until it first moves, which is part of [steps-found-late](bug-steps-found-late.md).
