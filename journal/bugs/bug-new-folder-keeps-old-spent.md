# An emptied folder kept the old deployment's spent intervals

**Fixed.** A meter that began a new deployment at the same path, with no boot between, refused every reading until the numbers had passed the old ones.

**Found by** an independent check of the fix for [meter-resends-other-deployment](bug-meter-resends-other-deployment.md).

**Cause.** The copy of `spent` in memory was named by the key, the boot and the path alone.

**Fix.** The timetable is kept beside the copies, which are emptied when it changes.

**Test.** `a_folder_that_is_emptied_for_a_new_deployment_has_spent_none_of_its_intervals` fails without the fix.

**Cost.** One more file in memory. Copies that only an earlier program has used lack it, so reboot first in that case.

**Rerun.** The case that first showed it passes.
