# A restored card failed the rotation for everyone

**Fixed.** A node that was restored from a backup made amid a rotation served a card whose key was gone. Operators that took it up could not finish, and all seven commands exited with 1.

**Found by** an independent test of the operator's tools, as a lead. It then showed on real processes.

**Cause.** A backup leaves the rotation's key out, and kept the card that names it.

**Fix.** It leaves out the card and the contribution too, unless the operator has signed. Then the others can still finish with them. One that fetched the card before the loss must still run its command again, and so must all if the backup is from an earlier program.

**Test.** The lists of files that are kept and left out, in `crates/bin/gridsum/tests/commands/backups.rs`. On real processes all seven commands of the first case now exit with 0.

**Cost.** None.
