# A new worker's machine kept the first worker's pads and reports for good

**Fixed.** The runbook leaves data folders out of the copy, and `node --check` fails beside a copied one.

**Found by** an independent test of the operator's tools, which followed "Add workers" to the letter.

**How it showed.** After the epoch's secrets were erased, all seven new machines still had its pads for every meter, and some whole reports.

**Cause.** The operator's folder holds the first worker's `data`. A worker erases only in its own folder.

**Fix.** A worker notes its folder's inode and time of birth in the file `place`. A folder beside its own whose note does not fit is a copy. The check, which is the runbook's next step, names it, and so does the log at each start.
A node deletes nothing outside its own folder. To go by the lock would have failed the check beside any worker that is merely stopped.

**Not covered.** A copy of a whole disk, or one that was made before this version. Look for those by hand.

**Test.** `the_check_fails_beside_a_copy_of_another_data_folder_but_not_beside_the_folder_itself` failed before the fix. The first case now stops at the check, and passes if its copy follows the new runbook.

**Cost.** After several workers have moved to one new machine, the check fails until the others have started once.
