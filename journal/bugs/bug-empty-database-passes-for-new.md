# empty-database-passes-for-new: a database that names no journal cannot miss one

**A limit.** When you restore from no backup, or from one older than the journal, check the journal's volume, and give `--journal` to every command until the office has run. An office that finds none begins one, and only warns.
It then lacks the old statements, moves and means, as if the journal were lost.

**How it showed.** It is how a new office starts, and how one is upgraded. [An attack](../attacking-the-office-journal.md) found that the real journal is refused afterwards, and that the error's advice, `new-journal`, would have given it up.

**Why it stays.** Such a database and such a folder are those of a first start. A command that makes the first journal would break every earlier guide, and would be run by habit in a restore too.
A folder inside the journal's volume closes the gap, since no folder is ever made. In the packages the folder is the mount point, and systemd waits for it only if `/etc/fstab` names it.

**The way back.** [The manual](../../docs/runbooks.md#restore-the-office) joins the two journals, and no statement of either is lost. Estimates that were sent meanwhile cannot be taken back.

**Test.** `a_journal_that_was_begun_by_mistake_is_joined_to_the_real_one`, on both databases.
