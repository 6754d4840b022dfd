# Displays do not settle a gap across a move

**Open.** If a meter's reader is off across a move, the gap's energy is spread evenly over both households' marked invoices, and their true display figures are refused. Correct those two invoices by hand.

**Found by** an independent test of the clients, on real processes.

**How it showed.** A household that used 28 kWh was billed 56, with `below_statements`. The next used 404 and was billed 376, with `above_statements`. If the move is recorded too late to cut the statement, both are billed right. A gap across the end of a row's last period is refused likewise.

**Cause.** A display may change a statement's share only where that was cut down, or covers another household too. Intervals that the meter has marked as spread give it no room.

**Looked at.** Room for each statement by itself would bill energy twice, or to nobody, unless both rows are given. So neighbouring statements with spread intervals must be shared out as one, also across periods, and a statement does not say at which end its gaps lie. An invoice could then exceed its own statement, which the home's check calls wrong. Nothing was built.

**Test.** `displays_settle_the_energy_of_a_gap_across_a_move` is expected to fail.
