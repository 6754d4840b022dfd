# An apostrophe empties a panel

**Open.** Two panels of the Grafana dashboard find nothing for a name such as `King's Quay`.

**Found by** an independent test of the connectors against real servers. It read Grafana's source, and did not run it.

**Cause.** Grafana escapes the apostrophe for a pattern.

**A fix to try.** Use `${name:doublequote}`, and try it in Grafana.

**Test.** `test_the_dashboard_has_grafana_quote_each_name_for_a_double_quoted_label`, which is expected to fail. It only reads the queries.
