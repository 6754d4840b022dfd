# Behind a proxy that speaks only HTTP/1.1, nothing was saved

**Fixed.** Behind nginx's default `listen`, every reading by HTTP failed with `frame with invalid size`, and `gridsum status` said `no trouble`.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Cause.** Uploads and meters spoke only HTTP/2. The checks used another client, which fell back.

**Fix.** Their connection [falls back too](../real-networks.md#http11), and the checks use it.

**Test.** `requests_get_through_a_proxy_that_speaks_only_http_1`, with and without TLS. On a real committee, readings were saved with such proxies before the gateway and before every operator's uploads.

**Cost.** Without TLS, such a proxy first sees one request that it cannot read.
