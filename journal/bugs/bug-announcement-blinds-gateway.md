# After an announcement, a gateway said "no trouble" while operators refused its uploads

**Fixed.** Its status, log and metrics go by the committee that is in charge.

**How it showed.** An independent test of the clients found it. Two operators refused every upload, and from the announcement to the handover nothing named them.

**Cause.** They looked at the newest uploader, which was the idle one to the announced committee. So did the tests for congestion, by which billing and pieces of handovers give way.

**Fix.** All use `Uploaders::in_use`.

**Test.** `a_gateway_names_the_operators_that_refuse_it_though_a_committee_is_announced`.

**Cost.** None.
