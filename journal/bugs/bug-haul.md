# haul: a far operator had to fetch the longest branches a megabyte at a time

**Fixed.** With two million meters, two liars and an honest operator a second away on a wide link, there were no totals 180 s after the close.

**How it showed.** The strategy `haul`, in the simulator of load. The far operator had fetched 50 MB of 288.

**Cause.** The liars had three near operators decide a seal that reached two branches of 144 MB. The far one was needed to sign, and a branch came at one run for each round trip.

**Fix.** The branches are [raced](bug-graft.md), at up to 24 MiB for each round trip. That moves the limit, and does not remove it: see [farther-haul](bug-farther-haul.md).

**Test.** `an_operator_a_second_away_fetches_the_longest_decided_branches_in_time` is the first reproduction. It had no totals without the fix, and has them 43 s after the cutoff.
The strategy now times its handover by the seals, and the test checks that the branches were decided: at the old fixed time it missed, since seals now come later.

**Cost.** As for [graft](bug-graft.md).

**Attack.** Read, and played at a hundred meters beside one or two operators two seconds away, where it took under 33 s. Nothing new was tried with two million.
