# A plan of districts passes over an unlike column of states

**Open.** `gridsum districts` counts and enrols meters that are gone, if the export says so under another heading than `status` and by another word than `removed`. Rename both.

**Found by** an independent test of the readers' later fixes.

**Cause.** Other columns are passed over.

**A fix to try.** Demand `status` beside any other column, as [registers do](bug-unlike-status-column.md).

**Test.** `test_meters_that_are_gone_by_another_column_fill_no_district`, which is expected to fail.
