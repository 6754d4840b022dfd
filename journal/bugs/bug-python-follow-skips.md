# Python's `follow` skipped its backlog for a blip

**Fixed.** Half a second without network made it pass over three intervals, and give a later one first. A restart then lost them.

**Found by** an independent test of the readers.

**Cause.** Any `Unavailable` was taken for a gap.

**Fix.** It tries again in place, unless three operators deny the interval, or say that it is from before the committee file. Owed intervals come before new ones.

**Test.** `test_python_passes_over_no_interval_for_a_fault_of_the_network`, which fails without the fix.

**Cost.** An interval that cannot be fetched holds up later ones, with a warning.

**Rerun.** A copy of the case that first showed it passes. It differs only in giving the ceremony `--no-anchor`, which is now needed.
