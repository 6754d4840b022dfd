# A visit that was put off by some hours went unnamed

**Fixed.** A swap had been adopted, and its visit moved from the morning to the afternoon. `roster sync` exited with 0, and the old device's last ten readings were in no total.

**Found by** an independent test of the operators' tools.

**Cause.** [An earlier fix](bug-dated-removal-hides-enrolment.md) took a line for history if its date was within two notices of now, whenever its overlap really ended.

**Fix.** The plan knows from when each key has held. A swap or a removal that is dated beyond that is named until its date, and the command exits with 1. An adopted row cannot be undone, so the utility must keep the visit, or enrol the old key again.

**Test.** `a_visit_or_a_removal_that_is_put_off_a_little_is_named_until_its_new_date`.

**Cost.** None.

**Rerun.** The case that first showed it passes.
