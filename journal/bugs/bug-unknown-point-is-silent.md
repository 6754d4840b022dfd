# An unknown point is silent

**Open.** A Modbus point whose name the feed lacks is stale for good, and nothing is logged. A spreadsheet that makes `12` of `0012` causes that.

**Found by** an independent test of the connectors against real servers.

**Cause.** Points are looked up only when they are read.

**A fix to try.** Warn as `check_tree` does.

**Test.** `test_a_point_that_names_no_figure_is_logged`, which is expected to fail.
