# The example of a head-end lost a reading with each lost datagram

**Fixed.** With one datagram in twenty lost, 57 of 60 readings were counted, and no meter had its response.

**Found by** an independent test of the clients.

**Cause.** It sent one non-confirmable message, and waited 130 s.

**Fix.** It posts again every 3 s until it has an answer.

**Test.** `test_a_head_end_repeats_a_request_that_was_lost`.

**Cost.** In a stall it repeats each request, on the link to its gateway.

**What the fix missed.** An independent test of it found that the example still gave up at once on a gateway that was restarting. It now repeats then too, as `test_a_head_end_does_not_give_up_on_a_gateway_that_is_down` shows.
