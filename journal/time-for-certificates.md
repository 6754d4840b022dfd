# The time by which a gateway checks certificates

**Current.**

## The problem

A gateway corrects its clock by the operators' signed times, which it fetches over TLS, with its tokens. [A clock outside the certificates' dates](bugs/bug-gateway-clock-fails-tls.md) never gets that far. But whoever chooses the time can revive an expired certificate, and with its stolen key get a token and whole reports.

A plain signed time has no nonce. It proves that a time has come, and not that it is still that time.

## The options

| option | what is wrong with it |
|---|---|
| Ignore certificates' dates. | Every old key works for ever. |
| Take signed times by datagram. | Anyone on the way can replay last year's. |
| Let them only move the time forward. | A fast clock stays lost, and one in 1970 can be moved to any past day. |
| Take them if five operators' certificates hold at that time. | This was the first design. Honest certificates held last month too, so a replay and one key that has lately expired are enough. |
| Fetch `/v1/time` over TLS with the dates ignored. | It needs the token, which must not go there. Without one, nodes would take strangers' requests on the uploads' side. |
| Take them by datagram, and have five operators confirm their own by the `Date` of a response over TLS. | This was in use until [fresh times](fresh-times.md) came. It [needed UDP, and five with `https`](bugs/bug-wrong-gateway-clock-needs-five.md). |
| Ask for fresh times by datagram, as a meter does. | It needs nothing new of nodes, but many sites let only TCP out. |
| **Ask for fresh times where uploads go, with no token and no check of the certificate.** | Chosen. Wherever uploads can get through, this can. |

An internal review of that design found that three expired certificates would keep the sign true, and each round would then have cut the sound connections. So the clock is set only if that moves it.

## Reference

1. A gateway looks every second for a sign: requests for the time that have failed in TLS at `f + 1` operators, or signed times that differ by over five minutes from the time for certificates. Of five honest operators, three give one or the other.
2. It then asks each operator of the newest committee for `GET /v1/time?NONCE`, waits 5 s at most, and takes only that operator's own signature.
3. If `f + 1` such times lie within five minutes, and their median is further than that from the time for certificates, it becomes that time for the whole process. It runs along the monotonic clock until the same steps replace it, and is not stored.
4. Connections for uploads that were opened before then take no more requests.

So to set a false time takes three signing keys of the newest committee that the gateway knows, and control of the path. The earlier design took five, with their TLS keys. Other programs check certificates by their own clocks.
