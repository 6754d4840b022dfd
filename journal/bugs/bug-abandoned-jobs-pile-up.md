# abandoned-jobs-pile-up: jobs that nobody awaited stayed in a mirror's queues

**Fixed.** Strangers who asked and hung up could leave 1,024 jobs for each address in each of a busy mirror's queues, where no pool of memory counted them.

**How it showed.** With the one thread busy, 10,000 jobs were given up, and all were still in the queue.

**Cause.** An abandoned job let go of what it held, but kept its own few hundred bytes and its place until its party's turn. For a besieger that can be minutes away.

**Fix.** A job is taken out of the queue when its request ends.

**Test.** `jobs_that_nobody_awaits_leave_the_queue` is the reproduction, and fails without the fix. No real mirror was taken over its bound in this way.

**Cost.** None.

**Attack.** Only read. Each job that ends searches its party's queue, of about 1,024 at most, under the lock. Nothing was found.
