# begun-worker-passes-for-new: a snapshot of one of the lab's running nodes passed for a first start

**Fixed.** In a committee that the lab had prepared, two machines that were restored to just before the first interval vouched for each other beside two liars, and the interval got two totals.

**How it showed.** The check's case `restored-two-before` kept every rule before [late-first-start](bug-late-first-start.md) was fixed, and broke B1 and B5 after.

**Cause.** A node writes its life to its record once its peers have cleared it, so only a snapshot from before that looks blank. The lab gives its nodes a record that needs no life, and wrote only the copy in memory.

**Fix.** It writes the file too. A snapshot from before a node was first cleared is [still open](bug-booted-together.md).

**Test.** `a_worker_that_the_lab_has_begun_does_not_pass_for_new_after_a_boot`, which fails without the fix. [The check's record](../promise-check.md) has the case played again.

**Cost.** One sync when the lab prepares a node.

**Attack.** A begun worker had a file, and still no life. So all its peers told a blank spare that it had never served, and a clone of it passed for a first life, which needed no notes.
It now has a life, and a first life is noted like any other. `a_worker_that_the_lab_has_begun_has_a_life_that_a_blank_spare_has_not_had` failed before. The clone was only read, as was a crash between the two writes, which ends in doubt.
Only the lab begins a worker, so no deployment was affected.
