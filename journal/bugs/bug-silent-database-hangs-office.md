# silent-database-hangs-office: one silent connection stopped the office

**Fixed.** If PostgreSQL's machine failed without a reset during a write, the office gave no more receipts and stored no more totals.

**How it showed.** One connection fell silent at a commit. For 180 s no statement got a receipt, though the database was well.

**Cause.** Writers held the process's one turn across queries with no time limit. The pool's check of a connection that is given back has none either, so each silent one would also keep its place for ever.

**Fix.** On PostgreSQL there is no turn, since the server has the lock. A batch and a read get 60 s, a write of the follower 600 s, and a connection that is given back 5 s. The server ends a wait for the lock after two minutes, so abandoned sessions do not pile up.

**Test.** `an_office_outlives_a_connection_to_postgresql_that_falls_silent`, which also waits for the office to close that connection. It is the first reproduction, and fails without the fix.

**Cost.** One more round trip for each use of a connection. A silent write of the follower holds up totals for ten minutes.

**Attack.** Its tests were run again under load. The code was only read, and no other road was found.
