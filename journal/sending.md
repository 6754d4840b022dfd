# Sending two million reports to seven operators, two of them hostile

**Current.** It describes uploads over HTTP, as gateways make them. Meters send [datagrams to a relay](relaying.md), and a sender that falls behind now meets [an exact cutoff](the-cutoff.md).

A gateway or a fleet must send every report to all seven operators and verify five signed acks for each, while any
two may hang, lie or flood it. The aim was 400,000 reports a second from one process, with 2 million outstanding.

The numbers come from `crates/edge/client/tests/courier/load.rs`: a release build on loopback, against actors that sign
real answers and judge nothing. The 32-core machine was shared and at times heavily loaded, so the figure to trust is
the CPU time of the courier's own threads, kernel time included. Each is a single run.

## How many reports share an upload

| reports in an upload | CPU a report | bytes sent by the last ack | bytes received |
|--:|--:|--:|--:|
| 1 | 468 µs | 5,159 | 706 |
| 4 | 115 µs | 4,872 | 174 |
| 32 | 18.4 µs | 4,788 | 22 |
| 1,024 | 13.6 µs | 4,767 | 15 |

The cost is signatures and requests, not bytes. One signature covers a group of 32, and beyond one full group a larger
upload saves only a quarter more. So filling a group matters and filling an upload hardly does. The fleet lingers 5 ms,
which fills groups from 6,400 reports a second. A gateway sees far fewer, so it lingers 50 ms, but never past the cutoff.
A frame is verified only if it tells of a report that still waits: five signatures a group, not seven.

At 13.6 µs, 400,000 reports a second take five and a half cores. That rate itself was not seen: the benchmark makes its
reports on one thread, which managed 260,000 a second, and the last was saved 0.2 s after it was handed over. These
actors also answer a whole group with one frame. A real node that splits a group over several costs a signature for each.

With all acks held back for 10 s and two operators taking nothing, 2 million reports were outstanding at once for 15.2 µs
each, and the process peaked at 2.1 GB. Unbatched, 100,000 outstanding reports (700,000 open streams) cost 691 µs each
and 3.5 GB, the actors' half of every stream included. So one process should not hold many more than that unbatched.

## What a retry carries

A receipt is a Merkle path and five signatures on the root. When all five signed the same group it is 577 bytes, under
the aim of 600.

- *Resend only the reports that wait.* The fewest bytes, but they form new groups, and every attempt that contributes an
  ack adds a path of up to 166 bytes. One retry would be enough to miss the aim, and retries are common just when
  operators are failing. Not built.
- *Resend the whole upload.* One path, but a single pending report resends 1,023 others. Not built.
- **Resend the whole groups in which a report waits.** What an operator signs names the group's root and not its place in the
  upload, so the verdicts of all attempts fit one path. It wastes at most 31 reports for one. It also made the tracker
  simple: a group's state is one bit mask and one list of signatures.

## An operator that takes nothing

After five acks the other two uploads are left to finish, since an operator that misses a report must fetch it from its peers.
That is limited to 20 s and 512 MB for each operator, after which the request is dropped.

The first version assumed that dropping a request frees it. It does not. `h2` frees a request that never opened only
when its turn comes, and a server that allows zero streams, yet answers pings, puts that off for ever. Peak memory against such
an operator, with the allowance set to 64 MB:

| reports sent | dropping the requests | also closing the connection after 32 MB of dropped requests |
|--:|--:|--:|
| 500,000 | 443 MB | 282 MB |
| 1,000,000 | 828 MB | 329 MB |
| 1,500,000 | 1,207 MB | 332 MB |
| 2,000,000 | 1,579 MB | 354 MB |

A flooding operator is bounded by the protocol: each report is owed exactly one frame, so a second frame for it, a frame for
none or a bad signature ends that response, and the operator is asked again after the usual backoff.

## A sender that falls behind

We repeated the run of 14 million unbatched requests, expecting only to refresh a figure, and it failed. All the late readings came from one of the four sending machines. It
needed three quarters of its cores, and in the next run we saw its host take a third of them away.

Falling behind then made it slower. `h2` sends the head of every waiting request before any body, so the nodes held that sender's heads until its share of memory ran out, and refused
the rest, which it sent again. A link now keeps at most 4,096 requests that the server has not begun to answer, and the others wait in order.

| one run each | that sender's processor | refusals at each node | on-time readings called late |
|---|---|--:|--:|
| `054bbf5` | not watched | 160,000 to 630,000 | 143,409 |
| `30acd61`, to see if the fault was new | 30% stolen | 240,000 to 370,000 | 240,828 |
| with the limit | 4 to 18% stolen | none | none |
| `054bbf5` | held to three cores | not read | 253,090 |
| with the limit | held to three cores | none | 204,370 |

**So the limit ends the refusals, but does not save a sender that is far too slow,** and the one run that passed had an easier host. On three cores it was 40 s behind when the
doors shut, 6 s after the cutoff at the latest. One node had sent its peers 950 MB, so we think that one link ran ahead, and that the other six nodes, fed through a peer, saw a lull. We did not confirm it.
No saved reading was lost, and every such meter was told that it was late. A gateway batches, at a thirty-fourth of the CPU, and real unbatched meters each send one report.

## When a meter gives up on a gateway

A fixed wait of a few seconds is the obvious rule, and it is dangerous here. In a burst a healthy committee may take
ten seconds or more to ack, and every meter would then go direct at once, which by the first table costs its sender 34 times the CPU,
and the operators a signature for each report. So each route gets an even share of the time left to the cutoff: with one gateway, 30 of
the 60 s. An outright failure or a false receipt moves on at once. This was reasoned, not measured.
