# The links between operators, and what liars cost

**Current.** All figures are from four cores of an EPYC with IFMA, on a machine that others kept busy. The same run took 9.1 and 11.4 s of CPU there, so differences under a quarter show nothing.

## The links

**The problem.** Commonware's actors for authenticated peers carried every message. Their source showed what that cost, and what it capped:

| in the library | now, in `node/src/peers/io/links/` |
|---|---|
| A public key is decompressed for each recipient of each message. | A look-up by its bytes. |
| A message passes a router's task on its way out, and a shared mailbox on its way in. | One task for each peer, which reads straight into the inbox. |
| Messages beyond a burst of 256, or 4,000 a second, are dropped. | Queues of 2,048. A reader that is over its limit only pauses. |
| Queues are bounded in messages, so a slow reader could hold 1 GiB. Bytes are read without limit. | 64 MiB, and 250 MB a second. |
| Two mailboxes of 58,000 places are allocated at the start. | None. |
| A peer that is being dialled is turned away, so the ends took turns, and a link could take 25 s. | Both dial. If two calls cross, both ends keep the lower key's. |
| ChaCha20-Poly1305. | AES-256-GCM from aws-lc for records of 4 KiB or more, with a new key every 4 GiB. |

The handshake and the records are still the library's. Short records keep the old cipher and framing, so that any two versions can name each other:
a node of 8f8c1c2c linked with six new ones and read their heartbeats.

CPU for one message, both ends together, in µs. Each is the range of three runs, of `what_a_message_costs_on_a_link_and_on_bare_tcp` or the same loop with one message at a time.

| bytes | library, one at a time | new, one at a time | new, 16 at once | bare TCP, one thread |
|--:|--:|--:|--:|--:|
| 300 | 107 to 124 | 87 to 104 | 12 | 10 to 12 |
| 40,000 | 140 to 172 | 87 to 101 | 51 to 57 | 13 to 19 |
| 2,000,000 | 2,580 to 3,000 | 1,020 to 1,250 | 1,410 to 1,590 | 340 to 990 |

A lone message costs its wake-ups, which we had guessed far lower. In full forwards a reading costs 0.5 µs on the links, where bare TCP needs 0.14. That misses twice the floor by 0.2 µs.
The cipher by itself: opening took 0.4 to 0.5 ms a megabyte in a node's profile, and now takes 0.1 to 0.2. An idle node went from 181 to 140 MB, together with the table's change to columns.

**Not built.** A thread for each link would cost megabytes of allocator pages each. A pool of buffers could win only part of that 0.2 µs.

**Budgets.** A peer's budget for relaying was full at about 400,000 readings a second with five relays, by its own costs. A larger share would give liars more too, and a setting is one more thing to get wrong.
So the share stays, and the burst grows with the roster: an honest relay's whole interval fits at any rate.

**One rate limiter.** `bucket.rs` serves the screen for handshakes, the inbox's budgets, and the links' limits on dials, reads and junk. Three others stay apart:
`rate_limit.rs` is handed the time of day, which can step back; `replies.rs` has no clock; and HTTP's screen refunds. The three congestion windows were not merged.

## What liars cost

Each row is one checked run: 200,000 relayed meters, a sharp burst of 20 s, a cutoff of 45 s, and two liars with the strategy `all`. Figures are for an honest node.

| build | CPU, s: no faults | liars | peak MB: no faults | liars | MiB in: no faults | liars | MiB read: no faults | liars |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8f8c1c2c | 9.1 and 11.4 | 18.1 | 310 | 445 | 83 | 577 | 410 | 1,140 |
| new links, which cut off junk | 13.2 | 17.8 | 285 | 363 | 95 | 277 | 480 | 1,260 |
| and the ration of reads | 8.7 | 12.7 | 263 | 357 | 78 | 208 | 370 | 740 |
| and jobs that read only their own reports; two threads for four | 8.1 | 11.3 | 237 | 297 | 77 | 139 | 340 | 310 |
| c3bd0091 | 6.8 | 10.1 | 231 | 296 | 77 | 132 | | |

Each build also has the other changes to the data path that were ready by then. **At this size liars still add 39 to 48% to the CPU and about 60 MB, where the aim was a quarter and next to nothing.**
Much of that goes with the seconds that the attack lasts, and not with the meters, so it should weigh less at full size. A run of 400,000 meters was to show that, but overloaded the four cores:
its round ended 0.44 s after the cutoff, and we stopped the run 24 s later, before it had written its record.

| cause | how it showed | cure |
|---|---|---|
| Junk of 2 MiB a message | 400 MB in; about 0.8 s to zero pages, copy and decrypt | A peer that averages over 1 MiB of junk a second is cut off. With that switched off, a run of 85 s took in 1,080 MiB and peaked at 460 MB. |
| Requests for 512 scattered reports | Three times the reads, and 1.2 s of wake-ups. An idle node paced nobody. | A ration of reads until the cutoff, and cheaper reads. |
| Invented ids | With `phantom`, 1.1 s of the round's thread to go through the debt at every status | A sample of 512 comes first. Not timed again by itself. |
| Pulls of whole lanes | With `probe`, 1.7 s of waits for memory | The rows are prefetched. Not timed again by itself. |
| Liars do no useful work | Each honest node relays 7/5 as much, checks 3/5 of the signatures and not 3/7, and signs liars' groups in vain | None. The first two are the price of two dead nodes as well. |

**Cutting off, or slowing down.** A slow link would make a liar look like an honest peer that lags, for which a seal waits. One that is cut off counts as dead.

**What the figures leave out.** A liar of the strategy `all` is cut off for part of the time, and its other attacks with it. One that sends only well-formed messages is never cut off, and is bounded by its budgets alone.
On the third build above, `probe` alone took an honest node to 18.6 s and 372 MB, `phantom` to 12.1 s and 318 MB, and `bad-sums` to 12.2 s and 259 MB.
