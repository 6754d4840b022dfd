# A partial area's row counted the meters of its refused districts

**Fixed.** In CSV, JSON and Python, `counted_meters` included meters that were not in `partial_wh`. The table and the page had it right.

**Found by** an internal review of the control room.

**Fix.** The row itself counts only the meters in its sum, and the table prints the row.

**Test.** `test_an_area_is_the_sum_of_its_districts_and_is_refused_with_any_of_them`.
