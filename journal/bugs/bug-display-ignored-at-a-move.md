# A display settled nothing where a statement covered a move

**Fixed.** The display decides the household's part of the statement, and the other household gets the rest. A display that contradicts whole statements is named on their invoices.

**Found by** an independent test of the billing office.

**How it showed.** A household's display moved 11 kWh, and it was billed 146, with no reason given. A display of 900 kWh beside a statement of 62 gave no word either.

**Cause.** Displays were read only for intervals that no statement covered, and a share by days passed for a stated figure.

**Fix.** [The design](../displays.md#rows-in-intervals) has it. The home's check cannot know such a part, so it exits with 3 unless a line is beyond the statement.

**Test.** `a_display_decides_each_households_part_of_a_statement_that_covers_a_move` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** Each meter with a display is looked up in every period that its rows span, though its statements are whole.
