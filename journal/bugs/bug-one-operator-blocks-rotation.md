# one-operator-blocks-rotation: six operators cannot renew the keys without the seventh

**Open.** While one operator is down or stays away, no rotation finishes, so the keys are not renewed. Totals go on. The remedy is a ceremony that replaces that operator.

**How it showed.** With one of seven down, all six rotations gave up, and a ceremony of six was refused.

**Cause.** A plan needs every member's card, and a committee file every member's signature.

**Tried.** The ceremony's core was built for it, and is not merged. Up to two members are marked absent in the plan, and have zeros for a signature in the committee file. The others make all 21 keys, and any three of them can later
seal an absent member's keys to it. That much passes its tests. Three things stood in the way, of which tests show the first two:

- **Members must agree on who is absent.** With one down, a liar that shows its card to three of the other five splits them over two plans, and neither gets five signatures. So a timer cannot do it: people must name the absent, or the nodes must agree on them.
- **A thief of the absent member's identity gets the new keys unnoticed.** It asks for them with a card of its own. The true node gets them too, so the alarm for missing secrets stays quiet. That undoes a rotation after a break-in, which is when this one is wanted.
- **A member that returns without keys is a fault.** Beside two liars there are then no totals, and so no handover, until three others have sealed its keys to it. That would have to be automatic, which is what lets the thief in.

The commands, the Python reader and the page were not changed. A rotation that can stop totals or leak its keys is worse than one that waits.

**Test.** `a_quorum_can_renew_the_keys_while_one_member_stays_away` is expected to fail.

**Cost.** None yet.

**Closed as a limit.** A rotation needs every operator, and a handover its newcomers. Totals go on meanwhile, and five can replace one that stays away. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_quorum_can_renew_the_keys_while_one_member_stays_away` became `a_rotation_goes_on_without_one_members_card`.
