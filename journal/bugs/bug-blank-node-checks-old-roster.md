# A node that was catching up could vouch for meters that it had not checked

**Fixed.** A new or wiped node took part before it had held later rows against its register. Until the next interval, or while its register then failed, disowned meters among those rows gave cover if two others lied.

**Found by** a reading of the fix of [unread-register-gives-cover](bug-unread-register-gives-cover.md). A real node with an empty data folder then became ready without disowning a meter that had been enrolled later, and that its register had as removed. No home was read in that run, which had no liars.

**Cause.** A node made its first check with the history that it had, which on a blank disk is the first roster alone. That ended its wait, and replaced what its copy beside the keys said.

**Fix.** It [keeps the register](../register-snapshots.md), and opens a round only once that round's roster has been held against it. The copy changes only once it has caught up.

**Test.** `a_wiped_node_is_not_ready_before_it_has_checked_the_meters_that_were_enrolled_later` was the expected failure. `no_round_opens_under_a_roster_that_has_not_been_held_against_the_register` has the wait, and `a_worker_that_catches_up_neither_forgets_a_confirmed_mass_nor_accepts_one_by_pieces` the copy.

**Cost.** 24 bytes of a lead worker's memory for each meter, and 25 of its disk.
