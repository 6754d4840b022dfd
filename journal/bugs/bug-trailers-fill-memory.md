# trailers-fill-memory: HTTP/2 trailers took a server to gigabytes

**Fixed.** One gateway's token took a node to 8 GB in 16 s, and any stranger did the same to a mirror or a gateway.

**How it showed.** A client gave no window for responses, and ended each request with 2.4 kB of trailers. Each held 105 kB, and was charged 4.4.

**Cause.** Both servers charge a request when the library hands it over. But the library also keeps things that are no request, and has no setting for
them.

**Fix.** Charging for trailers would have mended one case of several. Instead both servers look at each frame before the library does, in
`crates/service/http/src/http2`. Trailers close the connection. Reading the library's source showed these too:

- Its tables never shrink. A hundred connections that each had 5,000 requests open once, and none now, held 261 MiB of a mirror and 486 of a node.
  Tables are now charged until the connection closes, and the figures are 19 and 115.
- A path or a host in its table of headers keeps the whole buffer that it was read into. 400 connections held 408 MiB of a node. That is now estimated
  and charged, and the figure is 123. A request gets its own copy of its address for the same reason.
- It sizes a request's map of headers by earlier requests. The map is now charged by its capacity.
- Each change of settings visits every open request. A connection may make 64.

**Test.** `trailers_end_a_connection`, `tables_that_requests_have_grown_stay_charged_to_their_caller`,
`buffers_that_the_table_of_headers_keeps_are_charged_to_their_caller`, `endless_settings_end_a_connection`, and for the node
`trailers_split_headers_and_endless_settings_end_a_connection` and `what_http_2_keeps_after_a_request_stays_charged_until_the_connection_closes`. All
fail without the fix. With the first reproductions, the node grew by 3 MiB, and the mirror and the gateway came to 29 and 31 MiB in all.

**Cost.** A client that sends trailers is cut off; none of ours does. Without TLS there is one read for each frame, which was not timed. A request is
charged about 1 KiB more. A token may hold three eighths of its share, and 6 MiB, in tables besides. `refusals_total` has a new reason, `frames`.

**Attack.** The library's decoder was read for other things that it keeps, which found [half-promise-fills-mirror](bug-half-promise-fills-mirror.md). Honest clients were run
against a real mirror: curl with 15,000 bytes of headers, 30,000 requests from Node.js on one connection with changing paths and cookies, and 20,000 through Go's reverse proxy
over HTTP/2. None was cut off. Headers of 17,000 bytes, which were never allowed, end the connection. A stranger's trailers did not cut off another reader behind that proxy. One that
passed them on would lose its shared connection, so docs/mirror.md says what to set. No browser was run over HTTP/2.
A small `scripts/load siege`, with 2,000 meters and 100 addresses, lost no reading, and the largest mirror took 235 MB.
