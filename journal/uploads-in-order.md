# A full link that looked idle

**Current.**

**Problem.** A needed node with 300 Mbit/s is to take at most 100 bytes a reading from its peers. Under `ambush` it took [149](one-scheduler.md#the-design) on separate machines,
where a wide link takes 42 and [the load model](../docs/testing.md#under-load) said 93. Nothing showed where the bytes went.

## Counting

A node now counts the bytes from peers by kind (`peer_received_bytes_total`). We played the same run with real processes on one machine, at a twentieth of the scale: 100,000 meters that upload in the
first 10 s, and node 1 in a network namespace behind 15 Mbit/s with 200 ms of queue. A trial build cut the aggregator's two sizes to match. The links had no other delay. Each row is one run.

| bytes a reading into node 1 | uploading connections | lanes | runs | ids | reports | other | all | close, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| as it was | 16 | 24 | 20 | 29 | **185** | 13 | 271 | 1.8 |
| uploads in order | 16 | 24 | 19 | 26 | 20 | 14 | 101 | 1.9 |
| the same | 64 | 23 | 15 | 22 | 26 | 13 | 98 | 1.9 |
| and late lanes show a full link | 16 | 25 | 12 | 24 | 6 | 13 | 80 | 2.0 |
| the same | 64 | 23 | 19 | 23 | 7 | 13 | 84 | 1.9 |
| the same, under `phantom` | 16 | **169** | 18 | 25 | 38 | 14 | 263 | 1.9 |

*Other* is mostly statuses, which do not grow with the meters, so at full scale it is under one byte.

## Two causes

**The courier interleaved its backlog.** The node fetched a quarter of all reports, although each was on its way. Yet for twenty seconds it stored only 300 to 700 uploaded reports a second,
on a link that was full and carries 2,600, and then 5,000 a second. `h2` sends one frame of each waiting request in turn, and the courier gave it thousands. An upload's tickets are its last frame,
so they waited behind the reports of all the others. The node saw a lull, and rightly used it. The model sends uploads one after another, and so could not show this.

A connection now gives `h2` four requests at a time. This matters for more than bytes: an upload is on time only if its last byte is, so on a link that is too slow for the burst, half-sent uploads were all late together.

**The sign of a full link needed that link.** A node holds back when its meters bring reports that peers have passed already. But it learns of those passes from lanes and ids, which the uploads starve.
So the fuller the link, the less it looked so. Now, while three lanes are a second behind their authors' statuses, every report counts as passed. Two liars cannot cause that alone.
In the model this changes nothing with uploads. With datagrams `ambush` falls from 228 bytes to 184, and closes in 2.8 s where it took 2.6.

| weighed on paper only | why not |
|---|---|
| Hold back whenever the meters send fast | A node that one gateway cannot reach would fetch nothing until the burst ended, however wide its link. |
| Hold back when peers have passed far more than is stored | So would a node that restarts in the middle of a long burst. |
| Note the meters that waiting compact batches name, which needs no ids | It takes a mark for each meter and lane, and those batches are starved too. |

## What is left: bytes that a liar pushes

Under `phantom`, 145 of the 169 bytes of lanes are the liars' own, sent whole and unasked, and every node gets them. **So with such liars the limit of 100 is missed.** For three seconds those pushes
also left the meters under a third of their best rate, which passed for a lull and cost 30 bytes in reports.

Only not reading from the liar would stop it, and we did not build that. The library for links reads every connection into one queue, and below it a socket is not yet known to be any peer's.
A budget there would have to tell pushes from the replies that a node needs at full speed. And a liar could fill the link all the same, with packets of no connection, as any stranger can.
