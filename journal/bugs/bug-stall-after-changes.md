# stall-after-changes: an outage in a roll-out multiplied a node's memory

**Fixed.** If rows were adopted in every interval, a node that came back from an outage, or was cut off, took up to eight times its usual memory.

**How it showed.** With 300,000 meters a restarted node made 14 seats and took 1,736 MiB, in place of 216.

**Cause.** In a stall a node needs a seat for every adopted change up to its horizon, and each seat has every meter's row and pads.

**Fix.** No rows are signed for while three adopted changes have yet to hold. A handover does not wait for that.
That alone left a node that was back from a long outage making a seat for every change that it had missed, while its old rounds lingered. Of the terms that are over, it now keeps only the oldest and the last.
Seats that share their unchanged rows would be better, and are a much larger change.

**Test.** `no_rows_are_signed_for_while_three_adopted_changes_do_not_hold_yet` and `a_worker_that_catches_up_needs_no_seat_for_each_change_that_it_missed` fail without the fix. The first reproduction passes with 20,000 meters, and was not run again with more.

**Cost.** There are at most three changes of rows in each period of notice, which is three hours by default. A fourth waits, perhaps for longer than `gridsum roster change` does. A node in a stall still holds four rosters, up to two more while it catches up, and one more for a handover or [a stolen key](bug-stolen-key-waits-for-a-turn.md).

**Attack.** Only read. The limit counts from the first unsettled interval, so it lifts as totals come, and it never holds a handover. No road was found.
