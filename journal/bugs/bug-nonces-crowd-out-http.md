# A stranger kept a gateway's HTTP meters from getting a fresh time

**Fixed.** A gateway begins a further tree of nonces when one is full, up to 16 in each 100 ms.

**Found by** an independent test of d9c22dcf.

**How it showed.** One address sent 2,056 short requests for a fresh time every 108 ms, which is 98 Mbit/s. 96% of honest requests by HTTP got 503, and about half of those meters' readings were late.

**Cause.** There was one tree, half of it was kept for padded requests, and a request by HTTP is never padded.

**Fix.** Short requests now have 32,768 places, and to fill those in every 100 ms by mailboxes takes 1.6 Gbit/s. Sharing the places among parties would hold against any link, but datagrams have no party that can be trusted.

**Tests.** `nonces_that_fill_a_tree_keep_no_other_from_its_answer`.

**Cost.** Under a flood, up to 160 requests a second to each operator in place of 10. The 256 places for answers that must fit a small modem are as they were.
