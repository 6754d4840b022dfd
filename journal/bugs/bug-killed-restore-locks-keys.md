# A restore that was killed could not be run again

**Fixed.** A folder takes its name only once it has its owner, and a restore removes the drafts that an earlier one left.

**Found by** an independent test of the operator's tools, which killed `gridsum restore` at each of its calls.

**How it showed.** After a kill between making `keys/` and giving it away, every later run said to install the package first. Other kills left whole copies of `operator.key`, which nothing erased.

**Cause.** The node's user is taken from the nearest folder that exists, and that one was still root's.

**Test.** `a_restore_that_is_run_again_leaves_no_draft_of_a_folder_or_of_a_key` failed before the fix. It starts from what a kill leaves. The first case, with a real kill, now passes.

**Cost.** None.
