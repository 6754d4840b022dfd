# The reading API: what is signed, and what is merely convenient

**Partly replaced.** What is signed, and what is not, stands. The rule for "latest" now [fails closed](staleness.md), and [other bounds](strangers.md) have replaced the limit on downloads. It is now served by [another process](mirror.md).

**Problem.** Analysts want a flat table. But a table is one operator's word, and that operator may lie.

**Choice.** Both, and never mixed up: `/v1/totals` has rows and no proof; `/v1/signed-totals` and the event stream put
a proof beside each row. Proofs are offered for one district at a time. For all 400, each row would repeat the five
signatures and a path, while the interval's publication proves them all in 109 KB, against 73 KB for the bare rows.

**Meters' numbers are strings.** They have 64 bits, and `JSON.parse` rounds above 2^53 without a word. A browser would
then hash another page than the one it was sent, and call an honest operator a liar. Strings only for large numbers
would work until the first utility with long serial numbers, so they are always strings.

**Unknown parameters are errors.** Otherwise `?distict=North` returns the system's total, and it looks plausible.

**"Latest" cannot be verified.** Last week's total carries five good signatures too. The reader asks all operators and
takes the newest of the first five answers. It is the one read that does not stop at the first answer that verifies.
It also took the newest of *fewer* than five, which was [a hole](staleness.md).

**A crate of its own, behind a trait.** Its tests run on an archive in memory in under a second, where a test with
real nodes takes 6 s or more. The trait's first form was a wrong guess: it assumed lists in flat files, and searched
them by seeking. The node keeps recent lists in memory, so that went, and the code got shorter. With that search, too,
went the guess that a download holds only a file: it pins a list of up to 80 MB, so the limit fell from 128 downloads
to 16, and one that stalls is cut off. The trait's methods block, on at most four threads, so that rendering 40,000
rows never holds up a thread that takes reports.

**Measured** on a real node with 100,000 meters in 400 districts (dev profile, busy machine, one request each): a
publication in 4 ms, all rows in 6 ms, one meter's proof (26 KB) in 1.5 ms.

**Not done.** A page's Merkle path is computed afresh from its district's whole list. That is nothing for 5,000
meters, but paging through one district of a million is quadratic; `/entries` is the way to fetch such a list.
