# A true display was refused if it was read at a move, hours before the key changed

**Fixed.** The hours between a move and a change of key on its day take what the display moved beyond all else.

**Found by** an independent test of the office's fixes, as a lead.

**How it showed.** A row of 576 kWh, beside a statement of 528 from noon on, gave `above_statements`.

**Cause.** A row that opens on such a day was always taken to be read at the change of key.

**Fix.** As above, within the meter's class.

**Test.** `a_row_may_open_at_the_move_or_at_the_change_of_key_on_its_day` fails on the earlier program.

**Cost.** Such a row that is too high by a slip is billed, as one beside any other unstated time is. The invoice is marked.
