# A restart after a blackout that cost two disks stopped totals

**Fixed.** If a power cut cost two sites their data and rebooted a third with its anchor, and that node restarted again before it had sealed, totals waited for `gridsum rejoin --accept-risk`, though all seven were up. So they did if the third site's power cut came first in that interval.

**Found by** an independent test of the fix of [blackout-and-lost-disk](bug-blackout-and-lost-disk.md), on real processes. 70 readings were saved, and four nodes sealed while the fifth stayed at `settling`.

**Cause.** A peer that had lost its log counted as booted only from the moment at which it helped to confirm the disk, and only in memory. The confirmation outlives the process. The next one counted no booted peer, and so waited for five others' seals, of which there were four.

**Fix.** When a node asks how many peers it must follow, it counts each that says that it has lost its log as booted. The confirmation of a disk is unchanged.

**No promised case is less safe.** Only one of the two faulty operators says so. Take any run with the new rule, and make that one a liar. In place of those words it sends a status that says `booted`, with heads that nobody has, once the disk is confirmed. The old rule then counts the same peers as booted. So whatever two faults can do now, two liars could do before.
Only a node with an anchor takes those words, and the anchor's *no* does not depend on peers.

**Test.** `a_restart_after_a_blackout_that_cost_two_disks_needs_nobody` was an expected failure. On real processes both cases now have all their totals.

**Cost.** With two liars *and* a lost disk, a node that is restored with its anchor follows one peer fewer, as [beside another boot](bug-booted-together.md). That was so only if the lost disk had helped to confirm it.
