# slow-lone-holder: a reading that only a lagging operator holds is left out

**Fixed.** If a reading reached just one operator, its meter sent no more, and that operator finished its checks over 0.75 s after five others, the reading was left out and told `late`.

**How it showed.** In the check's case `two-workers`, on cores that were short, a dying meter's only datagram reached a faultless operator 12.6 s before the cutoff. Checks lagged until 8.5 s after it, and the others sealed 0.4 s before that operator would have. That breaks B11.

**Cause.** It is what was left of [lone-holder-dropped](bug-lone-holder-dropped.md). Peers waited a fixed time for a live operator's lane to end.

**Fix.** A status says whether its sender is still checking, and peers wait for as long as it does. A lane that ended late also gets longer to settle, since its author may be far away.
A liar can say so for ever. So the wait stops 9 s after the cutoff, or after twice the lag of the waiting operator's own checks, which no peer chooses. It never goes beyond 20 s, or a third of an interval.
The 9 s hold only while [every lane that has settled was prompt](bug-dawdle-beside-far.md).
It also stops once three have sealed. Liars could otherwise keep two honest operators out of the vote until a liar led, and so leave out a change in every interval. A holder that is slower still is [slower-lone-holder](bug-slower-lone-holder.md).

A wait that grew only with the operator's own lag would cover a committee that is busy alike, and not one slow or far holder beside six prompt peers.

**Test.** `a_report_that_reached_only_an_operator_that_lags_by_seconds_counts` was the expected failure. `a_holder_that_is_still_checking_is_waited_for_and_no_longer_than_it_needs` has the lags of the first case, which was not run again on real processes.
`a_peer_that_says_for_ever_that_it_is_checking_is_waited_for_until_a_fixed_time` and `no_lag_is_waited_for_once_three_have_sealed_or_beyond_a_third_of_an_interval` have the limits. `the_deadline_holds_though_the_liars_say_for_ever_that_they_are_checking` adds that lie to the three slowest known attacks, with every pair of liars.

**Cost.** Nothing if every peer is prompt or dead. The totals now wait for an operator that is overloaded or far, and **a liar can add 9 s to each close,** where it could add 2.25 s.
The slowest known attack, `shuttle` beside two operators two seconds away, keeps the deadline in the simulator with every pair of liars, but has little room: with a wait of 10 s its worst pair took 58 s of the 60.
The figures for liars in the documents on performance are from before this, and their liars do not tell this lie. A status has one more byte.

**Attack.** The lie was added to `graft` and `haul` in the simulator of load, beside far operators, slow disks, narrow links and awkward senders. Within half a second the deadline held, at worst by 57 s. Farther away it did not: see [dawdle-beside-far](bug-dawdle-beside-far.md).
By reading only: two liars that seal at once leave the wait to the first honest sealer, and hacked meters can lengthen an operator's own lag, and so the wait, by sending late.
