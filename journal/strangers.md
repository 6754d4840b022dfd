# Strangers: two sides, and no queue that is first come, first served

**Partly replaced.** The fair server stands, for the mirror and the gateway. The node [no longer answers strangers](mirror.md), and its second runtime and folder are gone.

**Problem.** Two attacks from one anonymous address, run against `a3596da` with seven nodes and 10,000 meters:

| attack | sent | result |
|---|--:|---|
| Tiny uploads about three past intervals, then large ones | 73 MB a node | 9,950 of 10,000 on-time readings were late. With one liar, the system total gave away a chosen home. |
| `/openapi.json` on 130,000 streams with no window, tokens required | 3.8 MB | 108 MB became 8,789 MB |
| `/v1/totals.xml` on 65,000 such streams | 2.5 MB | 128 MB became 8,449 MB |

Each limit that we had was a number of places, taken by whoever came first: 16 downloads, 4,096 watchers, one mutex, 64 MiB of
queue. Such a limit protects the machine and hands the service to the attacker. [The bounds](../docs/scaling.md#resource-bounds) are what replaced them.

## Choices

Options that have no figure were weighed, not built.

**Lists that can be searched.** A file is now checksummed in blocks of 4 KiB, with an index by meter, so a question takes two reads. The index
points into the list (12 bytes a meter) and does not repeat it (40). Searching a district in place would need no index, but it needs the roster of that
interval, which is gone after an amendment. That gap was why strangers' work ran on the judging threads.

**A second runtime and folder.** The storage library has one lock for opening any file, and one pool of threads for the disk. So readers got their own
`archive/`, and lists and old spools stay open.

**Memory is taken back, not waited for.** Refusing newcomers when a pool is full lets the first thousand keep it. Closing the largest holder
punishes the one honest reader of a long page. Closing the oldest request does the same on a slow link. So the most stalled goes, and nobody within an equal share does.

**A fair executor.** Limits on each address's rate cannot work: any rate that serves one honest client, times a thousand, is more than a node has. Counting
requests misses handshakes, pings and long pages. Time on a thread covers them all, so each step of a connection is a task in a fair queue.

**Quotas of reports went.** A gateway cannot check tickets, so junk sent to it used up its quota at every operator, and locked out its meters. Not charging for bad
tickets would leave replays, which have good ones. Tickets now bound what is admitted, and the fair queue bounds the time.

## Found on the way

- The peers' port had 1,024 places for handshakes, open to anyone, and only 512 open files were kept back for the whole process.
- Each download of a roster held an open file, and `/v1/evidence` could build 100 MB for one request.
- A response without a body ends its request but waits in the HTTP/2 library, where no pool sees it. Without the rule that a connection
  is not read while its writes wait, all 60,000 requests of the test are taken from a caller that reads nothing.

## The siege

`scripts/load siege`: seven nodes, and 1,000 addresses that each send 16 requests a second to each. One run each, on 32 cores that were
shared with other work (load 60 to 125), with data in memory. Both came before the change in the next section.

| calm, then besieged | 20,000 meters, first version | 100,000 meters |
|---|--:|--:|
| readings not saved | 0, 0 | 0, 0 |
| largest node, MB | 448, 1,416 | 491, 1,025 |
| cutoff to last total, ms | 50, 121 | 157, 107 |
| an honest reader's median wait, ms | 2, 5 | 2, 8 |
| its longest, ms | 36, 2,106 | 90, 3,720 |

The first version added 968 MB, with a pool of 192 MiB for reads. My guess was huge pages, and it was wrong: without them a node still grew to 930 MB, against
1,081. Shrinking the readers' pool to 32 MiB left 1,040. Shrinking the uploads' pool too gave 740. So it was answers to uploads, never taken, that were filling the
768 MiB meant for bodies. They now have 64 MiB of their own, and a node has at most eight threads for uploads.

We did not find out when the honest reader's longest wait falls, or why.

## What fairness costs

`crates/service/http/tests/cost.rs`, now in [a patch](../experiments/retired-measurements.patch), in CPU for each small request on one connection. Three runs on the same busy machine.

| server | µs |
|---|--:|
| plain axum, one thread | 13.6 to 16.4 |
| 32 threads, waking one for every step | 91 to 110 |
| waking another only after a long step, or when several parties wait | 25 to 42 |

So a request costs about twice what it does in plain axum. Meters now send datagrams and gateways send batches, so few reports pay it.

## Reference

These details hold for version 0.3. [The manual](../docs/operating.md#tokens-and-limits) has what a user needs of them.

With `anonymous_reads = false`, everything under `/v1/` needs a token, but for the committee files and handovers. The other six operators hold the same data and decide for themselves.
At a mirror, a token also gets its holder memory that strangers cannot touch, and as much of the threads' time as 1,000 addresses.

**`[limits]`** bound what anyone can hold. At the node, each token has a fixed share of memory, and one connection for each 128 KiB of it:

| limit of the node's | default | past it |
|---|--:|---|
| an upload's size (fixed) | 4,096 reports | 413 |
| `upload_s`, for a body to arrive | 200 | 408 |
| `upload_memory_mib`. The utility has 32, and the tokens that may upload share the rest equally. | 768 | 503 for that token. The node does not start unless each gets 8, so raise it for more than 92 gateways. |
| `streams_per_connection` | 65,536 | the client waits |
| `idle_s` without a new request | 120 | closed within twice that |

A mirror and a gateway answer strangers, so they share what they have among whoever comes. The last two limits above hold for them too, and so do these:

| limit of a mirror's or a gateway's | default | past it |
|---|--:|---|
| `read_memory_mib`, for strangers and again for holders of tokens; one caller gets a quarter | 192 | 503 for that caller; if all is taken, the most stalled are closed |
| `upload_memory_mib`, likewise, for meters' requests to a gateway | 768 | the same |
| `connections`; readers get a quarter, and 4,096 at most | 50,000, and a mirror takes 16,384 at most | those who have most lose theirs, or else the oldest do |
| `connections_per_address` (IPv4 address or IPv6 /64) | 4,096 | closed at once |
