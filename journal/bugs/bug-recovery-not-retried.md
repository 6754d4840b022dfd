# A recovery that was refused once stopped all totals

**Fixed.** Beside two absent operators, a node that had lost its log did not try to recover it again after its anchor had refused the first try. All totals then waited for a person.

**Found by** [an attack on the anchor](../attacking-the-anchor.md), by reading. On real processes, a proxy then held the last writes of a node that was killed and wiped, and let them go once the next process had read its cell. The interval had 79 saved readings, and no totals 45 s later.

**Cause.** A process began the recovery of each interval only once.

**Fix.** It begins one every 10 s, for as long as the interval is sat out and holds up later ones. Each starts from a new read that the anchor vouches for, as a repeated `rejoin` does.

**Test.** `a_recovery_whose_write_is_refused_begins_again`. On real processes the first case now has its totals after 13 s.

**Cost.** Two live clones may take such an interval from each other more than once, until one has voted. Each first follows all that the other has said.
