# One scheduler, and lanes at an honest price

**Current.** Its bytes on a narrow link were [cut further](uploads-in-order.md).

**Problem.** With two million meters the totals came 0.7 s after the cutoff without faults, [7.2 s under `shun`](long-lanes.md), and after
[52 to 58 s](narrow-links.md) when a late burst met a 300 Mbit/s link, which took 218 bytes a reading from peers. Each fix had added a rule, until five retry loops
(lanes, ids, reports, backfill, the proposal) competed for one link. When the cutoff was fixed, the signal that a link is behind went too, and nothing showed what that cost.

## A model first

[The load model](../docs/testing.md#under-load) plays the real workers and liars with 31,250 meters that stand for two million. All figures here are from it, one run each, unless
they say otherwise. *Narrow* means that a needed node has 300 Mbit/s and the meters send in the first 10 s. Bytes are those from peers into that node, for each reading.

| the old code, its limits cut to scale | real machines | model |
|---|--:|--:|
| no faults | 0.7 s | 0.3 s |
| `shun` | 7.2 s | 4.5 s |
| `phantom`, late burst, narrow link | 52 to 58 s, with a cutoff that moved | 39.8 s, with the burst 10 s earlier so that all count |
| bytes in that run | 218 | 447 |

So the model finds the same trouble, and is kinder about time. The bytes had doubled because the regression was real: a narrow node asked every peer for the same ids (187 bytes with
no liar at all), and fetched reports that were on their way (120).

Our first model said that the old code never finished. It had scaled the meters and not the limits, so one reply stood for a whole lane.

## The design

[The protocol page](../docs/protocol.md#asking-peers) has the rules. In short:

- **One account of requests** gives every kind the same window, the same turns among peers and the same two timeouts. Pages, trails' turns and four timers went.
- **A lane may owe only 32,768 reports.** A liar is left with real ones, and those travel in 5 bytes, also when a third party serves them.
- **A lane is pulled from any peer** that has had more of it for a while, so little is left for the close.
- **A seal of few sealers has a credit** for backfill, which grows only after the liars' views are over.

Two new liars attack these rules. `ambush` dumps a lane of real reports on all but one node 1.5 s before the cutoff, boasts in its statuses to draw requests, and stalls both of its views.
`smuggle` tries to have a seal decided whose hidden branches only three honest nodes hold.

| in the model: close in s, bytes | old | new |
|---|--:|--:|
| wide links, `shun` | 4.5, 177 | 1.0, 24 |
| wide links, `ambush` | not comparable | 2.4, 36 |
| narrow, no liars | 0.3, 333 | 0.3, 101 |
| narrow, `shun` | 9.1, 383 | 1.0, 67 |
| narrow, `stall` | 2.6, 493 | 2.0, 134 |
| narrow, `smuggle` | not comparable | 2.0, 85 |
| narrow, `ambush` | not comparable | 2.5, 93 |
| narrow with datagrams, `shun` | 9.0, 454 | 1.0, 193 |
| narrow, a burst from 45 to 50 s, `shun` | 45.6, 451 | 26.8, 219 |
| the same, `phantom` | 39.8, 447 | 35.2, 380 |
| every link too slow for the burst, the worst of six | 57.6, 322 | 47.1, 295 |

The two new liars were finished after the old code was measured. The old figures also count a compact pass as 4 bytes, where the new count 5.4.

| two million meters on separate machines, 50 ms apart, at `2b96236`; one run each | close, s | bytes into node 1 | into the others |
|---|--:|--:|--:|
| wide links, `ambush` | 3.06 | 42 | 96 |
| wide links, `shun`, datagrams | 1.2 | 31 | 24 |
| narrow, `shun`, the old code | 11.7 | 296 | |
| narrow, `ambush` | 3.0 | **149** | 98 |
| narrow, `phantom` | 0.8 | **190** | 136 |
| narrow, `shun`, datagrams sent within 30 s | 1.26 | 94 | |

The targets for time, 4 s and 10 s, are met. **That of 100 bytes is missed.** Under `phantom` the narrow node takes 54 more than its peers, about what the model gives for ids and a trickle of
reports, and the rest is mostly the liars' own lanes, sent whole. Under `ambush` it takes 56 more than the model says, for [two reasons that were found later](uploads-in-order.md).

## Each part, left out

These rivals are in `ebb911a`, chosen by an environment variable, and were reverted. `ambush` did not boast yet.

| design | trial | close, s | bytes | with the part: close, bytes |
|---|---|--:|--:|--:|
| a lane may owe any number of reports | narrow, `shun` | 1.0 | 205 | 1.0, 61 |
| lanes come only from their authors, and the rest by backfill | narrow, `ambush` | 4.0 | 84 | 2.5, 87 |
| pulled and backfilled batches travel whole | narrow, `ambush` | 6.8 | 172 | 2.5, 87 |
| the window stays at its floor | narrow, `ambush` | 3.9 | 75 | 2.5, 87 |
| the same | every link too slow for the burst | 57.2 | 297 | 42.7, 289 |
| any seal is backfilled in full | narrow, `smuggle` | 0.4 | 289 | 2.0, 80 |
| all lanes are asked for ids at once | narrow, `shun` | 1.0 | 93 | 1.0, 61 |
| reports are fetched although the link is behind | narrow, `shun` | 1.0 | 320 | 1.0, 61 |
| they are held back after the cutoff too | late burst, `shun` | 25.5 | 61 | 26.8, 228 |
| they are held back at a sixteenth of the best rate, not a third | narrow, datagrams, `shun` | 1.0 | 194 | 1.0, 245 |

Without the credit `smuggle` gets its seal decided, but shows it so early that pulling spreads it in time. The credit is for the liar that shows it later, which we did not build.
The last two rows save bytes and next to no time, and each would let hacked meters that trickle their reports steer a node. We took neither.

Weighed on paper only:

| option | why not |
|---|---|
| Size the window by delay, as LEDBAT does | A reply's time is mostly the peer's cores and disk, and a liar chooses its own. |
| Drop requests for ids, and pull one lane whole | Where every lane has a different few percent unknown, all six come whole. |
| Mark each meter whose id has been asked for | A liar claims them just ahead of an honest lane, and the marks need a cache of unverified ids. |
| Seal only the part of a lane that some certificate needs | A liar ends its lane with one pass that is needed. |

## What we got wrong

- **Debts were counted after a message, not after a batch.** So a liar could pack four times its due into one. A test of the limit found it.
- **Requests that a liar sat on used up the window,** and a boast in a status draws one for every lane. Now a peer's requests count only against what it has earned itself.
- **The last reply time was kept for ever,** so one slow reply in the burst would have given liars seconds at the close. Letting it fade in half a second was wrong too:
  lanes that wait their turn are idle, their patience shrank, and ids were asked twice (34 bytes became 47). It now fades over 4 s, which gives 41.

## Polls starved the close

`scripts/load full-links` runs real processes, with 50,000 meters that send in the last 5 s through one link of 45 Mbit/s. With uploads the totals now came 5.5 s after the cutoff. With datagrams they
took **172 s**, where the model said 1 s. The nodes had asked for nothing twice. But every meter without a verdict polled all seven operators, at least every 24 s, and those polls alone were more than the link carries.
TCP gives way to such traffic, so the close crawled, and so the polls went on. The model has no polls, and shares a link fairly.

Until the decision one operator can say "not yet" as well as seven. So after the cutoff a meter now polls one at a time, up to 8 s apart, and goes on to the next at once when it gets a verdict.
The same run then took **31 s**, and kept every promise. Each figure is one run on a busy machine. A slower link will still fail: the polls are about 45 bytes a second for each meter.

## What is left

- Most of `ambush`'s time is the two views that any liar can [stall](closing-under-liars.md).
- A liar can send a narrow node anything, such as its own lane whole, which `phantom` and `stall` do. Only the network can stop that.
- With datagrams a narrow node fetches what its link dropped whenever the meters pause, which is well over 100 bytes a reading. It costs no time.
- Hacked meters give a liar real reports to name that honest lanes do not, and those ids travel whole. No strategy here plays that.
- The code for all this is about 200 lines longer than what it replaced.

## Later, at two million

After [uploads were sent in order](uploads-in-order.md), the narrow node took 60 bytes a reading under `ambush` and 53 under `shun`, and the closes took 3.4 and 1.1 s. `phantom` was not played again.
