# A proxy's 404 meant "not published"

**Fixed.** Behind proxies that answered a plain 404, the page said that no total was published for 288 intervals, and saved a CSV that said so.

**Found by** an independent test of the pages in Chromium.

**Cause.** Any 404 was a node's denial.

**Fix.** Only one in JSON is. Others are failed fetches. [Rust](bug-proxy-404-ends-history.md) and [Python](bug-python-follow-trusts-proxy-404.md) have since followed.

**Test.** `test_a_proxys_plain_404_is_a_failed_fetch_and_no_denial`, which fails without the fix.

**Cost.** A proxy that replaces the nodes' errors by its own pages makes true gaps look like failed fetches, and the page stale.
