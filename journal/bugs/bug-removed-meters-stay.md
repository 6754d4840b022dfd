# removed-meters-stay: replaced meters stayed enrolled, as cover in a depot

**Fixed.** The utility could enrol 49 new meters, never apply to remove the old ones, and read a home with those. It passed as a roll-out, and no operator was told.

**How it showed.** With true registers at all seven operators, and no approval, the signed total of a district of 199 was one home's 1,234 Wh.

**Cause.** A node held only an application's rows against its register, and never the roster itself.

**Fix.** A first worker holds the whole roster against its register at its start, daily, and after each change. It pages for meters that are removed there or have other keys.
It signs for no addition, and no move in or out, that leaves over 5% of a district such, whatever its operator has approved. Those rows are shown in the review beside the removals, so one approval covers an exchange.
A utility that enrols nothing in their place still has the old meters: that is [meters-taken-away](bug-meters-taken-away.md).

**Test.** `new_meters_wait_until_the_utility_removes_those_that_they_replace`, `no_move_leaves_a_home_among_disowned_meters_or_takes_it_there` and
`nodes_tell_of_replaced_meters_that_stay_enrolled_and_add_no_others_beside_them` fail without the fix. In the first reproduction the new meters are now refused, and the log names the old ones.
That script goes on to read the home with the old meters alone, which is the open part.

**Cost.** A first worker reads its register and the first roster once a day, or hourly while they differ, as it did only while rows waited. Three stale registers hold back a district's additions until they are put right.
An opinion has a new objection, number 13. There are three new gauges and three new alerts.

**Attack.** Three other roads were run, and all worked. Old meters that are fitted again in another district, and a coverage under 5%, are mended in [refitted-meters-stay](bug-refitted-meters-stay.md).
Enrolling the new meters first is now part of [meters-taken-away](bug-meters-taken-away.md).
