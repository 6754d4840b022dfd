# crowd-outnumbers-places: a crowd of thousands closes readers that wait for a mirror

**A limit.** If more addresses besiege a mirror than its 4,096 places for readers, and it is short of CPU, a reader with no token is closed before it is answered. Give your readers tokens, which have places of their own, or ask another operator.

**How it showed.** Under the floods of [mirror-memory](bug-mirror-memory.md) from 6,000 addresses, no audit got the totals from a mirror with one core. Before that fix one of three did. From 1,000 addresses all finish.

**Cause.** When the places are full, the connection that has gone longest without moving is closed, even if it is the server that it waits for. The crowd fills them anew every few seconds.
Why the auditor's turn did not come within that time was not found. It shared its address with the lab's meters.

**Tried.** A party was made to lose its head start when its connection was closed while it waited for a turn, and then also when it gave up a job, so that such a crowd would come back behind a light user.
The auditor's connections then lasted about 4.5 s and not 2.3, and still got no answer. A small test showed that the first of the crowd stayed ahead, so both were taken out. Sparing all who wait would let long polls take every place.

Two more were built, and played against the same 6,000 addresses on a busy machine. Neither was kept.

| tried | audits that finished | what happened |
|---|--:|---|
| Addresses that have lost a place count as one party, for places, threads and memory. | 0 of 6 | They were closed or timed out. An auditor that loses one place joins the crowd. |
| A reader keeps its place for 10 s, and newcomers are closed meanwhile. | 0 of 4 | Each was closed unanswered, two of them after about 10 s. |

So a place alone is not enough: the reader also needs several turns at threads that thousands share. Nothing tells it from a crowd whose addresses each ask once, so no rule can promise it either.
The fix of mirror-memory stays, since a mirror that runs out of memory serves no holder of a token either.

**Test.** `a_crowd_that_outnumbers_the_places_closes_a_waiting_reader_only_if_it_has_no_token` pins the edge.

**Cost.** None.

**Upheld as a limit** by an independent review. No promise covers a reader without a token, and nothing tells one from the crowd.
