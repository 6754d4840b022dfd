# new-journal-cut-short: an unfinished journal took the place of a whole one

**Fixed.** If `new-journal` was killed while the old journal was sound, a later restore lost every statement since the backup, and said nothing.

**How it showed.** By reading, in [an attack](../attacking-the-office-journal.md). The restored database held none of the statements that had a receipt.

**Cause.** The old journal is told of its successor before the copy. A replay that met that entry failed, which rolled back the statements before it, and sent the user to the empty successor.
And the database that had written the entry was past it, so a running office went on appending where no replay could reach.

**Fix.** The successor's name is part of the database's position in the journal. A replay commits all that the old journal has, and only then is the journal refused. The command sets the name in the commit that appends it.

**Test.** `a_new_journal_that_is_cut_short_loses_nothing_of_the_old_one`.

**Cost.** After a kill, meters wait until the office is given the new journal. An unfinished journal does not know that it is one, so a restore must not be given it before the command has said `Wrote`, or the old journal has named it.
