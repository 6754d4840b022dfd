# Sites that come back on both sides of an opening wait

**Open.** After a blackout beside faulty operators, an interval that opens while only some sites are back can wait for a person. [Reboot the nodes that came back early](../../docs/runbooks.md#a-reboot-a-move-or-a-snapshot), and not their anchors. `gridsum status` names them.

**Found by** the search for [the count of five](../five-cold-operators.md), and shown in the simulator.

**Cause.** The early nodes booted before the interval opened, so they are not cold there, and the late ones are too few for the count. That takes two to four early ones beside one faulty operator, and one to four beside two. Booted nodes cannot abstain, so after a notice all totals wait.

**Why no rule ends it.** Let 2 and 3 stay dark, 4 and 5 boot before the opening, and 1, 6 and 7 after it. Now let only 4 and 5 lose power instead, boot as before, and be cut off from 2 and 3, while the other five publish.
Site 1 is then restored to the moment of the outage, and liars 6 and 7 act as if they had been dark. Operators 1, 4 and 5 see the same in both. But in the second no other honest machine has booted since the opening, which must be safe.

**Tried,** in the search: a node stays cold until it has met four peers. That adds a case of a wrong answer, and one liar defeats it. Anchors on other power avoid the wait.

**Tests.** `sites_that_come_back_on_both_sides_of_an_opening_need_nobody` is expected to fail. `a_reboot_of_the_early_nodes_ends_that_wait` plays the remedy.
