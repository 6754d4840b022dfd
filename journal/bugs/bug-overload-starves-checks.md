# overload-starves-checks: in a lasting overload, meters' questions took the cores from the checks

**Fixed.** At one and a half times what the nodes could carry, totals came at 17 to 42% of that pace, and two of eight intervals were published in five minutes. No total was wrong, and no reading was lost.

**Found by** playing [the scheduler](../scheduling-rounds.md) on real processes. The simulator has no polls, and showed nothing.

**Cause.** The meters of every unpublished interval kept asking, and each question was answered, parked and later relayed, all ahead of the checks. Overdue checks in turn slowed the answers, and a meter whose answer is slow asks every operator.

**Fix.** While rounds compete for the cores, a question that can neither count nor be answered is dropped, and the checks yield to what is left. [Shedding](../shedding.md) has the rules, the options and the runs.

**Tests.** `a_crowded_round_sheds_only_what_can_neither_count_nor_be_answered_and_a_flood_uses_nothing_up` and `in_an_overload_rounds_are_crowded_and_the_oldest_yields_to_the_meters_of_a_later_one`. The pace itself is a matter of speed, so only the journal's runs show it.

**What is left.** With cc2582cd's meters the pace is about 60% of a calm day's, since their probes must be answered. [After a long stall](bug-polls-starve-small-nodes.md) it took more rules.

**Cost.** In a stall or an overload, a receipt can come up to 18 s after its report is certified, where a parked poll would have brought it at once.
