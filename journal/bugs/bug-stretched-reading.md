# stretched-reading: one reading covered eight hours

**Fixed.** Under a slowed clock, a meter signed 28,800 Wh for a quarter hour in which the home had used 900.

**How it showed.** The clock showed one interval while eight hours passed by the uptime.

**Cause.** The check of an interval's length had no upper bound.

**Fix.** The uptime between a reading's samples may exceed the interval by twice the tolerance and a 32nd of it, which is 88 s by default. A longer interval is not timed either.

**Test.** `a_reading_does_not_cover_eight_hours` is that case. It failed without the fix.

**Attack.** Only read. In CSV the uptime follows the rows' own times, so it bounds nothing there, but a row that comes hours after its time gives a reading that is late.

**Cost.** A tick counter that is over 3% fast may cost readings.
