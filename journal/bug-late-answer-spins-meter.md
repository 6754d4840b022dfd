# late-answer-spins-meter: a relay's answer just after the last resort has begun keeps a meter awake

**Open.** If a meter asks a relay just before it falls back on sending to all operators, and the answer comes just after, it can ask to be woken at a time that has passed, with nothing to send. It then cannot sleep for up to about 3 s. What it sends, and when, is not changed.

**How it showed.** In an attack on [copy-gives-liars-second-turns](bug-copy-gives-liars-second-turns.md), whose last mend is not its cause. The meter's core played 11,353 random stories against model operators, with two liars and links that lost up to three tenths.
In 7 it could not sleep, for 1.7 to 2.6 s. That is against DG4 of [the list of promises](../tests/promises/LIST.md). It was not run in a whole meter's process.

**Cause.** The answer ends the relay's turn at a time that is counted from the request, and so lies before the last resort. `Relayed::poll_timeout` returns that time. But `poll_transmit` is in the last resort, and each operator that it would ask was asked too lately.

**Tried.** With `self.due = self.due.max(now)` at the end of `Relayed::handle`, the test no longer panics, and the other 51 tests of the exchange pass. That is not in the code, since neither the simulator nor the firmware was run with it.
By reading, `pass_over` can set such a time too.

**Test.** `a_meter_can_sleep_after_an_answer_to_a_request_from_before_its_last_resort` is expected to fail.

**Cost.** None.
