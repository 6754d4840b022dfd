# The control room said that 461 readings were missing, where 461 were counted

**Fixed.** That and these smaller faults were found by an internal review in Chromium.

| fault | fix | test |
|---|---|---|
| A refused district read "Readings missing 461 of 4,617". | It says "counted". | `test_a_refused_district_says_that_its_meters_are_the_counted_ones` |
| The first day counted intervals from before the start as due. | It counts from the start. | `test_a_first_day_has_no_intervals_from_before_the_start` |
| On a phone, a tile's tip ran off the screen. | It keeps to the map's edge. | `test_a_tapped_tile_has_its_tip_on_a_phones_screen` |
| A reload lost the sort, and Back left the page. | Both go by the address. | `test_a_reload_keeps_the_sort_and_back_undoes_a_choice` |
| On a phone, a tapped area's total lay below the screen. | It stands beside the area's path. | none |
| An alarm covered the control that had the focus. | Scrolling leaves room for it. | none |
| Enter on a district in an area's card dropped the focus. | The district's card takes it. | none |
| Names broke inside words. | A tile's name shrinks first. To leave it out failed an older test. | none |
| The demo's days did not say that their dates are made up. | The card and the file's name do. | none |
