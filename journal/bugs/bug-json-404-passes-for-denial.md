# Another server's JSON 404 passed for a denial

**Fixed.** If five operators' addresses led to another server whose 404 is JSON with a `detail`, `gridsum history` and `calendar list` ended early and exited with 0. The page took any JSON for a denial.

**Found by** an independent test of [the fix for proxies](bug-proxy-404-ends-history.md).

**Cause.** Readers knew a node's denial only by that field, which FastAPI has too.

**Fix.** Rust, Python and the page demand the body that nodes have always sent: `title`, `status` and `detail`, and no other member.

| other way | why not |
|---|---|
| The media type `application/problem+json` | Spring and ASP.NET use it too, and a proxy that passes on only the body would stop every reader. |
| A header of gridsum's own | A new reader would believe no node of 3acd3b40. |

**Test.** `nor_does_a_strange_server_whose_404_has_a_detail`, and the two tests that play `STRANGERS_404S`.

**Cost.** A node's errors can gain no member. A server that copies their form exactly is a liar, and counts among the two.
