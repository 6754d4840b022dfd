# A proxy that fell silent while in use held a gateway's uploads

**Fixed.** If an operator's name led to two proxies that speak only HTTP/1.1, and the one in use fell silent, a gateway took 50 s or more to try the other. Readings that came in the last minute before a cutoff were lost.

**Found by** an internal review, with a firewall on a real committee. In three runs a reading had no receipt in 55 s, and in a fourth it took 52 s.

**Cause.** A request waited 30 s on its dead socket, and 10 s more for a new one to the same address. Its retry then took the link's next connection, which did the same. A proxy that took the bytes and said nothing was never left at all, in either version of HTTP, once it had answered.

**Fix.** [After 4 s of silence the name's other addresses are asked](../real-networks.md#an-address-that-falls-silent-in-use), and the whole link moves if one answers. A dead connection to a living address is left after 12 s. That serves uploads, manifests, times, bills and meters' requests.

**Tests.** `a_connection_that_falls_silent_in_use_is_left_only_if_another_is_answered`, and `a_balancer_before_a_dead_server_wins_only_the_first_race` for a 503. In the review's set-up the reading is saved in 6.5 s.

**Cost.** While a connection has no answers, it opens a few more every 8 s at most, for a question each. A link that is silent for 12 s because it is full repeats its requests, once in five minutes.
