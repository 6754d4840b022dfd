# Uneven signs of life silence a meter

**Open.** With `--paced-by-use` at one-minute intervals, empty lines whose gaps alternate between 1 and 9 s, or that come four at a time, give no reading. Give them evenly, or write the time on each.

**Found by** an independent test of the meter's fixes. 3acd3b40 saves these readings.

**Cause.** [The rule for backlogs](../backlogs.md) takes the last gap for the pace, so each long gap is a hold-up.

**A fix to try.** Take the pace from the longest of the last few gaps.

**Test.** `signs_whose_gaps_alternate_count_at_one_minute_intervals` is expected to fail.
