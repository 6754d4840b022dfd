# misleading-area-and-move: two messages give the wrong reason

**Fixed.** `totals --areas` said that too few meters had reported in an area with 138 of 142. And `audit --receipt` warned of a smaller district after a move to a larger one.

**How it showed.** In a pilot.

**Cause.** An area took its reason from a refused district, without the name. The warning's text was fixed.

**Fix.** The table names each refused district with its counts. The warning gives both districts' sizes, and speaks of a smaller one only if it is. It stays a warning, since a large district may be full of an attacker's meters.

**Test.** `test_an_area_is_the_sum_of_its_districts_and_is_refused_with_any_of_them`, and `only_a_smaller_district_is_called_so`.

**Cost.** None.
