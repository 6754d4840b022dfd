# One copy from the door to the disk

**Current.**

## The problem

A profile of commit 8f8c1c2c showed where a report's bytes cost time. Each was hashed alone three times: at the door, in its job and for its stub. The round's thread sorted and copied it, and the log copied it twice more.
A report takes 344 bytes in the log, but a node read back 1,459 for each, and 8,930 beside two liars, one chunk to a call.

All figures are from five cores of a shared EPYC with AVX-512. Its speed drifted by a third, so we trust counts and shares of a profile more than totals.

## The path now

1. A forward's group is one buffer. All reports of a forward or an upload are hashed 16 at a time, and so are their tickets, leaves and trees. Their meters' rows are prefetched.
2. The same thread copies each report into the open chunk of its line. That is its only copy outside the links and the kernel. Groups of one fill chunks as any others do.
3. The round looks only at ids and slots. If it admits all of a chunk, the kernel is given that buffer. Otherwise the rest is cut out, so the roster still bounds the log.
4. Chunks are written as they pile up, even while a sync is under way. No record is written before its chunks are synced, as before.
5. A job finds its chunks in memory, unless there is a backlog. Then it reads them on its own thread, neighbours with one call, and only part of a chunk if it wants little of it.

## What each change gains

`cargo run --release -p gridsum-protocol --example hashing` gave these ns for a report, in three runs.

| | one at a time | in lanes, AVX2 | AVX-512 |
|---|--:|--:|--:|
| its id: 11 blocks | 1,497 to 1,940 | 364 to 491 | 280 to 399 |
| its short ticket: 2 | 243 to 343 | 52 to 77 | 36 to 54 |
| its leaf, and its part of the tree: 3 | 389 to 538 | 89 to 121 | 61 to 97 |
| its stub: 7 | not timed | 225 to 299 | 176 to 271 |

The id is hashed twice, so that saves about 3.5 µs.

Reads of the log were counted at one of seven nodes, with 150,000 meters and a backlog of seconds. Each figure is one run, for one reading, and includes the 344 bytes that the stubs need.
Other parts changed between the rows too.

| | bytes | calls | beside two liars: bytes | calls |
|---|--:|--:|--:|--:|
| 8f8c1c2c | 1,459 | 0.133 | 8,930 | 0.81 |
| chunks in order of arrival, and neighbours in one call | 1,588 | 0.047 | 5,086 | 0.22 |
| one order of checkers for a line, and a relay's own reports apart | 1,318 | 0.055 | | |
| passes are queued in the order of the log | 748 | 0.013 | 3,261 | 0.21 |
| jobs read for themselves, and parts of chunks | 720 | 0.012 | 1,120 to 1,470 | 0.18 to 0.35 |

The last row is all that the process read, less the 700 bytes and 0.085 calls that other files took in the row before. It has three runs beside liars.
With almost no backlog a node read 394 bytes. So in a backlog jobs read each report 1.1 times, and two or three times beside liars, whose requests are served too.

## The roofline

This is one node with 600,000 meters under `scripts/benchmark-cores`, in µs a reading. The measured column adds up the symbols of one profile, and the timings above.

| | floor | from | measured |
|---|--:|---|--:|
| hashes: 34 blocks | 0.35 | 10 ns a block in lanes | 0.9 |
| rows, keys and pads: 12 cache lines | 0.15 | 12 ns a line, prefetched | 0.9 |
| packing, under the queue's lock | 0.03 | one copy | 0.05 to 0.25 |
| checksums, writing, and reading twice | 0.15 | three copies by the kernel | 0.4 |
| all | 0.7 | | 2.4 |

That is 3.4 times the floor, and the aim was twice. The largest gap is in waiting for memory: safe Rust has no prefetch instruction, so the loops must really load each line.
The lock would be full at four million readings a second. The door has no thread of its own.

## Options that we did not take

| option | why not |
|---|---|
| Logging a forward as it came | A liar could have 31 repeats written for each new report, and one report would keep its whole message in memory. Groups of one would need merging anyway. The copy costs 0.03 µs. |
| Keeping hashes beside each report, so that jobs and stubs need not hash again | By the timings above, 64 more bytes would save 0.44 µs and cost 0.1. That is 1% of a reading, for a fifth more disk, a new format, and a second path before a meter is blamed or a peer served. We did not build it. |
| Keeping the backlog in memory | It takes 344 bytes a meter, to save about 0.15 µs. |

So the report log has its old format, and a job still checks every report against its id. The data folder's format rose only for the write-ahead log.
`tests/data/8f8c1c2c/upgrade.sh`, which bee6d361 still has, kills seven old nodes after a burst and starts new ones: all 19,928 saved readings were counted.

## Memory

In a heap profile with eight threads, and about half a million arrivals a second, chunks took 23 MiB at most with the log in memory, and 31 on a busy disk. Jobs' reports took 15.
Both follow the rate and the threads, and not the number of meters. The cache takes 12 bytes a meter, and none in a long backlog.
A disk that takes no writes still leaves all of an interval's reports in memory, as [the bounds](../docs/scaling.md#resource-bounds) say.

While the live heap grew by 73 MiB, the process grew by 140 to 190, and kept most of that. The rest is the allocator's.

## Wrong guesses

- We expected chunks in order of arrival to be read once. Lanes then began to sort their batches by slot, so each job wanted a few reports of every chunk. Only a count of the calls showed it.
- We took bytes for the cost of scattered reads. It was the trip to the storage library's threads: beside liars, those threads had 12 µs a reading in the kernel, and 5 in the next build, whose jobs read for themselves.
- We expected emptying a long queue before its tick, and freeing the cache, to halve the chunks' memory. It fell only from 35 to 31 MiB, probably since most were waiting to be written.
