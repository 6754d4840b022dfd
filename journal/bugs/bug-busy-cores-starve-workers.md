# busy-cores-starve-workers: on busy cores, further workers never got their totals, and then all totals stopped

**Fixed.** With several workers for each operator, and other programs on their cores, the further workers fell behind with the totals. Once they were a notice behind they opened no round, and all totals stopped. No reading was lost.

**Found by** an independent test of d9c22dcf. Beside 48 busy loops a core, 9 of 24 intervals missed the deadline, and the further workers lacked 22.

**Cause.** A further worker asks for the totals, as a node that returns does. Those requests were served at niceness 15, as work that no open interval waits for. But a worker opens no round beyond its horizon.
It fed itself, too: a peer's requests were served in line with its other messages, so each second's repeats piled up ahead of its heartbeats, and sound links looked dead.

**Fix.** Peers are always served at the usual priority. Their requests have a queue of their own, in which a repeat is dropped while its first waits. [The journal](../what-an-interval-waits-for.md) has the options, and all other work that was checked.

**Tests.** `what_a_peer_has_missed_never_does_and_nor_does_a_first_amendment` and `requests_that_wait_to_be_served_hold_up_no_heartbeat_and_their_repeats_do_not_pile_up` fail without the fix.

**Cost.** Each liar can take a sixth of a core from the rounds by asking, and all peers together one thread. That was the bound before too, but at a low priority.

**Replayed.** Beside the same busy loops, both kinds of worker served all 24 totals 5 or 6 s after the close.
