# The round's thread

**Current.** A round has one thread, which takes about 1 µs a reading in a fast burst. The aim was 0.6.

## The problem

A round's thread took 5 to 6 µs for each reading, so no node could take more than about 180,000 a second. Each report is visited on arrival, in the queue, for each of seven passes, and again as each lane settles.
The thread also put the ids back into six lanes' batches, sorted them to look for repeats, hashed them and verified their signatures.

Meters arrive in no order, so nearly every visit misses the cache. On the EPYC that was used, a miss by itself cost about 350 ns, and one among many in a tight loop about 12.
A reading needs some 17 visits, so the roofline is about 0.2 µs.

## How it is measured

Six real peers need six times a node's cores. So `scripts/benchmark-cores` pins one real node, and has stand-ins play its peers and meters over real links. A reading counts once the node has both passed and acked it.
The stand-ins form full groups, are never late, and do not play the close. So the figure is the most that a node can take, and not what a committee will.

## What each change gained

These are ns a reading on the round's thread, with a million meters on four crowded cores, from one profile each. The figures in brackets are of the functions concerned.

| change | the thread |
|---|--:|
| before, in a committee of seven with 150,000 meters | 4,600 to 6,500 |
| Rows of 16 bytes, and not 64. Jobs check long batches, against a column of ids that is written once. The log has an id with its first pass only. | 2,440 |
| Waiters and ids are prefetched (630 to 190). Settling reads a bitmap of certificates (230 to 17). Only passes that matter make events. The table is allocated before the burst (180 to under 10). | 1,450 |
| Questions are prefetched (66 to 29). News is sorted by chunk, and answers gather without a tree (109 to 29). | 1,240 |
| A batch whose reports were all stored is not searched for any to fetch (26). This was on three quieter cores, without the profiler. | 1,010 and 1,100 |

The first three changes were made before the benchmark, so they were not timed apart. By their sizes, the log takes about 62 bytes of a reading's passes, and not 252. The jobs take about 0.3 µs.

At lower rates, the cost of each batch and tick counts for more. In a committee of seven on five cores, with 150,000 meters in 6 s, the thread took this many µs a reading, with the close. There was one checked run of each.

| | before | after |
|---|--:|--:|
| no faults | 4.6 to 6.5 | 2.7 to 2.9 |
| a tenth of the meters hostile | 5.7 to 9.2 | 3.6 to 3.9 |
| two liars, whose own threads are among these | 7.0 to 10.5 | 4.1 to 5.2 at five nodes; 10.3 and 13.7 at two |

| bytes a meter, by the types' sizes | before | after |
|---|--:|--:|
| the table | 66 | 58 |
| the keys of seven lanes | 28 | 14 |
| the list, and its passers | 42 | 42 |

## What went wrong

- **Columns alone made some things worse.** The waiter had shared its row's cache line. In a column of its own it cost two lone misses, a quarter of the thread, until it was prefetched.
- **Sorting a batch by slot scattered the jobs.** It halves the lanes' memory and spares six receivers a sort. But reports were then queued in that order, so each job needed nearly every chunk of a batch. A counting sort puts the news back in the order of the disk.
- **A limit on liars was a limit on the rate.** A lane is followed only 131,072 entries beyond what peers report. It was tried again only at a tick, and with a job between it could take two. It now goes on with each status.

## What was not done

**Shards by slot.** What is left is flat: counting passes takes 0.2 µs, and no other function over 0.06. Only shards would halve it, and they would make every seal a barrier and every ack wait for several writers.
On a quiet Zen 3 with four million meters, one run each, the node took 148,000 readings a second on 4 hardware threads and 343,000 on 16. That is 2.3 times, where 3 was required.
But the round's thread was then busy for only half of the time. A reading took 36 µs of CPU on 16, against 27 on 4, and two of the 16 idled. So shards would not have helped yet.

**[Attesting groups](group-attestation.md),** and a list that borrows the table's ids, which would save 32 bytes a meter at the close.
