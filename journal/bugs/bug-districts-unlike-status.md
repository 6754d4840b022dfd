# A plan of districts passed over an unlike column of states

**Fixed.** `gridsum districts` counted and enrolled meters that were gone, if the export said so under another heading than `status` and by another word than `removed`.

**Found by** an independent test of the readers' later fixes.

**Cause.** Other columns are passed over.

**Fix.** An export with any column that is not read must have `status`, by the same check as [for registers](bug-unlike-status-column.md).

**Test.** `test_meters_that_are_gone_by_another_column_fill_no_district`, which was expected to fail.

**Cost.** A sound export with other columns is refused until it has `status`, which may be empty.
