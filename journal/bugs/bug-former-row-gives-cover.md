# former-row-gives-cover: a disowned meter counted as cover under its former row

**Fixed.** In an overlap, a meter that the registers disown was not discounted if it was listed under its former row. So a utility could give its own meters new keys, let them report under the old ones, and have a total opened that holds too few homes. That broke P5, and with one home P4. It came with [the former row's own slot](bug-two-devices-split-passes.md).

**How it showed.** By reading each use of a slot. In the round's bench, 49 homes and one disowned meter then had a signed total.

**Cause.** Lanes name disowned meters by the roster's slots, and `discounts::listed` looked for a listed report in those alone.

**Fix.** It looks in both of a meter's slots.

**Test.** `a_disowned_meter_is_no_cover_under_its_former_row_either`.
