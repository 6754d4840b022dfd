# A restored site, two liars and two more boots pass for a blackout

**A limit.** If a node is restored together with its anchor, two operators lie, and two more honest machines boot while the same interval is open, that interval can get two totals and lose a saved reading. Never restore an anchor.

**Found by** the search for [the rule that ends a blackout's stall](../five-cold-operators.md), whose price it is. Before that rule, this history was safe.

**Cause.** The restored node hears four peers that know nothing of its first life, and all say that they have booted. That is just what it hears after a blackout in which two sites stay dark, where P6 demands totals. No rule can have both.

It also needs the node's two honest witnesses to stay unheard for 5 s, and the two that boot to have missed the interval. In general it takes `f` more boots. A lost disk, a proved fork, or a stop of 5 s in which the anchor restarts counts as a boot, and each liar can be replaced by another restored site.
A return to an earlier anchor at the same address, which is forbidden too, counts as a restore of the anchor.
With no anchor, or a blank or damaged one, the same history is safe. So this is the one case in which an anchor that goes back with its node is worse than none.

**Test.** `a_restored_site_beside_two_liars_and_two_boots_passes_for_a_blackout` pins it. Its neighbours take one ingredient away each.
