# Parts outgrew a limit that the broker does not name

**Fixed.** With Mosquitto's `message_size_limit`, or without the right to `gridsum/intervals`, no interval arrived, and the status flapped each second.

**Found by** an independent test of the readers' fixes.

**Cause.** [The first fix](bug-part-outgrows-broker.md) knew only the CONNACK's limit, and any refusal of a part ended the connection.

**Fix.** Parts are halved whenever an interval fails twice in a row, down to 1 kB. A refusal keeps the connection, and makes the status `stale`.

**Test.** `test_parts_keep_to_the_largest_packet_that_the_broker_takes` and `test_intervals_that_the_broker_refuses_wait_on_the_same_connection`.

**Cost.** Parts stay small until a restart. An interval that is sent again may be cut differently.

**Rerun.** The case that first showed it passes.
