# stop-hangs: a mirror did not exit while a reader waited

**Fixed.** After SIGTERM a mirror ran on until it was killed, if any reader was waiting for totals over HTTP/2.

**How it showed.** Seven of seven mirrors were still running 15 s after the signal.

**Cause.** A pool of threads that had stopped dropped a task inside its waker. The library for HTTP/2 calls that with a lock held, which dropping the
task takes again.

**Fix.** A stopped pool leaks such a task. Gateways and the office have the same pool.

**Test.** `a_request_that_outlasts_the_stop_does_not_keep_the_process_from_ending` fails without the fix. In the first reproduction every process
exited in time.

**Cost.** None.

**Attack.** The change was read by someone who did not write it, and its tests were run again. Nothing was found. No new attack was run.

**Attack by running.** A real mirror got SIGTERM or SIGINT 16 times, beside up to 20 connections over HTTP/2 with waits, streams of events, resets and no window, and one over HTTP/1.1. In some runs the readers left during the stop. It exited with 0 each time, within 5.1 s on busy cores.
