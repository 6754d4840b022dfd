# approval-outlives-plan: an approval of planned swaps put a district's keys in the utility's van

**Fixed.** A utility could have read a home after one routine `roster approve --confirmed`, though every register was true. No release had this.

**How it showed.** The utility plans new devices for all of a home's neighbours, as in any roll-out. The register confirms them, so the operators approve, and their nodes still hold back all but 5%.
Then it cuts the nodes off from the register's URL. In a district of 200, a node then signed for 189 devices that no home had. Without its register it cannot discount them either, so they give cover.
It signed for as many if the visits were cancelled, and the planned lines dropped. Those are discounted, but count towards [a mass disowning](bug-district-taken-away.md).

**Cause.** An approval held whatever the register said later. That suits a fact, such as an installed meter. A planned device is safe only while the register limits and discounts it.

**Fix.** An approval records which devices were only planned, and holds for those only while the register confirms them. The review marks them `not installed yet`. Earlier approvals open unchanged.

**Test.** `an_approval_of_planned_devices_holds_only_while_the_register_confirms_them` counts the rows that a node signs for. On four running nodes, with the fix, 48 approved devices were applied for with the register taken away, and none was enrolled. No reading was taken from a real total.

**Cost.** An approved swap waits while the register cannot be read. A person can approve it again, and is then warned that nothing confirms it.
