# Serving peers: make them wait for what they cost

**Current.**

**Problem.** Two `probe` liars ask for reports without end, each from another chunk on disk. With two million meters they put the totals
11.0 s after the cutoff, against a limit of 10. [The first fix](fault-campaign.md#two-liars-can-slow-a-large-committee) gave a peer one job at a time, on a
guess from the code. Measured at last, with everyone sending in the last 5 s, **it was not enough**: the totals took 33.7 s, where two dead nodes
cost 23.8 s on the same machines. One job at a time still served 70,000 reports a second, which is 1.5 GB of chunks. A node grew to 4 GB, and
13% of its time went on the kernel clearing pages.

## Options

| option | verdict |
|---|---|
| One job at a time for each peer | built first; see above |
| Charge more in the peer's inbox budget | not built: that queue also holds its votes, and the cost depends on where the reports lie, which the inbox cannot know |
| Serve each report once to each peer | not built: 1.4 GB for each liar, and a wiped peer must ask again |
| Read single reports, and not whole chunks | not built: it changes the spool's checksums, and leaves the bytes sent |
| **After each request, wait ten times what it cost, but only while busy** | chosen |

The cost is 30 µs for each chunk and 8 µs for each report. So scattered reports come at 2,600 a second, and a run of neighbours at 11,000.
That suits the two honest cases: a few thousand stragglers, or a peer with an empty disk, which asks six nodes in order. An idle node sets no limit.

## Result

Two million meters on separate machines, 1% hostile, one run each. The first row's machines were slower, so compare each with its own last column.

| cutoff to last total | `probe`, burst in the last 5 s | memory | `probe`, 10 s burst | two killed, last 5 s |
|---|--:|--:|--:|--:|
| one job at a time (`c1b2cd5`) | 33.7 s | 4.0 GiB | | 23.8 s |
| paced while busy (`aa7ee8e`) | 17.0 s | 2.6 GiB | 3.3 s | 15.6 s |
| and during the vote, with [short lanes](short-lanes.md) (just before `e07d672`) | 17.2 s | 1.5 GiB or more | 1.6 s | 12.6 s |

With the first version a node counted as idle once it had judged everything, and the vote took 2.5 s with liars at full speed beside it. A vote
needs no reports, so it now counts as busy. A wiped node is ready in 27 s, against 34 s before.

**On one machine the gain does not show.** With a million meters and all seven nodes on 32 cores, three alternate runs each gave 36.3 s before
(35.9 to 42.6) and 38.3 s after (33.4 to 40.7). The first of the old runs also failed the checker, because the meters fell behind their timetable.

**Asking for lanes instead** is limited only by the inbox budget. A `probe` changed to do that as fast as it may drew 2 GB more from each node, and the
totals took 19.3 s in place of 17.0. We left that alone: an honest node that lags needs those replies quickly.

## Counting the bytes

**Problem.** That last point was a hole. A request was billed by the size that it ordered, but a reply always holds one batch. So two liars that ordered nothing, again and again, got 295 kB each time: 767 Mbit/s
in an outside attack, from a node sized for 800. Requests for proposals and for ids were as cheap, and reports had no limit while the node was idle.

| option | verdict |
|---|---|
| Bill each kind of request for its longest reply | not built: it is one more table to get wrong, and an honest peer's votes wait in the same queue |
| Bill the peer's queue once the reply is known | not built: a round answers later, so hundreds of requests get in first |
| Drop replies beyond a rate | not built: an honest peer takes a second or two to ask again |
| **Queue replies on their way out, at a rate for each peer** | chosen. Whatever is sent to one peer alone counts, unless it is listed as the node's own request. |

The rate is the sized link divided by `2f`. Liars then get half of the link, and a peer that catches up from `2f` honest ones can fill its own. The same attack, with 10,000 meters on a busy machine, drew 478 Mbit/s before and 9 after.
The cost is that one peer alone now supplies 25 MB/s at most, with two million meters. That was not measured at that size.

**Requests that never end.** A seal that nobody can resolve made an honest node ask its honest peers for seven branches for ever, each billed as a full window. Every view that a liar led could add fourteen more.
By our sums, that would use up the node's budget at those peers, and so delay its votes. Now a peer that is not known to have a branch is asked for one batch, and a branch that only an abandoned proposal reaches is given up after twelve requests.
