# index-repeats-rows: one flipped bit in an index billed a statement twice

**Fixed.** If an entry of an index of the office's database came to lead to another's row, a run could succeed and give a home two exact invoices for one stay, or bill some meters twice in the place of others.

**How it showed.** In an attack on [index-hides-rows](bug-index-hides-rows.md). Of 315 flips in the upper pages of the indexes of 9,000 meters on SQLite, one printed invoices twice.
The same for enrolments took a pointer that was set by hand.

**Cause.** A row that comes twice has a sound checksum both times. It also makes up for a missing one in the count.

**Fix.** A page's statements must come in strictly rising order, and its enrolments must lie in its range of meters. Otherwise the run stops.

**Test.** `a_damaged_index_bills_no_statement_twice` and `a_damaged_index_puts_no_meters_in_the_place_of_others`, on SQLite. Both fail without the fix. All 315 flips now stop the run.

**Cost.** Two comparisons for each meter.

**Attack.** Someone else ran sound offices on both databases, with over 5,000 meters in several pages, meters with many rows, and numbers of 2^63 or more, while amendments were stored. Neither check stopped a run. No further bits were flipped. Keep.
