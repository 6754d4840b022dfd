# hacked-meter-skews-estimates: one meter moved its neighbours' estimates

**Fixed.** One meter that stated just under the limit for a peer raised its silent neighbours' bills, or lowered them in the next period.

**How it showed.** Among 50 homes of 100 kWh, one statement of 2,700 made an estimate of 152.

**Cause.** Estimates went by plain means.

**Fix.** The largest term of each sum counts only as much as the next. So one meter can weigh no more than the largest honest one does. Two together still can, up to the limit for a peer.
That bounds an industrial meter, and one among small homes. It gains little where true homes are as large as the limit: among 50 resampled Swiss homes, one at the limit adds 10.7% to the mean, where it added 12.8%, and among 500 it adds 1.2%. No rule can tell that meter from the true homes that state as much.

**Test.** `one_meter_does_not_move_its_neighbours_estimates_by_stating_much`, which fails without the fix.

**Cost.** Honest means are lower by the difference between their two largest terms, divided by the number of peers: by 2.7% for 50 Swiss homes, and 0.05% for 500.

**Attack.** Only read. One meter gains nothing by several stays, since only its last is a peer's, and each band's sum is capped by itself.
