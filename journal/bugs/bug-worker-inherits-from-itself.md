# worker-inherits-from-itself: a further worker on its own machine would not start

**Fixed.** The ceremony's `node-1.toml` names `node.toml` as [its base](../inherited-settings.md). The unit reads only `node.toml`, so on a machine of its own the file is installed under that name, and then named itself.

**How it showed.** The independent check's `real-workers-depot` had no totals: every second worker exited with "`inherit` goes in a circle". 1bd5d95f keeps that case. The fault was never released.

**Fix.** A file that names itself inherits nothing, and is what it was at 1bd5d95f. `node --check` still compares its tokens with the first worker's.

**Test.** `a_file_that_has_taken_the_name_of_the_one_it_inherits_from_stands_alone`, and that case, unchanged.

**Cost.** None.
