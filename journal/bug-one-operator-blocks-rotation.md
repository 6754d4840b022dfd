# one-operator-blocks-rotation: six operators cannot renew the keys without the seventh

**Open.** While one operator is down or stays away, no rotation finishes, so the keys are not renewed. Totals go on. The remedy is a ceremony that replaces that operator.

**How it showed.** With one of seven down, all six rotations gave up, and a ceremony of six was refused.

**Cause.** A plan needs every member's card, and a committee file every member's signature.

**Tried.** Not yet. Any five could rotate, and seal an absent member's keys to it later. But a committee file would then have five signatures, which every meter's firmware must accept.

**Test.** `a_quorum_can_renew_the_keys_while_one_member_stays_away` is expected to fail.

**Cost.** None yet.
