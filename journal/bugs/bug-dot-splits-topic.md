# A dot split a topic

**Fixed.** RabbitMQ made two levels of a name with a dot, so `gridsum/substation/+` never got `St. Anne`.

**Found by** an independent test of the connectors against real servers.

**Cause.** `escaped` left dots, at which RabbitMQ parts its routing keys.

**Fix.** They are percent-encoded, for every broker. MQTT does not say which broker answers, and one may be bridged to RabbitMQ.

**Test.** `test_no_name_puts_a_dot_in_a_topic`.

**Cost.** A subscription that spells out a name with a dot must change. The changelog has that step.
