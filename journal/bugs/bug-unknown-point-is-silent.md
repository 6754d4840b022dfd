# An unknown point is silent

**Fixed.** A Modbus point whose name the feed lacked was stale for good, and nothing was logged. A spreadsheet that makes `12` of `0012` causes that.

**Found by** an independent test of the connectors against real servers.

**Cause.** Points are looked up only when they are read.

**Fix.** The feed warns whenever the set of such points changes. They stay `stale`, which is true.

**Test.** `test_a_point_that_names_no_figure_is_logged`, which was an expected failure.

**Cost.** None.

**Rerun.** The case that first showed it passes.
