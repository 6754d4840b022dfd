# scattered-depot-meters: a few disowned meters in each of many districts filled the pool

**Fixed.** With a coverage of 5% or less, a utility could read a home among 49 meters in its depot, if it took only a few from each district. With any coverage, such meters lowered the bound by up to 5% of a district.

**How it showed.** It was what [meters-taken-away](bug-meters-taken-away.md) left. With a coverage of 4%, three districts of 400 listed 49 removed meters and one home, and the pool was opened.

**Cause.** Only exposed districts had a discount.

**Fix.** Every disowned meter is discounted.

**Test.** `a_few_disowned_meters_in_each_of_many_districts_give_the_pool_no_cover` is the first reproduction, and fails without the fix.

**Cost.** A district that lists under 90% of its meters needs one more for each that waits for its removal [and still reports](bug-silent-disowned-refuse-district.md). Most lanes of a committee with registers now begin with counts, which take 8 bytes for each district.

**Attack.** Only read. Each district is discounted before the pool is summed. One that lists nine tenths of its meters still has no discount, in the pool too, which is [district-taken-away](bug-district-taken-away.md).
