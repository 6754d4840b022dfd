# Following the advice for a postponed visit made `roster sync` refuse the whole file

**Fixed.** A visit was put off after its swap was adopted, and the old device was enrolled again, as the command advised. From then on it refused the file, and handed in no meter's row.

**Found by** an independent test of the fixes to gateways and the roster.

**Cause.** The planned key was now a former key, and a file may bring back none, since it may have been stolen.

**Fix.** A dated line may make a swap again that was undone: the meter went back to the very key that this one had replaced, with an overlap, and the date is after that was adopted. A key that was ended at once or removed is still refused. So is a line with no date or an older one, and one whose meter has had any row without an overlap since.

**Test.** `a_swap_that_was_undone_is_made_again_at_its_new_date`. `no_old_file_makes_an_undone_swap_again_and_none_brings_back_a_key_that_was_ended_at_once` guards the refusals.

**Cost.** None.

**Rerun.** The case that first showed it passes.
