# Python's `follow` took a proxy's 404 for the operators' word

**Fixed.** The reader's own proxy answered 404 for half a second, and `follow` passed over up to ten intervals.

**Found by** an independent test of the readers' fixes.

**Cause.** `lacks` counted any 404.

**Fix.** It counts only one with a node's explanation, as [the page does](bug-404-means-unpublished.md). The feed keeps what it passes over in its state, and asks again, so it loses nothing that way.

**Test.** `test_python_passes_over_no_interval_for_a_fault_of_the_network`, now also with a proxy.

**Cost.** None.

**Rerun.** The case that first showed it passes.
