# Until a register has been read once, meters in a depot give cover

**Open.** If most operators' nodes have never read their registers, as at a first start while those are down, meters that the registers disown give cover, and a utility that holds 49 can read a home.

**Found by** an independent test of the fix of [first-round-outruns-register](bug-first-round-outruns-register.md). A register answered 503 for 2 s at a first start within the first interval, and a home's 10,001 Wh were read exactly.

**Cause.** A node whose first read fails goes on with nothing disowned, until it reads again in the next interval.

**Not tried.** It could open no round until a read succeeds. But the runbook says that totals go on while a register fails, and `a_new_meter_is_not_enrolled_among_the_utilitys_own_and_the_other_rows_need_nobody` demands that of nodes which have never had one.

**Meanwhile.** Run `gridsum node --check`, and start the nodes before the first interval. A check that has once succeeded is stored.

**Test.** `nor_any_home_while_they_have_never_been_read` is expected to fail.
