# backup-names-no-journal: commands passed over the journal after an old backup was restored

**Fixed.** On a backup from before the journal, `invoices` ran without the journal until an office had started. It billed one household for two and called that exact, and billed nothing to a home that had a receipt.

**How it showed.** By reading, in [an attack](../attacking-the-office-journal.md). The upgrade tells every user to make just such a backup.

**Cause.** Only `office run` knew the default place, and only the unit knew the package's. Other commands asked the database.

**Fix.** Every command looks beside the SQLite file, and in the service's folder it takes the unit's journal if that exists.

**Test.** `a_command_on_a_backup_from_before_the_journal_finds_the_one_beside_it`, and `test_the_guides_lead_from_the_packages_to_a_verified_total`.

**Cost.** A journal in any other place must be named, since such a database looks like one that was never upgraded. That is [a limit](bug-empty-database-passes-for-new.md).
