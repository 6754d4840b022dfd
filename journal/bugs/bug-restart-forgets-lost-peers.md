# A restart after a blackout that cost two disks stops totals

**Open.** If a power cut costs two sites their data and reboots a third with its anchor, and that node restarts again before it has sealed, totals wait for `gridsum rejoin --accept-risk`, though all seven are up. So they do if the third site's power cut comes first in that interval. Restart nothing until the interval is published.

**Found by** an independent test of the fix of [blackout-and-lost-disk](bug-blackout-and-lost-disk.md), on real processes. 70 readings were saved, and four nodes sealed while the fifth stayed at `settling`.

**Cause.** A peer that has lost its log counts as booted only from the moment at which it helps to confirm the disk, and only in memory. The confirmation outlives the process. The next one counts no booted peer, and so waits for five others' seals, of which there are four.

**A fix to try.** Count such a peer as booted whenever it says so, since a liar could claim as much. That loosens a rule on which safety rests, and was found too late to be attacked. It was not built.

**Test.** `a_restart_after_a_blackout_that_cost_two_disks_needs_nobody` is expected to fail.
