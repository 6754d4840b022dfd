# odd-steps: meters that count in steps such as 250 Wh passed as cover

**Fixed.** If all the other counted meters counted in one coarse step that is no multiple of 100 Wh, such as 40 or 250, the total showed the one finer home's reading, up to a multiple of that step.

**How it showed.** It was what [coarse-registers](bug-coarse-registers.md) left. A meter whose register moved in steps of 250 Wh, as behind a current transformer, gave readings.

**Cause.** A meter took one movement that is no multiple of 100 Wh as proof that it counts finely.

**Fix.** The values before and after that movement must also share no step of over 10 Wh. Only steps that are made of the factors 2, 3, 5 and 7 count, as ratios of transformers are. The divisor is found with no branch and no division. The first version compared it with a branch, which the Cortex-M0's test of instruction counts caught.
[A register with an offset](bug-offset-steps.md) is left.

**Test.** `a_meter_that_counts_in_steps_of_over_10_wh_gives_no_reading`, whose case of 250 Wh was the expected failure. The test of random lives now expects the first reading by the new rule, and none missing after it, as before. The test through a broker has one more telegram.

**Cost.** A meter with one sample in each interval misses its first reading more often: about one in thirty does, or two in five with steps of 10 Wh. No format changes.

**Attack.** Only read, with its tests run. What the old rule called coarse still is. The tests and scripts with real programs were searched for registers that depend on the time of day, which could now fail by chance, and each has a movement that is always fine.
