# set-aside-returns: a new journal brought back a statement that had been replaced

**Fixed.** After `new-journal` and a restore, a meter was billed by a statement that had been set aside, and not by the one that took its place. The invoice said 50.70 EUR for 75.80, and was called exact.

**How it showed.** By reading the copy, in [an attack](../attacking-the-office-journal.md).

**Cause.** The copy wrote `superseded_statements` as ordinary statements, and last. That relied on their failing the check of the key. But one that made way for a later statement is well signed, and in a replay the last one wins.

**Fix.** They have an entry of their own, which only sets them aside.

**Test.** `a_statement_that_was_set_aside_stays_there_in_a_new_journal`, on both databases.

**Cost.** None. The journal's format had not been released, and every earlier file still reads.
