# Two readings under a wrong clock removed all true ones

**Fixed.** With a clock that was ten days ahead, a second `submit` pruned a reading that was seconds old and lacked its receipt.

**How it showed.** An independent test of the meters could never fetch that receipt afterwards.

**Cause.** Ages were measured up to the moment at which the last reading but one was posted, whoever had dated it.

**Fix.** For readings that may have been signed, ages go by the last interval but one that the operators or the caller have vouched for.

**Test.** `readings_that_a_wrong_clock_has_dated_remove_no_other` fails without the fix.

**Rerun.** The first script passes, unchanged.

**Cost.** A meter that is cut off from all operators keeps its last signed readings for longer.
