# route-grows-long: an operator that had once been near was never taken to be far

**Fixed.** With two million meters, two silent operators and one whose route grew to half a second during the burst, hacked meters or lying relays could make the totals late by over half a minute.

**How it showed.** In an attack on [far-fetch](bug-far-fetch.md), in the simulator of load, beside the strategy `shun`. In seconds from the cutoff, of 60 allowed:

| who sends what | meters send, s | the route changes, s | before | fixed |
|---|--:|--:|--:|--:|
| two sevenths leave that operator out | 0 to 30 | 5 | 57 | 5 |
| the same | 35 to 57 | 38 | **92** | 16 |
| a tenth sign another reading for it | 0 to 30 | 5 | **97** | 5 |
| the same | 35 to 57 | 38 | not run | 18 |

**Cause.** A peer's quickest reply of the whole interval stood for its round trip. After one quick reply, every slow one looked queued, and the window was never stretched.

**Fix.** After a slow reply, once nothing else is on its way from that peer, a node sends it a *probe*, which is a `Fetch` for no reports. The time of the empty reply is the new round trip.
To time any lone request instead was tried first. It took a link of 150 Mbit/s for a long one, and made a close of 58 s one of 63.

**Test.** `an_operator_whose_route_grows_long_in_the_burst_fetches_in_time`, whose trials are the first and third rows. Also `a_slow_reply_brings_one_probe_which_tells_a_longer_way_from_a_queue`.

**Cost.** One empty request and reply after a slow reply. Six trials on links of 150 to 300 Mbit/s took from 8 s less to 1.4 s more. No format changes.

**Attack.** Only read, and no trial was run again. A liar that answers a probe slowly gains a stretch that slow replies could give it before, and at most one probe to each peer is on its way. A peer whose requests never all end at once is not probed, which was not tried.
