# Until a register had been read once, meters in a depot gave cover

**Fixed.** Nodes that had never read their registers, as at a first start while those were down, vouched for every meter. With three of them, or one beside two liars, a utility that held 49 disowned meters could read a home.

**Found by** an independent test of the fix of [first-round-outruns-register](bug-first-round-outruns-register.md). A register answered 503 for 2 s at a first start within the first interval, and a home's 10,001 Wh were read exactly.

**Cause.** A node whose first read failed went on with nothing disowned, until it read again in the next interval. A lane that names no meter says that none is disowned.

**Fix.** [One rule](../unread-registers.md): a lead worker that has a register and no check of it runs no round for an unpublished interval. It is the same whether the register fails, hangs or is slow, or the roster cannot be read. The node tries again after 1 s, doubling to 16 s.

Two siblings went with it. A round that was resumed from its log did not wait, though its lane may not have begun. And a first check that found a mass wrote the empty list of accepted meters before the mass, so a crash or a failed write between the two left what looked like a clean check.

**Test.** `nor_any_home_while_they_have_never_been_read` has real nodes, with three registers missing and one hung. `a_node_that_has_never_read_its_register_tries_again_before_the_next_interval` has the retry.
The siblings have `no_round_opens_or_is_resumed_before_a_first_check_of_the_register_and_reports_wait_for_that` and `nor_does_one_after_a_first_mass_that_could_not_be_written`.

`a_new_meter_is_not_enrolled_among_the_utilitys_own_and_the_other_rows_need_nobody` demanded that nodes be ready with a register that had never existed, which is the leak. Its nodes now read one, and restart without it. All its assertions are unchanged.

**Cost.** Such a node is one of the two faults until it has read its register. Three of them, or one beside two absent operators, delay totals and receipts for as long as their registers are down. Reports wait on disk.
That goes for a first start, a lost data folder, and the first start after 3acd3b40, which stored no check that found nothing.
