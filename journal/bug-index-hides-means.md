# index-hides-means: one flipped bit in an index let two estimates show a neighbour's statement

**Fixed.** If the index of the office's settings lost the stored means, they were made afresh, and a silent home's two estimates could differ by one neighbour's statement.

**How it showed.** In an attack on [index-hides-rows](bug-index-hides-rows.md), by reading, and then in the test.

**Cause.** Before a writer took a setting for absent, it checked every row of the table. But it did not look whether one of them was that setting.

**Fix.** It takes the value from that row.

**Test.** `a_damaged_index_hides_no_means`, on SQLite, fails without the fix.

**Cost.** None.
