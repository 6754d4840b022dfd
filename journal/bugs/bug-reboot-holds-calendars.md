# reboot-holds-calendars: after reboots beside absent operators, calendars wait

**Open.** A machine that reboots or moves signs no new calendar until each other operator has answered it. So no calendar is published, and no bill is made, if one reboots while two other operators are absent or silent, or if two reboot while one is. The operator of such a machine can end the wait by creating `keys/calendars/not-restored`, if the key folder was not restored. Totals go on, and meters keep some 68 days.

**How it showed.** It is what is left of [silent-peers-stop-calendars](bug-silent-peers-stop-calendars.md), and the price of the fixes of [restored-signer](bug-restored-signer.md) and [two-signers-restored](bug-two-signers-restored.md).

**Cause.** A node that has booted cannot tell an intact key folder from a restored one. Only its peers can tell it, and the one that is away may be the only one that knows.

**Tried.** A first start and a restart of the process no longer wait. After a boot no fix is possible, as for [votes](bug-reboot-waits.md). The node sees the same if its folder is old, two of the four lie, and the silent two have approved another calendar with it.
Two that have booted beside one silent peer see the same if both folders are old.
The node's log names the peers that it waits for, and `GridsumCalendarWaits` fires.

**Test.** `a_node_that_reboots_on_an_intact_disk_signs_calendars_beside_two_absent_operators`, `two_reboots_beside_one_absent_operator_hold_up_no_calendar` and
`a_node_that_reboots_beside_two_absent_operators_signs_once_one_of_them_answers` are expected to fail.

**Cost.** None.
