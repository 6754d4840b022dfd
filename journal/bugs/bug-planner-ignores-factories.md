# `gridsum districts` put a factory among homes without a word

**Fixed.** Homes hide a home, but a factory among 62 of them shows in their total.

**Found by** an internal review of the limits.

**Fix.** It reads `class` from the export or the roster, and names each district that has industrial meters, but fewer than a total needs. It merges nothing: no number of homes that a substation has hides a large load, so that is for a person to decide.

**Test.** `test_a_factory_among_homes_is_warned_of`.
