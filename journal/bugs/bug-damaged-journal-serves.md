# damaged-journal-serves: the office gave receipts into a journal that it knew to be damaged

**Fixed.** With one bit flipped early in the journal, meters still got receipts and moves were recorded, though no restore could have replayed them.

**Found by** an independent test of d9c22dcf, on real processes.

**Cause.** The daily reading told only `/readyz`, which blamed the database's disk.

**Fix.** The database keeps the finding, so every process refuses to add to that journal or to bill, and names the byte. It ends with `new-journal`, or when a reading finds the file sound.

**Test.** `damage_that_no_restore_has_met_yet_stops_an_office_until_it_has_a_new_journal` fails without the fix.

**Cost.** Meters wait until a person acts. They keep their statements meanwhile.

**Attack.** An independent test found two faults. The finding kept `new-journal` from marking the old file as replaced, so a backup believed it, which was worse than before. And a sector that cannot be read was no damage. `a_damaged_journal_that_is_left_in_place_says_that_it_has_been_replaced` and `a_frame_that_cannot_be_read_is_damage` fail without their fixes.
