# Displays did not settle a gap across a move

**Fixed.** If a meter's reader was off across a move, the gap's energy was spread evenly over both households' marked invoices, and their true display figures were refused.

**Found by** an independent test of the clients, on real processes.

**How it showed.** A household that used 28 kWh was billed 56, with `below_statements`. The next used 404 and was billed 376, with `above_statements`. If the move was recorded too late to cut the statement, both were billed right. A gap across the end of a row's last period was refused likewise.

**Cause.** A display could change a statement's share only where that was cut down, or covered another household too. Intervals that the meter had marked as spread gave it no room.

**Fix.** A row that would be refused [moves its difference across the gap](../displays.md#gaps), into the neighbouring statement or out of it. Both invoices name the amount as `gap_kwh`, and the home's check says that it cannot tell.

**Test.** `displays_settle_the_energy_of_a_gap_across_a_move` failed without the fix. `each_household_pays_for_what_its_display_moved_though_the_reader_is_off_at_each_move` plays real meters. `no_energy_moves_where_a_gap_cannot_explain_the_display` pins the refusals.

**Cost.** Where two statements that meet both have a gap, a mistyped figure is believed as far as the class allows in it, until the neighbour's row contradicts it. Both invoices are marked. The row is refused, with its reason, until the neighbour's statement has come, which after a move on a period's first day takes that period.

**Rerun.** On real processes, the two households are now billed 28 and 404 kWh, like those of a home with no gap.
