# share-accuses-district: honest meters were called under-stated after several blank stays

**Fixed.** If one statement carried more than twice its own time, as after three weeks without power, reconciliation could call an honest district `under_stated`.

**How it showed.** Fifty homes used nothing for three blank weeks, and 672 kWh each in the fourth. That week's share was a quarter of what was counted. The same befell a blank week in which all the energy was used.

**Cause.** It came with the fix of [blank-stay-drops-energy](bug-blank-stay-drops-energy.md). A share was taken for a gap, which may hold three times its mean and no more.

**Fix.** A share may stand for all of its statement. Such a row is `unknown`, and as with any gap it never closes by that.

**Test.** `a_share_that_is_a_quarter_of_what_was_counted_accuses_no_district` failed without the fix, in both weeks.

**Cost.** A hacked meter that claims to carry much can turn a row from `under_stated` to `unknown`, as it could by claiming gaps.

**Attack.** Only read. The allowance covers the whole statement in the blank periods and in the one that carries them. Nothing was found.
