# At a first start, depot meters gave cover while their mass waited

**Fixed.** If nodes first started while an interval was open, and their registers disowned a mass of meters, that interval's totals took those meters for cover. A utility that held them could have read a home.

**Found by** the promise check's `depots-all-late`, with seed 52207 on a1a34b19. Four districts were opened that were one home short of their cover.

**Cause.** A regression of [the wait for a mass](../mass-disowning.md). That keeps new rounds from opening, and leaves open ones with the last accepted check. A node with no stored check opened a round 20 ms before its first check ended, and so had nothing disowned.

**Fix.** With a register and no stored check, no round opens until the first check has been tried. A reader of that fix saw that a data folder which is lost while a mass waits leaves only an empty copy, so that counts as no check too.

A first read that failed [still left that hole](bug-unread-register-gives-cover.md), so now the check must succeed.

**Another option.** Giving open rounds the unconfirmed mass would refuse an interval for good after each bad export, since a check follows a round's opening.

**Test.** `with_no_stored_check_no_round_opens_until_one_succeeds` and `nor_does_one_if_the_data_folder_is_lost_while_a_mass_waits`. That case now keeps every rule with the same seed.

**Cost.** At its first start, or with a blank machine, a node is not ready until it has read its register. Three such nodes [hold up the totals](bug-hung-first-register-stops-totals.md) for that long. Reports wait on its disk.
