# finer-prices: an hourly committee took each hour's first price

**Fixed.** With prices by the quarter hour, the bands and their mean prices were wrong.

**How it showed.** Quarters at 70, 50, 30 and 10, and at 60 more in the afternoon, gave means of 70 and 130. They are 40 and 100.

**Cause.** An interval had the price that held at its start.

**Fix.** It has the mean over its time, and all of that time must have a price.

**Test.** `prices_that_are_finer_than_the_intervals_are_averaged_over_time`.

**Cost.** Where prices are finer than the interval, operators must run the same version to make the same calendar.
