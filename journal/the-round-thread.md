# The round's thread, and the work after the decision

**Current.** Only the wait for a lull is gone, since admission [ends exactly at the cutoff](the-cutoff.md).

## The problem

Once [the verifier](verifier.md) was four times cheaper, a 10 s burst of 2 million reports left one to two and a half of
each node's eight cores idle while a million reports waited. The single thread that owns the round was 75 to 85% busy, and jobs
were waiting on it. Its profile, at 6 µs a report:

| share | what |
|---|---|
| 17% | adding each report to the running sums |
| 14% | a hash map of senders waiting for an answer |
| 12% | finding the meter |
| 22% | finding the report's entry, once for each of seven lanes and at the door |

We had guessed 1.5 µs. All but the first row is waiting for memory: meters arrive in no order, and the tables are over 100 MB.

## Options

- **Shard the round over threads.** Not built. It would put locks or messages into the one piece that must stay simple, and
  [workers](workers.md) already shard it.
- **Lend each job its own sheet of sums**, and add the sheets up at the decision. No lock, and the state machine stays pure.
- **One cache line for each report**, with its first waiter inside, and a tight loop that touches a batch's lines before the real
  work, so that the misses overlap.

With the last two the thread is 35 to 45% busy in the same burst. The slowest 1% of acks went from 10.2 and 12.9 s, in two runs,
to 9.2 s; a change in [who checks proofs](who-checks-proofs.md) came at the same time, and later runs gave up to 10.8 s. CPU for
each reading did not move: 50 µs. The burst is now bounded by the cores.

## After the decision

Cutoff to last total was 0.77 to 0.99 s, in four runs. Of that, about 0.3 s went in writing out and hashing the list, although
the sums were ready. An idle round now drafts the list from its own certificates in the two seconds before the cutoff. The draft
is only a cache: the decided passes are counted afresh, compared with it report by report in two small arrays, and a district
that differs is drawn again. So a wrong draft costs time and never an answer.

Seven later intervals took 0.60 to 0.69 s. What is left is 0.22 s for the door to see a lull, and six trips between operators.
Halving the lull would gain 0.1 s, and would call a report late that a slow link held for as long. We kept it.
