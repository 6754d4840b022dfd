# logs-synced-at-low-priority: the threads that sync a round's log could have niceness 15

**Fixed.** On busy cores, a round's writes and syncs could wait for a thread that yields to every other program. Every ack and vote waits for those.

**Found by** reading, in the search that followed [busy-cores-starve-workers](bug-busy-cores-starve-workers.md). A test then showed the niceness. No late total was traced to it.

**Cause.** Tokio starts a thread for files from whichever thread needs one, and Linux gives a new thread its starter's niceness. The writer of stubs and the background's threads read files at niceness 15.
Their threads then stayed in the one pool, and served the rounds for as long as they were kept busy.

**Fix.** Work of low priority does its files through a runtime of its own, whose eight threads are all started beforehand at the usual priority. They are not of low priority themselves, since they take the lock on the data folder that a round needs to open a file.

**Test.** `work_of_low_priority_leaves_the_rounds_no_such_thread_for_their_files` fails without the fix.

**Cost.** Nine threads that mostly sleep.
