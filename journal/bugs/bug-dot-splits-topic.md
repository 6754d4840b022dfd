# A dot splits a topic

**Open.** RabbitMQ makes two levels of a name with a dot, so `gridsum/substation/+` never gets `St. Anne`. Subscribe with `#`.

**Found by** an independent test of the connectors against real servers.

**Cause.** `escaped` leaves dots.

**A fix to try.** Encode them. That changes those topics for every broker's subscribers, so it needs a step in the changelog.

**Test.** `test_no_name_puts_a_dot_in_a_topic`, which is expected to fail.
