# True displays were refused where a statement carried a blank stay past a move

**Fixed.** A display decides its household's part of the whole statement, in all the periods that share it.

**Found by** an independent test of the office's fixes.

**How it showed.** A device came in a period's last six days, and a move in the next was recorded late. The old household took 11 kWh and was billed 563. The new one took 641 and was billed 376. Both displays were refused.

**Cause.** The statement was first split between the periods by time, and each share then passed for a statement, which [a display cannot change](bug-display-ignored-at-a-move.md).

**Fix.** [The design](../displays.md#carried-energy) has it. An estimate of last resort goes by the household's settled part, and no longer by a share that holds the next one's use.

**Test.** `a_display_decides_each_part_of_a_statement_that_carries_a_blank_stay` and `each_household_pays_for_its_own_though_moves_lie_in_vacancies_and_blank_stays_are_carried` fail on the earlier program. On real nodes, the first case now bills 10 and 641 kWh.

**Cost.** A row can change the invoice of a period that it does not span. The home's check exits with 3 for any such part up to the whole statement, and that of an earlier `gridsum-meter` calls it wrong.
