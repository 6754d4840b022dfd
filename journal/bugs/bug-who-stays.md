# who-stays: the utility chose who stayed behind in an approved merger

**Fixed.** After operators had approved the merger of all but one meter of a district, the utility could leave behind a home and 49 that it knew, and read that home.

**How it showed.** Of 389 approved moves it applied for 339. The review had shown no warning.

**Cause.** An approval bounded a district's size from above only if that was shown as exactly empty.

**Fix.** Where an approval shows a district losing over half its meters, a run must take out every meter that was shown to leave, and leave no more than were shown.
Counting alone was not enough, since an unattended removal let the utility swap a home that was to leave for one that was to stay. So the meters are compared one by one.

**Test.** `the_utility_cannot_choose_who_stays_in_a_district_that_an_approval_all_but_emptied`, `the_utility_cannot_swap_a_home_that_was_shown_to_leave_for_one_that_was_shown_to_stay` and
`the_utility_cannot_keep_homes_behind_by_having_other_rows_approved_for_them` fail without the fix. The first reproduction, on four real nodes, now passes.

**Cost.** Such a district cannot be shrunk in several runs on one approval. Where a district keeps half its meters or more, the utility can still leave a move out.

**Attack.** Only read, with approvals that each halve a district, moves in that hide moves out, and moves left out. None leaves a district with less cover than its review showed.

**Attack by running.** 3,000 random histories of overlapping approvals, from which the utility applied for random parts, made 3,842 adoptions at one operator. Six left a district of 51 to 70 meters that was not within 5% of a size that it had, or that a review had shown. Each time a review had shown it with under 50, for which it gives the same 49 meters as what an attacker needs. So no cover was lost. Districts began with 200 meters.
