# far-operator: two liars kept views too short for a far operator

**Fixed.** Beside two liars, one honest operator 1.5 s away each way made the totals come 146 s after the close, and at 2 s a broken link never formed again.

**How it showed.** The strategy `flicker`, in the simulator and in the check's cases `far-operator` and `farther-operator`.

**Cause.** Views lasted 2.5 s so that three fitted in ten seconds, and any one peer's return held them there. Liars staged returns. A dial had 6 s for its two round trips.

**Fix.** Views last 0.75 s for 3.75 s, then 8 s, and then a sixteenth of the wait, up to 30 s. The return of one or two peers changes nothing. A dial has 10 s, and its handshake 7 s.
The aim of totals within 10 s of a lagging operator's catching up is given up, since it cannot be had together with the deadline.

**Test.** `one_or_two_operators_two_seconds_away_keep_the_deadline_though_the_liars_come_and_go`: with the old rule, 6 of 42 such cases missed the deadline. Also `liars_that_come_and_go_cannot_keep_views_short` and `two_workers_that_are_two_seconds_apart_connect`.
The two cases of the check now have totals 23.7 and 25.0 s after the cutoff, and break no rule. The check called those runs spoilt, since the machine had no time to spare.

**Cost.** A close that decides in its first 3.75 s is unchanged. After that a lying leader costs 8 s where it cost 2.5 s, and a dead one up to 5.3 s. So beside two liars, totals are due 26.5 s after a needed operator has caught up, where they were due after 10 s,
and about a fifth of its absence if that was over 104 s. The tests of that time have the new figure. A worker that cannot be dialled at its address waits up to 20 s for its turn to dial, where it waited 12 s. Strangers can hold a third of the places for handshakes, and not a quarter.

**Attack.** Sixteen existing strategies, each with seven pairs of liars, took at most 33 s beside one or two operators two seconds away. A new one, [shuttle](bug-shuttle.md), broke the deadline. `two_workers_that_are_two_seconds_apart_connect` fails with the old timeouts.
The tests that moved to 26.5 s keep their faults and seeds, and the same 2.5 s beyond three views.
