# old-office-skips-journal: an office of 1bd5d95f gave receipts after the upgrade

**Fixed.** Offices may share a database. If they were upgraded one at a time, the old one went on storing statements that never reached the journal, and a restore lost them.

**How it showed.** By reading, in [an attack](../attacking-the-office-journal.md). The database counted as level all the while.

**Cause.** An office looks at the schema's version only when it starts, and schema 6 only added tables.

**Fix.** The upgrade renames the column `checksum` of `statements` to `row_checksum`. The old office can then store no statement, and tells its meters to wait. A rename rewrites no row on either database.

**Test.** `an_office_of_schema_5_stores_no_statement_once_its_database_is_upgraded`, on both databases. The real program of 1bd5d95f was tried once on each.

**Cost.** Any new command that opens the database stops an old office from taking statements, until that is upgraded too.
