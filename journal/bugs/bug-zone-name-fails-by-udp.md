# A link-local gateway worked by HTTP, but not by UDP

**Fixed.** `coap://[fe80::20%wan0]:7300` got `failed to lookup address information`.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Cause.** The resolver was given the brackets. And handovers and statements went by a client whose URLs have no zones.

**Fix.** Datagrams and TCP share one resolver, which also reads `%25wan0`. All of a meter's HTTP goes by the same kind of link as its readings.

**Test.** `a_zone_is_understood_however_it_is_written`.
