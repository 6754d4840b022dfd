# names-as-formulas: a district's name could run as a formula

**Fixed.** CSV from the commands, the API and the office wrote names as they were, and a spreadsheet runs a cell that starts with `=`.

**How it showed.** It was found by reading. A district's name comes from the utility, and is opened by everyone else.

**Cause.** Each writer quoted for CSV alone.

**Fix.** All go through one writer, which puts an apostrophe before such text. gridsum takes it off when it reads.

**Test.** `written_text_is_no_formula_and_is_read_back_as_it_was`, and `feeders_and_areas_find_a_district_in_either_form_of_its_accents`.

**Cost.** Other programs see the apostrophe, so they should take such names from JSON. An id of over 15 digits is still rounded, unless its column is imported as text.
