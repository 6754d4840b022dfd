# A name's silent first address was never passed over

**Fixed.** A gateway whose site dropped IPv6 uploaded to no operator, and lost every reading of meters that had no second route. A node whose anchor had a dead first A record never became ready.

**Found by** an internal review that turned other projects' bug reports into set-ups, and played them on real committees.

**Cause.** The system's `connect` gives each address two minutes. Every caller gave up sooner, and began again at the first.

**Fix.** [One dialler](../real-networks.md#one-dialler), for every TCP connection.

**Test.** `an_address_that_is_silent_at_any_step_gives_way_to_the_next` and `the_resolver_learns_the_port`. The review's two set-ups, with real names and a firewall, pass.

**Cost.** For a name with several addresses, readers open one connection more, and the office reaches PostgreSQL through its tunnel.
