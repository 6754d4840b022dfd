# NULL became a substation

**Fixed.** `gridsum districts` and trees of areas took `NULL` or `NA` for a name, so the true substation's sum was short.

**Found by** an independent test of the connectors against real servers.

**Cause.** Only empty cells are refused.

**Fix.** Exports and trees refuse the usual words for no value, with the line, in Rust and in Python.

**Test.** `test_a_word_for_no_value_names_no_substation`, which was expected to fail.

**Cost.** A region that is really called `NA` must be written out.

**Rerun.** The case that first showed it passes.
