# late-answer-spins-meter: a relay's answer just after the last resort had begun kept a meter awake

**Fixed.** If a meter asked a relay just before it fell back on sending to all operators, and the answer came just after, it could not sleep for up to about 3 s. What it sent, and when, was not changed.

**How it showed.** In an attack on [copy-gives-liars-second-turns](bug-copy-gives-liars-second-turns.md), whose last mend is not its cause. The meter's core played 11,353 random stories against model operators, with two liars and links that lost up to three tenths.
In 7 it could not sleep, for 1.7 to 2.6 s. That is against DG4 of [the list of promises](../../tests/promises/LIST.md). It was not run in a whole meter's process.

**Cause.** The answer ends the relay's turn at a time that is counted from the request, and so lies before the last resort. `Relayed::poll_timeout` returns that time. But `poll_transmit` is in the last resort, and each operator that it would ask was asked too lately.

**Fix.** In the last resort, `poll_transmit` moves the end of a turn that has passed up to the present. By reading, `pass_over` could set such a time too, and is covered, but that was not reproduced.

**Test.** `a_meter_can_sleep_after_an_answer_to_a_request_from_before_its_last_resort`, which fails without the fix.

**Cost.** None.

**Attack.** Nobody else has attacked this fix.
