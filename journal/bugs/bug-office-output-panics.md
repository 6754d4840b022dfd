# office-output-panics: the office's commands panicked on a full disk

**Fixed.** `gridsum office reconcile` and `status` panicked, with exit code 101, if their output could not be written.

**How it showed.** Their output was sent to a full disk. Most other commands of the three programs did the same.

**Cause.** They printed with `println!`.

**Fix.** The three programs turn that one panic into an error, and exit with 3 (`unprinted.rs`).

**Test.** `a_command_whose_output_cannot_be_written_says_so`. It is the first reproduction, and fails without the fix.

**Cost.** None.

**Attack.** `totals`, `history`, `audit`, `roster show` and `status`, which share the fix, wrote to `/dev/full`, and each exited with 3 and no panic. Into a closed pipe none panicked, and an audit that fails still exited with 1. The office's own commands were not run.
