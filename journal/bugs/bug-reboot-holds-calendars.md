# reboot-holds-calendars: after reboots beside absent operators, calendars wait

**A limit.** A machine that reboots used to sign no new calendar until each other operator had answered it. Its anchor now stands in for them. The wait is left where the anchor has restarted too, as in a wide blackout, where there is none,
and where the node may have used another anchor since all its peers last answered it. The operator can end it by creating `keys/calendars/not-restored`, if the key folder was not restored. Totals go on, and meters keep some 68 days.

**How it showed.** It is the price of the fixes of [restored-signer](bug-restored-signer.md) and [two-signers-restored](bug-two-signers-restored.md). No calendar was published if one node rebooted beside two absent operators, or two beside one.

**Cause.** A node that has booted cannot tell an intact key folder from a restored one. Only others can tell it, and the peer that is away may be the only one that knows.

**Fix.** A node that is sure where its approved calendars end leaves a *voucher* in [the anchor's](../anchor-service.md) cell: all later ones are noted there. It holds while the anchor's process runs on, since that memory cannot have come from a backup.
The voucher has the anchor's start by both machines' clocks, and is void once either differs by 2 s. That also catches an anchor that was resumed with its memory, if the node's clock is right. After a boot, a voucher that holds does as well as six peers.

**Tried.**

- *An anchor that has been up since the period could first be proposed,* as for intervals. That is 35 days, and a spare's own anchor can be up that long and know nothing.
- *[The count of five](../five-cold-operators.md),* on paper. It takes five boots in one interval for a blackout. But a period is open to proposals for 35 days, in which two reboots are routine, so one restored site beside two liars would sign a second calendar.
- *Trusting the voucher after a move.* A spare may have approved a calendar through another anchor. So a node that has moved needs [more than the voucher](bug-moved-node-holds-calendars.md).

One case is worse than without an anchor. The operator takes the anchor out of the settings but leaves it running, approves a calendar, and then restores the node to its old settings. So the guide says to stop an anchor that is no longer used.

**Test.** `a_node_that_reboots_on_an_intact_disk_signs_calendars_beside_two_absent_operators`, `two_reboots_beside_one_absent_operator_hold_up_no_calendar` and `a_node_that_reboots_beside_two_absent_operators_signs_once_one_of_them_answers`
were expected failures. They now have anchors, and pass. `only_an_anchor_that_has_run_on_since_its_one_machine_vouched_for_it_stands_in_for_peers` pins what is left, and `a_new_voucher_says_nothing_of_the_calendars_before_it` the voucher's reach.

**Cost.** One write for each start of the anchor.
