# Three sites that restarted in their first boot stopped all totals

**Fixed.** If three nodes were down for 5 s over a cutoff while their anchors restarted, and their machines had not rebooted since their first start, that interval had no totals though all seven were up. A notice later all totals stopped, until `rejoin --accept-risk`. An upgrade could do just that.

**Found by** an independent test of upgrades, on real processes, in five runs of five.

**Cause.** Such a start [counts as a boot](../anchor.md#the-permit), but the record went on saying that this was the first start, at which there is nothing to forget. So each of the three restrained itself, and told its peers that it had not booted. Each then waited for five other seals, and there were four.
By reading it was unsafe too: a node that might have run elsewhere passed for a reliable witness, and its passes were not provisional.

**Fix.** A start that counts as a boot ends the first start, if an earlier process has had a life. One without a life has said nothing. The node still knows that it approved no calendar before this boot.

**Beside it,** `gridsum force-seal` said "has sealed" at such a node, which had not. It now fails, and says that the seal waits for peers.

**Tests.** `any_number_of_sites_restart_node_and_anchor_in_their_first_boot_and_need_nobody`, `a_restart_that_counts_as_a_boot_ends_a_first_start_once_there_has_been_a_life` and `a_round_that_may_only_follow_its_peers_does_not_claim_a_seal_that_it_has_not_made`. On real processes the first case now has its totals, and so has the upgrade from 3acd3b40.

**Cost.** Two such sites no longer vouch for each other. So beside one absent operator they [wait for it](bug-forgetful-anchor-waits.md), as they always did on machines that had once rebooted.

**A lead.** One random run stalled in the same way after restarts of only 2 s, during a jump of the clocks, and three tries did not repeat it. By reading, a start compares the raw wall clock with a moment that was noted by the trusted time. So in a jump any restart seems long, and counts as a boot if the anchor is not found as it was left.
That errs towards doubt, and was not changed. The stall itself fits this bug, but was not played again.
