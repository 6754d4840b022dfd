# A gateway whose clock is outside the certificates needs five operators to correct it

**Open.** A gateway whose clock is outside the operators' certificates still passes on no reading if only three or four of them have `https`, or if its datagrams cannot reach them. Its log and its status say that it cannot connect.

**Found by** the author of the fix of [gateway-clock-fails-tls](bug-gateway-clock-fails-tls.md), of which it is what is left.

**Cause.** The time for certificates comes by datagram, and [a quorum must confirm it over TLS](../time-for-certificates.md). An operator with `http` can confirm nothing, since anyone on the way can answer for it.

**A fix to try.** Have nodes sign the time with a nonce of the asker's, and give that without a token. It changes the wire format, and lets strangers draw signatures. To take fewer than five without it would let two liars and one stolen old key choose the time.

**Meanwhile.** Give every operator `https`, and let gateways reach port 7100 by UDP, or have their clocks set before they start.

**Test.** `test_it_does_so_too_if_only_three_of_them_have` is expected to fail.
