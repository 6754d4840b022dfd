# A swap that was planned for the day of a move, and put off, billed some hours twice

**Fixed.** A household paid its display, and its share of the old device's statement on top.

**Found by** an independent test on real processes.

**How it showed.** A household was billed 282 kWh for displays of 270, marked but `settled`. In the random households one was billed 34 for 20.

**Cause.** By reading: its row was taken to open at the change of key on the day of the move, at which nobody had read anything. The old key's hours from midnight until then were the household's part of a statement, and lay outside the row.

**Fix.** [Readings are placed](../conserving-energy.md#where-a-reading-lies) only at changes that were not put off, and at a move statements are parted at midnight.

**Test.** `each_household_pays_for_what_its_display_moved_though_swaps_are_put_off` fails on the former program. The run on real processes was not repeated.

**Cost.** None. Write such invoices again.
