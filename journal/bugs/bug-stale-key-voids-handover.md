# stale-key-voids-handover: one liar voided every ceremony with an old key

**Fixed.** One operator could offer a coalition key of the epoch before. Every command of the ceremony succeeded, no node ever handed over, and nobody was named.

**How it showed.** `gridsum epoch wait` said that the committee might still be adopted. The liar could so keep a fellow liar in its seat.

**Cause.** Every key must be new, and a ceremony checked that only of stand-ins.

**Fix.** The lie is made harmless, as for [copied-key-names-nobody](bug-copied-key-names-nobody.md). `gridsum epoch wait` also refuses a committee that cannot follow the one before it.

**Test.** `a_key_of_the_epoch_before_still_makes_a_committee_that_nodes_hand_over_to` fails without the fix. In the first reproduction the liar's ceremony is now adopted.

**Cost.** All operators of one ceremony must run this version.

**Attack.** Only read: see [copied-key-names-nobody](bug-copied-key-names-nobody.md).
