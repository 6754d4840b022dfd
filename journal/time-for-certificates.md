# The time by which a gateway checks certificates

**Current.**

## The problem

A gateway corrects its clock by the operators' signed times, which it fetches over TLS, with its tokens. [A clock outside the certificates' dates](bugs/bug-gateway-clock-fails-tls.md) never gets that far. But whoever chooses the time can revive an expired certificate, and with its stolen key get a token and whole reports.

A signed time has no nonce. It proves that a time has come, and not that it is still that time.

## The options

| option | what is wrong with it |
|---|---|
| Ignore certificates' dates. | Every old key works for ever. |
| Take signed times by datagram. | Anyone on the way can replay last year's. |
| Let them only move the time forward. | A fast clock stays lost, and one in 1970 can be moved to any past day. |
| Take them if five operators' certificates hold at that time. | This was the first design. Honest certificates held last month too, so a replay and one key that has lately expired are enough. |
| Fetch `/v1/time` over TLS with the dates ignored. | It needs the token, which must not go there. Without one, nodes would take strangers' requests on the uploads' side. |
| Sign the time with a nonce. | It changes the wire format, and strangers would draw a signature for each request. |
| **Take them by datagram, and have each operator confirm its own over TLS.** | Chosen. It needs nothing new of nodes. |

## Reference

1. A gateway looks every second for a sign: a request for the time that has failed in TLS, or signed times that differ by over five minutes from the time for certificates.
2. It then asks each operator of the newest committee for its signed time, by datagram. One that is within five minutes of the present time for certificates is left out.
3. It asks that operator for `/healthz`, without a token. The certificate must be from the card's authority, and hold at the signed time. The response's `Date` must be within five minutes of that time.
4. If a quorum of such times lie within five minutes, their median becomes the time for all certificates of that process. It runs along the monotonic clock until the same steps replace it, and is not stored.

So to set a false time takes five operators' signatures on it, and five operators' TLS keys that held then. At least three of those are honest operators'.

[Two cases are left](bugs/bug-wrong-gateway-clock-needs-five.md). Other programs check certificates by their own clocks.
