# An apostrophe empties a panel

**Fixed.** Two panels of the Grafana dashboard found nothing for a name such as `King's Quay`.

**Found by** an independent test of the connectors against real servers. It read Grafana's source, and did not run it.

**Cause.** Grafana escapes the apostrophe for a pattern.

**Fix.** `name` may have several values, as `parent` does, and is matched as a pattern. By the source of Grafana 11.2, it is then escaped as a pattern throughout. `${name:doublequote}` was tried first, but by the same reading it would break names with a backslash. Grafana itself was not run.

**Test.** `test_the_dashboard_matches_each_name_as_the_pattern_that_grafana_makes_of_it`, which only reads the dashboard. The expected failure that it replaces demanded the other way.

**Cost.** None.

**Rerun.** The case that first showed it passes, once its tree names every district.
