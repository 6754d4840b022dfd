# Hostile answers: the limit belongs on the socket

**Current.**

**Problem.** The Python client limited the body of each answer. An operator that answered `302` with an endless body still filled a reader's memory, and went on doing so after
`totals()` had returned. `requests` reads a redirect's body before it hands over the response, even when it is told not to follow redirects.

## It was not one hole

We wrote a liar for each part of a response, and ran them against the client as it was.

| the liar sends | what the client did |
|---|---|
| an endless body, error or list of headers, or a chunk of negative size | It hung up. |
| an endless redirect | It kept all of it. |
| endless `100 Continue`, trailers, chunk extensions, or gzip that unpacks to nothing | It read all 64 MiB that the test offers. No byte of them is body, so neither the limit nor the deadline was looked at. |
| nothing, or half a response | The thread and its socket stayed after another operator had answered. |
| a cookie | It was kept, and sent to an honest operator on the same host. |
| 0.9 MB of `{"statements":[{},{},…` | Pydantic listed every missing field, in 2.5 GB and 15 s. A publication may be ten times as long. |

The last needs no trick of HTTP, and is the worst. We found it only by asking what happens to a body that is within its limit.

## Options

| option | why not |
|---|---|
| Remove `Location` in a hook. | It closes one row of the table. |
| Another HTTP library. | Each has its own parsers to audit, and users pass a `requests.Session` for their proxies. |
| **Count the bytes that are read from the socket.** | Chosen. It is below every parser, so it also covers what we did not think of. The same place knows the socket, so the caller can shut it down. |

The client now hands requests straight to an adapter of its own, since redirects and cookies are the session's doing. The price is that an `HTTPAdapter` which a user has mounted is passed over.

Lists in records stop at their first bad item. Pydantic's own tree of JSON then still took up to 195 bytes for each byte of `[[[[0]]]]`, so the text is made into Python's objects first. The worst of
four such bodies now takes 40 bytes for each, or some 380 MB for the longest publication, until it has been refused. The machine was busy, which affects only the time above.

## The Rust reader

It had none of these holes, and now has the same liars as tests. `reqwest` follows no redirect and reads none, `hyper` bounds headers, trailers and extensions, and `serde` stops at the first mistake.
A request is a future, so it ends when it is dropped. Interim responses are skipped and not kept, until the 15 s for a response's head are over. For HTTP/2 we only read the source: `h2` bounds headers and tiny or empty frames.
Decompression was off only because no crate had asked for the feature, so it is now turned off by name.
