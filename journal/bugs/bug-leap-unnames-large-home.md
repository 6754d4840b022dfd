# leap-unnames-large-home: a sound home beyond its class was no longer named

**Fixed.** A site that went beyond its class each day was never named for it, and its statement showed in how many intervals of each band it had done so.

**How it showed.** In an attack on [thaw-unnoticed](bug-thaw-unnoticed.md), with a site that takes 240 kW for two hours a day and gives a sample each minute. It had 57 intervals marked in a week, where it had 7 before.

**Cause.** That fix counted every leap as a contradiction, like a fall. Each earlier interval beyond the class is then marked, and not held against the home. Such a site leaps again before most calls.

**Fix.** A thaw says only that earlier points were too low. So the leaps which that fix added are counted apart, in the upper half of the same count, and mark only the end of each earlier stay.

**Test.** `later_leaps_neither_keep_a_home_from_being_named_nor_show_how_often_it_was_beyond_its_class`, which fails without the fix.

**Cost.** Two more bytes of the load profile for an interval with such a leap. No record changes its form.

**Attack.** The same 500 random lives gave a wrong invoice with no mark in the same 60 as without it.
A second attack found one loss. Only an interval's first leap was counted, and not even that if it went on from the interval before. So a thaw later in that interval left the week before unmarked, if the site had been beyond its class all week.
The first leap that follows a sample with none is now counted. `a_thaw_marks_the_week_before_though_other_leaps_came_first_in_its_interval` fails without that. A thaw amid unbroken leaps is not told from them, as it never was.
In 400 more random lives, a thaw lay just after a week's end, beside runs of leaps, dips, outages, boots and wrong clocks. The same 9 had a wrong invoice with no mark as without this fix.
A home leapt in each of 70,000 intervals, so that the count wrapped. Its 104 statements were the same as without this fix, and no page that was looked at had over 512 bytes. Keep.
A third attack played 400 lives with a thaw just after a week's end, between runs of leaps, beside restarts, outages and late samples. One week had no mark.
Its thaw fell into an outage of eight minutes with a restart, and was no more than the class allows since the last boundary, which is [restart-hides-small-leap](bug-restart-hides-small-leap.md).
