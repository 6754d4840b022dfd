# shuttle: tiny forks cost a far operator three round trips each

**Fixed.** With a hundred meters, two liars could make the totals come 61.5 s after the cutoff beside one honest operator two seconds away, and 66 s beside two.

**How it showed.** The strategy `shuttle`, in the simulator. The far operator's seal reaches a fork that the others must fetch. They are then given a cheaper seal, whose branch it must fetch from them. Then both liars use up their views.

**Cause.** A fork that is longer than the followed branch took three round trips, or 12 s. One showed that it exists, which a race waits for. One took it down to the followed length, and only the third took the rest.

**Fix.** After the cutoff, a branch of at most 2 MiB that has been missing for a second is asked of each holder once, from its start (`ask_for_short_branches`). That is every branch in a slice of up to 29,000 meters.
Longer ones still take three round trips or more, which is part of [farther-haul](bug-farther-haul.md).

**Test.** `far_operators_keep_the_deadline_though_the_liars_have_them_fetch_one_tiny_fork_after_another`. Without the fix 3 of its 42 cases miss the deadline, and with it the worst takes 49.75 s.
None took longer with 30 timings of the liars, and neither did the three slowest with 8,000 meters and branches of 560 kB. `a_short_branch_is_asked_of_each_holder_once_and_from_its_start` has the bound.
The strategy was not played on real processes.

**Cost.** A short branch that is slow to come may come once more from each holder, with the part that is already followed. Honest peers are asked even if it does not exist, so a view that a liar leads can use up 0.2 s of an operator's budget at each of them, of the 0.5 s that it may use at once.
A request for a branch is now charged for no more than its head says that the branch has. No format changes.

**Attack.** Unlike a race, these requests also go out when the operator's own link is full, and then it gets copies of lanes that it mostly has. The simulator of load was run with and without them, with the windows of a slice of 25,000 meters.
In 72 trials the narrow link had 150 to 400 Mbit/s for two million meters, where the sizing table asks for 800, and its operator was 25 or 500 ms away. The totals came over a second later in 10, and at worst 12.4 s later, at 28.9 s.
No trial missed the deadline because of it. Four missed it either way, by 12 to 24 s. All four had 150 Mbit/s, two liars that stall or hold their views, and every upload sent in the last five seconds.
Holding the requests back while over two lanes are late took the delay away in only 3 of the 10, and was not kept.
