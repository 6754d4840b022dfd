# Behind HTTP/1.1 proxies, uploads that waited kept new ones out

**Fixed.** A response that waits in HTTP/1.1 counts as its connection, so the oldest end with notices before half of a token's connections are taken.

**Found by** an independent test of d9c22dcf.

**How it showed.** With 92 tokens each has 64 connections. While answers were slow, nodes said `429 too many connections`, and 29 to 101 of 150 readings were late. It is [an earlier bug](bug-waiting-uploads-fill-share.md) in another resource.

**Cause.** Waiting responses were ended only for their bytes, and in HTTP/1.1 each has a connection to itself.

**Fix.** At most 512 wait in any case. That is half of the sockets that a gateway opens to a worker, which would otherwise fill after 51 s however many connections the node allows.

**Tests.** `responses_that_wait_in_http_1_leave_their_token_connections_for_new_requests`.

**Cost.** Behind such a proxy, a gateway asks again sooner during a stall. A proxy that takes only HTTP/1.1 but speaks HTTP/2 to the node is not covered.
