# A restore that lacked its journal passed for a new office

**Fixed.** An office whose database names no journal, and that finds none, asks a quorum of operators for the calendars. If any is published, it stops and says what to do.

**Found by** a review of the journal's own admissions against the promises.

**How it showed.** The office was restored from no backup while its journal's volume was away. It began a journal, warned, and billed without statements that had receipts. This had been kept as a limit, because such a database and such a folder are those of a first start.

**Cause.** The office looked only at its own machine. The operators know whether billing has begun.

**Fix.** As above. `office new-journal FILE`, or one start with `--begin-journal`, is a person's word that there is no journal. [The options](../office-journal.md#starting-safely) are with the journal's design.

**Not done.** Moves that were recorded before the first calendar are not guarded. A command other than `run` asks no operator, so on a backup from before there were journals it still needs `--journal`.

**Test.** `an_empty_database_without_its_journal_does_not_pass_for_a_new_office` fails on the earlier program, on both databases. `a_journal_that_was_begun_by_mistake_is_joined_to_the_real_one`, which pinned the limit, now has to ask for the new journal.

**Cost.** A first start waits for a quorum of operators. One that comes after the first calendar, or upgrades from before journals, takes one more step.
