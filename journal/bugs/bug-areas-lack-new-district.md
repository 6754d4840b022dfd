# An area that lacked a district passed for whole

**Fixed.** Beside a district that the tree of areas did not name, every reader gave short sums as whole. It took a roster that gained a district, or [a range from before a renaming](bug-renamed-district-shortens-area.md).

**Found by** a review of the manual's limits, which stated it.

**Cause.** Readers checked that the tree's districts were on the roster, and never the other way round.

**Fix.** Each interval is judged by itself. Nobody can tell which area an unplaced district belongs to, so beside one that has meters every area is partial, and names it. That holds in the command, Python, the feed and the page. `office series --areas` has no partial figures, and fails.

**Options.** To fail would have stopped a control room's feed at each new district. A row with empty levels, for "in no area", would have let an export's missing cell shorten an area again. So whoever wants only some districts puts the rest in an area of their own, which needs no new syntax.

**Test.** `test_no_area_is_whole_beside_a_district_that_the_tree_lacks`, `test_an_area_is_partial_beside_a_district_that_is_in_none`, `test_a_hosted_page_calls_no_area_whole_beside_a_district_that_its_tree_lacks`, and the end of `the_final_series_adds_up_to_the_bills_and_is_withheld_where_few_homes_state`. Each fails without the fix. Older tests whose trees named only some districts now name all.

**Cost.** A tree that leaves districts out on purpose gives only `partial_wh` until they are added. One new district makes all areas partial, and not only its own. The `refusal` of such a row is `low_coverage`, since a new word would have broken programs that read it.
