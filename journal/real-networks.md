# Real networks

**Current.**

Every test had run on `127.0.0.1`. An internal review turned other projects' bug reports into set-ups with real names, firewalls and proxies, and four of those lost readings with no faulty operator:
[a silent first address](bugs/bug-silent-first-address.md), [a home with only IPv6](bugs/bug-servers-lack-ipv6.md), [a proxy without HTTP/2](bugs/bug-proxy-without-http2.md) and [a small modem](bugs/bug-small-modem-misses-handover.md).
In the second and third, the checks said that all was well, since they did not call as the real callers do.

## One dialler

| option | |
|---|---|
| hyper-util's connector, which has RFC 8305 | It races only TCP, and only on Tokio. Peers dial on Commonware's runtime, so that the simulator can run them. reqwest uses it, but does not let that be switched on, and gives each of two A records 5 s. |
| A short timeout for each address | A slow link would never connect. |
| **A race of our own, over any `sleep` and `connect`** | It is 50 lines, and serves all callers. |

The next address starts after 250 ms. The race includes the greeting, where there is one: TLS, the anchor's challenge, a peer's handshake, or HTTP's first byte. So it also passes over a balancer that takes the call for a dead server.
An address that has taken the call has 2 s to itself. With 250 ms, every meter on a cellular link would have paid for two TLS handshakes.
A greeting's error is not held back by a silent address for more than 2 s, since a gateway finds its wrong clock by the error of TLS.

The race first had no memory. An internal review pointed out that a balancer which ends TLS itself, and then says nothing or 502, wins every time. So an address at which an upload or a meter's request fails, or which [is found silent](#an-address-that-falls-silent-in-use), goes to the end of its name's list.
`a_balancer_before_a_dead_server_wins_only_the_first_race` tests that.

Two libraries take no stream:

- **reqwest** gets a resolver that runs the race, and returns the winner. A resolver is not told the port, so a layer reads that from the request's debug form. That is ugly, and a test pins it. Passing the port at each of 35 places that build a client would have failed without a word at the first that forgot.
- **sqlx** goes through the office's tunnel, if the name has several addresses when the office starts.

For these, and for MQTT and the meter's TCP source, only TCP is raced. An address that takes the call and says nothing still holds them up.

On a real committee, a gateway's upload address had three records: one dropped, one mute, and one an HTTP/1.1 proxy. The reading was saved in 2.8 s. With a dead first address it had not been in 55 s.

## An address that falls silent in use

HTTP/2's pings found a dead address in 20 to 25 s. HTTP/1.1 took 40 s for each of a link's four connections in turn, and [lost readings](bugs/bug-silent-proxy-holds-uploads.md). Neither found a proxy that lives before a server that does not.

| option | |
|---|---|
| Shorter timeouts | A node that stands still would be hung up on, and under TLS nothing would reach its sockets after that. |
| Race the greetings again | A proxy greets whether or not it has a server. |
| Send the request to a second address too | A full link is silent as well, and would get every body twice. |
| **After 4 s with no answer on a connection, ask a question without a body: of its address, and 2 s later of the others** | If another answers first, all of the link's connections leave. |

This replaced the rule that held a request against its address if it was given up after 10 s.

Our design repeated the waiting requests on the winner, and closed the old connection. An internal review found both wrong. A repeat would keep a `late` mark that was judged before the wait, so the request now fails up to its caller. The pool's own repeat had that fault too, and is now made only within 2 s.
And a node with two addresses may win the race against itself as it wakes, so the old requests go on for 10 s. The review also pointed out that HAProxy and Envoy say 503 for a dead server. Any 5xx that is not in our JSON now counts against its address.

We had let a connection stay if its own address answered, since a dead flow looks like a full link unless one reads `SIOCOUTQ`, which takes `unsafe` code. The review held that a NAT which forgets is the same fault.
So a connection that has brought no byte for 8 s more is left too, if a fresh one is answered. That happens once in five minutes at most, or an upload that needs longer would never end.

Our first commit treated a meter's parcel alike, though a gateway holds that until it has the receipt. The review read that in a stall every meter on HTTP would open connections and repeat itself. Such a request now draws one question, after 10 s, and only if the name has another address.

The question is a `GET`, so a proxy that refuses that by itself passes for one with a server. Readers still take up to 30 s to leave a dead address. They have other operators to ask.

## Listening

`[::]` is opened with `IPV6_V6ONLY` off, whatever `net.ipv6.bindv6only` says, and becomes `0.0.0.0` where the kernel has no IPv6. Commonware opens the peers' socket itself, so the node tries both addresses there, and keeps those that it gets.
A committee ran with `bindv6only` set. A kernel without IPv6 was not tried.

Taking `0.0.0.0` for both families would have mended old settings too. It would also have opened ports behind firewalls that cover only IPv4, against what the file says.

## HTTP/1.1

TLS settles the protocol by ALPN. Without that nothing does, and nginx 1.22 speaks only HTTP/2 on a port that has it, so neither can be assumed.
Waiting for the server's settings would cost each meter a round trip. So the request goes in HTTP/2 at once, and again in HTTP/1.1 if the first byte back is no frame's, or the server hangs up without one.

We first took TLS without ALPN for HTTP/1.1, as the standard does. An older test showed that a bare TLS tunnel before a server of HTTP/2 had worked.

A node that is starting hangs up too, and a gateway must not stay on a socket for each upload because of that. So HTTP/1.1 lasts a minute, or until a request fails, and then HTTP/2 is tried again.

## The checks

The connection has moved from the client's crate to `connect`, so that a node can call itself as a gateway does. `node --check`, the node's own probes and `gridsum status` try every address of a name, and name those that fail.
An address to which the checking machine has no route is left out, or every laptop without IPv6 would blame all seven operators. `status --gateway` now tries datagrams too, as a meter does first.

## Small datagrams

| option | |
|---|---|
| A setting for the longest datagram | Nobody knows that it is needed until the fleet has fallen silent. |
| Small pieces for all | A handover takes 9 round trips for 4, and a flooded server cannot prefer them. |
| Remember that the path is narrow | A gateway and two liars could slow the honest sources, whose answers are what keeps a meter from a rival handover. |
| **The third try for a turn's first piece asks for 384 bytes** | Such a path costs 4 s a turn, and others next to nothing. |

384 makes a datagram shorter than any report's. A calendar's small pieces are asked for by the index's top bit, and not by a new kind, since an office refuses a whole batch for one kind that it does not know.

We had not reckoned with the statement itself, whose datagram has 538 bytes. The test of the calendar found it. Its third try is packed into 444, since no figure needs more than five bytes.
Leaving out the padding would have shown which bands were merged. Packing always would have been less code, and would have stopped bills at every older gateway and office.

An internal review found that at a round trip of 1 s, small pieces do not fit in what is left of a turn. We had its time begin anew with the first of them, and the same review then showed that two liars could hold a meter for 41 s in place of 21.
That was undone. Turns double after three that are unfinished, so such a meter follows within the notice, but loses one reading if it has missed the rotation altogether. Our test had demanded that reading at 1 s, and now does at 0.6 s.
The review also found the gateway's poll, and that a gateway must serve small pieces ahead of junk.
It asked that an older office's refusal should count as a silence. That was not built: upgrade the office first.
