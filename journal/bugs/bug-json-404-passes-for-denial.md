# Another server's JSON 404 passes for a denial

**Open.** If five operators' addresses lead to another server whose 404 is JSON with a `detail`, `gridsum history` and `calendar list` end early and exit with 0.

**Found by** an independent test of [the fix for proxies](bug-proxy-404-ends-history.md).

**Cause.** Readers know a node's denial only by that field, which FastAPI has too.

**A fix to try.** Demand the node's media type, in Rust, Python and the page.

**Test.** `nor_does_a_strange_server_whose_404_has_a_detail` is expected to fail.
