# A log that nobody read stopped a node

**Fixed.** No sink can block a program that keeps running.

**Found by** an independent test of d9c22dcf.

**How it showed.** Two operators were away, and a third's standard error was a full pipe. Nothing was saved, and `/readyz` said `ready`.

**Cause.** Each line was written by the thread that logged it. Lines on standard output were too, in the auditor, the meter, `roster sync --follow` and the servers' `listening on`.

**Fix.** [Each stream has a thread and a queue of 1 MiB](../output-that-never-blocks.md), and says how many lines it has lost once it flows again.

**Tests.** `a_server_whose_log_is_stalled_serves_and_the_log_follows_later`, `a_server_that_fails_ends_beside_a_stalled_log_and_its_last_words_come_out_of_a_slow_one` and `a_sink_that_is_blocked_costs_the_oldest_lines_and_bounded_memory`.

**Cost.** Two threads. A blocked sink costs 0.1 s once and then 1% of one thread's time at most, lines beyond the queue, and 6 s at an exit.
