# Keeping strangers from using up a node, at no cost to the burst

**Partly replaced.** Tokens and TLS stand, and a node now [answers no stranger](mirror.md). Quotas and the first pools of memory gave way to [other bounds](strangers.md), and the authority's key is [now kept](silent-outages.md#an-authority-that-is-kept).

A node may get 14 million single-report requests in an interval. Whatever guards the door runs for each of them, and the
gateway needs the same guards. So there is one crate, `server`, under both, and its rule was no lock and no timer reset for
each request.

## What it costs

`crates/service/http/tests/cost.rs`, now in [a patch](../experiments/retired-measurements.patch), sends 100,000 requests of 701 bytes over one HTTP/2 connection to a handler that does
nothing, and takes the CPU time of the server's one thread. Three runs, with dependencies optimised and our own code at
level 1, while the 32-core machine's load rose to 160:

| server | µs a request |
|---|---|
| plain axum | 7.3, 7.0, 7.4 |
| this one, a stranger | 8.6, 8.2, 10.4 |
| with a token and a quota | 8.7, 8.7, 11.4 |
| and TLS | 8.8, 10.3, 14.9 |

So the medians put all of it at about 3 µs a request, and a token with its quota at a few tenths. The third run is the noise
of the machine. With 200 requests in flight, TLS records are shared; a meter that opens a connection for one report also pays
for a handshake, which was not measured.

## Choices

The options below were weighed, not built.

**Bearer tokens, not client certificates.** A certificate would be checked once for each connection, but it does not pass
through a proxy, and makes each of seven operators run an authority. A token is 256 random bits, so one SHA-256 is a safe way
to store it. I had planned to remember the last token on each connection; at the cost above that would buy nothing.

**Quotas in reports for each interval, not requests a second.** All meters report within seconds, so any rate that lets an
honest burst in lets a flood in all day. A bucket that holds one interval's worth, and fills over one interval, fits the
traffic, and an operator can work it out from a gateway's number of meters. A malformed body is charged by its length.

**Memory is claimed as bytes arrive, from two pools.** The first door had one pool of 768 MB, which 200 stalled uploads could
hold for 30 s at a time. A minimum speed would have cut off honest gateways on a full link, just when it matters. Now one
caller's unfinished bodies get a quarter of a pool, and strangers cannot touch the pool of those with tokens. The first door
also kept each piece as it came, which pins the connection's read buffer without counting it; now pieces are copied.

**Idle means no new request.** Tracking responses under way needs a wrapper on every body. Instead a request sets a flag,
which the connection looks at once a period; if it is unset, the connection is shut down gracefully, and hyper lets the
responses finish.

**A private authority signs one certificate and is thrown away.** A client must trust seven operators' authorities at once,
and any of them could then sign for another's host. Discarding the key stops only a thief, not a dishonest operator, who could
take a gateway's token for another node if it also controls the network. Readings and receipts do not depend on TLS.
The key is [now kept](silent-outages.md#an-authority-that-is-kept), since without it each renewal needed every client.

## When connections run short

A token is seen only after a connection is accepted, so thirteen addresses could take all 50,000 connections, and five
could take what 20,000 open files allow. Everyone else then waited in the system's queue until idle ones timed out.

A lower limit for each address would cut off a carrier's NAT on a node with room to spare. So nothing changes until 15 places in
16 are taken, and then each arrival closes the idlest connection of the address that has the most. The spare sixteenth means
that the listener never waits for a victim to close. An address with eight or fewer is left alone: levelling further would
have an honest crowd cut off gateways' uploads, when waiting serves everyone. A request now also reads the clock; the table's lock is
taken only as a connection opens and closes.

The test has twelve addresses open 300 connections to a server with 160 places. It failed before, and now twenty newcomers are served.
The table alone is also tried with 1,000 addresses of eight connections among 100 hoarders, in 19,488 places; none of the 8,000 is closed.

## When memory runs short

One caller's unfinished uploads may fill a quarter of a pool, so four addresses could fill the strangers'. A test confirmed it: with twelve
addresses stalling in 16 MiB, an honest upload got a 503.

Now, once 15 parts in 16 are taken, each upload that grows displaces the one that has been silent the longest, and so on until the sixteenth is
free again. Only callers that hold more than 1 part in 256 can be displaced, which by default is 3 MiB, or four of a gateway's usual uploads. So a slow meter
is safe, and filling the pool takes some 250 addresses. The line of uploads that wait for a piece is itself the ranking, so there is no table.

Two others were weighed and not built. A share that shrinks with the free memory needs no eviction, but each address still takes a quarter of what is left, and
twenty leave too little for one large upload. Displacing the oldest would, in an honest crowd, throw away the uploads that are nearest their end.

## Still open

Addresses that trickle bytes into all their uploads can get a large and slower honest sender's displaced, though never its first 3 MiB.
Meters have no way yet to show a token to a gateway, so a stranger's forgeries come out of that gateway's quota.
