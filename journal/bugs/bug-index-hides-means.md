# index-hides-means: one flipped bit in an index let two estimates show a neighbour's statement

**Fixed.** If the index of the office's settings lost the stored means, they were made afresh, and a silent home's two estimates could differ by one neighbour's statement.

**How it showed.** In an attack on [index-hides-rows](bug-index-hides-rows.md), by reading, and then in the test.

**Cause.** Before a writer took a setting for absent, it checked every row of the table. But it did not look whether one of them was that setting.

**Fix.** It takes the value from that row.

**Test.** `a_damaged_index_hides_no_means`, on SQLite, fails without the fix.

**Cost.** None.

**Attack.** Someone else made an entry of that index on PostgreSQL lead to another setting's row, by hand. Its checksum was sound, so it passed for the count of adoptions. The office passed over an amendment, and a replaced key's statement was billed as exact.
That is mended: a setting's row must have the name that was asked for, or whatever reads it stops. `a_damaged_index_puts_no_setting_in_the_place_of_another` fails without that. Someone else has read this mend and run its test, but tried no new damage. A sound database gives only the row that was asked for, so it cannot stop a sound office.
The means were still forgotten if [the table lost their row](bug-table-loses-rows.md), which is mended too. Keep.
