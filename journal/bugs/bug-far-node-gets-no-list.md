# far-node-gets-no-list: an operator over a second away never got the lists that it had missed

**Fixed.** At 1.3 s each way it had no list after 150 s, and so answered none of those meters.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** A download was given up after a fixed 2 s and begun at another peer, so every answer came too late to be taken.

**Fix.** The wait doubles, up to 32 s, once `f + 1` downloads in a row have lapsed, so silent liars alone do not lengthen it. A whole list shortens it again, to three times what its last piece took. A peer that is asked for a damaged file's length gets 5 s, and not 3.

**Test.** `a_list_is_taken_from_peers_that_are_over_a_second_away` fails without the fix. The 5 s have no test.

**Cost.** Such a node gets its first list 6 s later than it could.
