# A small district was taken for a slip of the pen

**Fixed.** The planner's `R1-T1 +3`, of 40 meters, drew `is it "H1-T1 +2"?`, and no word about its size.

**Found by** an internal trial that played a utility's week.

**Fix.** A ceremony warns of the size of each small district. It guesses at a slip only for one of ten meters at most, whose numbers are those of the other name.

**Test.** `a_small_district_is_taken_for_a_slip_only_if_it_is_tiny_and_has_the_others_numbers`.
