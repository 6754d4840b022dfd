# held-back-rotation: liars spent an old rotation to void the ceremony that would replace them

**Fixed.** Two liars could hold back a rotation that three honest operators had finished, and have it adopted while the others met to replace them. That ceremony had to be held again.

**How it showed.** The model of changes found it. On four real nodes, two had finished a rotation and begun a ceremony, and the liar's signature then had the rotation adopted.

**Cause.** A node went on signing for a finished rotation until its operator had finished the ceremony.

**Fix.** A node does not sign for a rotation's committee while its operator has a ceremony open (`KeyFolder::backed`). The approval stays, so the rotation goes on if the ceremony is given up.
One that is adopted in the very interval in which the third operator makes its card still comes first. The plan is then made after it.

**Test.** `a_rotation_that_a_liar_has_held_back_does_not_void_the_ceremony_that_replaces_it` fails without the fix. `a_node_does_not_sign_for_a_finished_rotation_while_a_ceremony_is_open` shows that no other committee is held back.

**Cost.** A rotation that all have finished, and that is not yet adopted, waits if three operators begin a ceremony.

**Attack.** Only read, and its tests run again. A second `rotate` cannot replace the signature by which a rotation is known, and approving it by hand does not get round the rule.
The rule holds once three of the five honest operators have made their cards. Until then, or if three honest ones are leaving and make none, the liars can still have the rotation adopted, once. A host that has begun must then begin again.
That breaks no promise: such a rotation was signed by all seven, and each honest node that signs for it has no ceremony open, which is what DE19 asks. No finished handover is kept waiting, which is what DE5 forbids.
