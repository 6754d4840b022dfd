# While three operators were down, a gateway kept old uploads and turned new readings away

**Fixed.** A parcel that is on time now takes the room of uploads that only wait.

**How it showed.** An independent test under load found it. With three nodes down over two cutoffs, 12,000 meters and room for 20,000, 7,934 readings of the second interval were told `late`.

**Cause.** Only an upload that five operators had taken could be evicted, and four were up.

**Fix.** For a parcel before its cutoff, `Capacity::make` goes on to uploads whose cutoff has passed, and then to those that three operators have, or all that can be reached. A late parcel evicts neither. A meter's quota of three forwards was also shared by all intervals but the newest. Each interval whose cutoff is to come now has its own. [The design](../first-copies-first.md) has the options.

**Test.** `uploads_that_all_reachable_operators_have_give_way_to_new_readings` and `uploads_whose_cutoff_has_passed_give_way_to_a_reading_that_is_on_time_and_to_no_other`. The quota for each interval has no test of its own.

**Cost.** The meter of an evicted parcel must send it again for its receipt.
