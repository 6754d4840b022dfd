# Attacking a report's way through a node

The subject was all that changed since 8f8c1c2c [between the door and the disk](one-copy.md), the table's columns, the jobs that check lanes' batches, and the abridged write-ahead log. The goals were a saved reading that is not counted, an ack before its sync, two totals, a forged report counted, blame on the honest, and a node that panics, forks its lane or cannot restart.

**None was reached.** One close got slower, within its limit.

## Real processes

Each row was run on a slightly earlier build and then on 933e15493: seven nodes with anchors on four shared cores, and 60,000 meters that send within 2 s, of which 1% are hostile. That is enough for batches to be abridged: a node's write-ahead log had about 7 MB, where 8f8c1c2c's had 17. The checker passed every run, and each counted all 59,300 readings that it had to.

| faults | cutoff to totals |
|---|--:|
| All seven nodes of 8f8c1c2c are killed with about half of the readings certified. Today's start on their folders, and are all killed again. | 104, 160 ms |
| All seven are killed twice. The second run had two workers each, and went through relays. | 104, 180 ms |
| Beside two liars, through relays, the five others are killed twice, and three of them again 50 ms after the cutoff. Only liars were accused. | 2,358, 1,998 ms |
| While two nodes are paused, one's report log is cut to a third, and the other's gets 300 wrong patches. Later all are killed. | 141, 5,124 ms |
| Four nodes' report logs reach a limit on file size in the burst, until it is lifted. Later all are killed. | 110, 103 ms |
| All are killed twice. Node 1's report log is cut to a third, and then inside its header. Node 2's rots, and then its write-ahead log, so it sits out. | 5,083, 5,110 ms |

**8f8c1c2c took 2,363 ms for the last row,** in one run. Node 1 had lost its copies of a few uncertified reports that it had passed. It now says that it is checking until it declares them lost, after 5 s, and its peers wait for that. A liar could already hold them for 9 s, so this gets no special case.

## In the harnesses

- A new test in `tests/round/replay.rs` has two liars pass real, rival and invented ids, zeros among them, beside meters that sign two readings. Every honest log must give back every head. It fails if a meter's id is taken for implied although two of its reports have passes.
- The round's 208 tests were run once with every batch long, which takes overlaps through jobs and abridged records. 196 passed. The other twelve failed where they look in the log for `Record::Followed`.
- 1,200 fresh seeds of the simulator, with anchors and half on each build, found nothing.

## Only read

| idea | why it fails |
|---|---|
| A batch passes one meter twice, so the second id is implied by its own record, and the replay drops the batch with all that rest on it. | Such a batch is malformed, for the round and for a job. **The abridged log depends on that rule.** |
| An abridged record with all its ids is longer than the batch, and too long to be read back. | It has at most 312 kB, of 2 MiB. |
| A sync returns while a spill still writes. | It takes the writer's lock first, and the library counts a write as unsynced from before it starts. |
| Records wait for the tick while an answer leaves. | Any action flushes them. Only requests, and reports that are served, go round the writer. |
| A part of a chunk is read without its checksum. | Each report is checked against its id. |
| The longest report overflows a lane of the hash. | `bulk.rs` has every shape. |
| Tickets in lanes give a relay more than one guess. | Its wrong tries are still noted and consulted one by one. |

A read of a part does not notice rot in the rest of its chunk, so sound neighbours are no longer fetched anew. That node then makes no stubs for the interval, and auditors ask another, as after any rot that follows the last read.

## Not tried

Power cuts on a real disk, a disk that reads slowly, and real processes in an overlap.

## The changed tests

- Those of admission, the table, lanes, the verifier and the cache of chunks have new types and the same cases. They are as strict.
- The test of the checking order became three in `verify/order.rs`, and that of a forged verdict moved to the relay's tests.
- The tests of the wait before a seal moved to `seal_wait/tests.rs`, and two tests of lags went with their mechanism. That rule was not judged here.
