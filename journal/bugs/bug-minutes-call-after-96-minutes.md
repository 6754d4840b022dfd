# With one-minute intervals, statements were called for after 96 minutes

**Fixed.** The call comes a day after the period, at any length of interval.

**Found by** an independent test of the billing office.

**How it showed.** A move that was recorded within the promised day came too late to split the month. A household was billed 510 kWh for its 86.

**Cause.** The default was 96 intervals.

**Fix.** It is a day's intervals. The 192 lists that the office fetches after a time down were counted likewise, and now go by the nodes' own rule.

**Test.** `statements_are_called_for_a_day_after_the_period_at_any_length_of_interval` fails on the earlier program. The script's office first starts after the calendar, so a copy with `--begin-journal` and `--accept-one-disk` was run, and passes.

**Cost.** With intervals of an hour, the call comes after one day and not four.

**Rerun.** The script later stopped at its set-up, with no statement. It starts its nodes a month ahead with no totals, and the office [knows the roster only for a notice past the oldest interval without totals](bug-amendment-after-a-stall.md), so it rightly calls for nothing. A copy whose only change is `--notice 50000` at the ceremony bills 86 and 965 kWh, with every line true. On 3acd3b40, without `--begin-journal`, that copy still bills 510.
