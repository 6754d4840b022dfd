# The runbook had moves repeated in an office that knew no meter

**Fixed.** After the loss of both the database and the journal, the runbook said to repeat the moves before the office is started. With no backup, `office moves` then refused each row as "never enrolled".

**Found by** an independent test of the utility's tools.

**Cause.** Only a running office fetches the roster.

**Fix.** The runbook has it started on loopback first, where no meter can ask it for a call.

**Test.** None, since only the runbook changed.

**Cost.** None.
