# damaged-records: one damaged file cost every receipt, or stopped the meter

**Fixed.** With `book` damaged, a meter's next start deleted all its receipts. With a record on a bad sector, it did not start.

**How it showed.** 20 of 20 receipts were deleted, and could not be asked for again without their readings.

**Cause.** `Home::prune` deleted each receipt whose reading was not in the outbox, whatever its age. `Records::read` passed `EIO` on, so the repair never ran.

**Fix.** A receipt goes only once it is old, by a trusted clock or by the newest receipt. A record that gives `EIO` when it is read again counts as damaged, and is repaired like any other.

**Test.** `a_damaged_book_costs_no_receipt` and `a_record_on_a_bad_sector_is_repaired_like_any_damaged_one` are the first reproductions, and fail without the fix.

**Cost.** While the clock is not trusted and no receipts come, an old receipt can outlast its reading.

**Attack.** Only read. A running meter mends an unreadable `book` from its memory. One that gets `EIO` twice as it starts takes `book` for lost, even if the fault would have passed.
