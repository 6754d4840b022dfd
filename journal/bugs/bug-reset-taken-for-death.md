# reset-taken-for-death: a live peer whose connection was cut was not waited for

**Fixed.** If a firewall or a proxy cut an operator's connections at the cutoff, its peers took it for dead at once, though it was back in two round trips. They could then seal without the unsaved readings that only it had.

**How it showed.** In [the attack on the close](../attacking-the-close.md), on two real links with a proxy between them. The loss of a reading follows from the rule for the seal, and was not played.

**Cause.** Any closed connection counted as the death of a process.

**Fix.** It counts only once a dial has failed since. A dead process's machine refuses that, so a killed node costs one more round trip. Behind a firewall that drops the call, it costs the 2.5 s of a silent one.

**What is left.** A live peer that refuses that one dial still passes for dead until the link is back. It does so if it cannot be dialled, or has not yet noticed the cut. Such a node is cut off, and so is not the faultless one to which a lone reading is owed.

**Test.** `a_live_peer_whose_connection_is_cut_on_the_way_has_not_hung_up` fails without the fix.
