# NULL becomes a substation

**Open.** `gridsum districts` and trees of areas take `NULL` or `NA` for a name, so the true substation's sum is short. Fill such cells in first.

**Found by** an independent test of the connectors against real servers.

**Cause.** Only empty cells are refused.

**A fix to try.** Use `gridsum_sheet::is_no_value` there, and its words in Python.

**Test.** `test_a_word_for_no_value_names_no_substation`, which is expected to fail.
