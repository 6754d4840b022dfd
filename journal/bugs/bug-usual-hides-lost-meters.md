# "Against usual" hid meters that fell silent

**Fixed.** With 45 of a district's 100 meters of 1 kW silent, the page said "0%, usually 55.0 kW", a load that it never had. A dark district sorted last.

**Found by** an independent test of the pages in Chromium.

**Cause.** The usual load was worked out for each *counted* meter, on purpose, so that missing readings would not pass for a change of load. But homes in a power cut are missing too, and those are what a control room looks for.

**Fix.** It goes by each *enrolled* meter, so growth still does not show, and silence does. Under 90% the figure says how many meters are missing. A refused district that has a past ranks as no load, and says "No total". Areas and the system follow.

**Test.** `test_a_dark_district_is_furthest_from_usual_and_the_system_names_the_meters_that_it_lacks`, which fails without the fix. `test_each_district_is_sorted_and_shaded_against_its_usual` had the old formula, and has the new one.

**Cost.** The day-to-day change in coverage, a percent or two, is now part of the figure.
