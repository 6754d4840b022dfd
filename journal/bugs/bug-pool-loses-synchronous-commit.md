# Behind a pool of connections, a commit might not wait for the disk

**Fixed.** Each transaction sets `synchronous_commit` itself.

**Found by** an independent test against outside systems, by reading.

**How it showed.** With a trigger that takes the session's setting away, as a pool in transaction mode would, later commits ran with the server's `off`. A crash of the server could then lose them. The journal would have had them.

**Cause.** It was set once for each connection.

**Fix.** It is set in the message that begins the transaction.

**Test.** `each_commit_waits_for_the_disk_though_its_session_has_lost_its_settings` fails without it.

**Cost.** None.
