# rival-handover: retired keys signed a handover to a false committee

**Fixed.** One liar with five retired keys could have a false total shown as verified, to a reader with an old committee file.

**How it showed.** The liar answered 200 ms before the others, with a handover to a committee of its own.

**Cause.** Readers followed the first handover that verified, and then asked only that committee.

**Fix.** Rust, Python and the page follow a handover only once `f + 1` of the outgoing operators serve the same one. Stopping whenever two differ
would have given the liar a veto, and would not have helped under a jam. A handover that fewer serve makes totals stale from its first interval. A
history may not contradict the committees that were so followed. A page that is not pinned still follows the node that it came from, which gave it the
first committee too. Meters and gateways [came later](bug-rival-handover-takes-meters.md).

**Test.** `a_rival_handover_that_comes_first_gives_way_to_the_one_that_three_operators_serve` is the first reproduction. It,
`two_liars_and_a_jam_cannot_pass_off_a_rival_handover`, their namesakes in Python, and `test_a_rival_handover_under_retired_keys_is_not_followed` fail
without the fix.

**Cost.** Availability. An old committee file used to work while one operator of each past committee answered at its address, and now takes three.
Otherwise the reader needs a later file, or `--operator`. Each epoch waits for the third answer in place of the first.

**Attack.** Tests showed two more roads: [rival-handover-in-history](bug-rival-handover-in-history.md), now fixed, and [rival-handover-takes-meters](bug-rival-handover-takes-meters.md), fixed too.
Stranding was only read. A reader or a restarted office is stranded once five operators of its file are gone, or three beside two liars. It then calls totals stale, and a later file mends it.
A running office keeps its chain.
