# ready-too-soon: a node that had restarted said that it was ready before it could save a reading

**Fixed.** After a restart `/readyz` answered 200 as soon as enough peers were linked, while the node still read its logs or waited for peers to confirm its disk. In a rolling restart the next operator could thus stop its node too soon.

**How it showed.** By reading, in a search for tests that fail now and then. Some stop two nodes as soon as all are ready, and need the rest to go on alone.

**Cause.** Readiness asked about the rounds that wait after a boot or a move, and not about those that wait after every start.

**Fix.** A worker is not ready while a round of an unpublished interval is being replayed, or waits to be confirmed.

**Test.** `a_worker_that_starts_in_an_open_interval_is_not_ready_until_it_can_ack_there`. It fails without the fix.

**Cost.** A node is ready some tenths of a second later, or as much later as its logs take to read.

**Attack.** Only read, and nothing was found. Liars cannot keep a node unready where it could ack, since readiness waits for just what the round waits for, and it takes three claims to pass over an interval.
