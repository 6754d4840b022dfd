# series-follows-estimates: the series overruled a complete total

**Fixed.** The final series changed totals that had counted every meter, by the error of the bills' estimates.

**How it showed.** A signed 30,400 Wh became 41,387, with exit code 0.

**Cause.** Whatever the bills had beyond the totals was spread over all intervals.

**Fix.** A complete total is its own final figure. What the bills have beyond it, and the estimates' error in every interval, is in `residual_wh`. Each row says what it rests on, in `basis`, and what casts doubt on its district, in `caveats`.

**Test.** `estimates_do_not_overrule_a_total_that_counted_every_meter`. It is the first reproduction, and fails without the fix. `each_figure_of_a_random_town_is_right_or_marked_and_nobody_is_accused` has all such cases at once.

**Cost.** The series has three more columns. It is now `final_wh` and `residual_wh` together that add up to the bills, which is open as [series-misses-bills](bug-series-misses-bills.md).

**Attack.** The code was only read, and no unmarked figure but a complete total was found. One changed test had stopped bounding the final figure of an interval with a missed reading, and does so again.
That change only added an assertion, so the test is stricter than before it.

**Attack by running.** 18 fresh towns of real meters, seeds 7310 to 7327 of `the_same_in_many_more_towns`, were held against their true energy. Each of the 67,853 rows marked `signed` was the true figure, and each series added up to its bills with its residual.
