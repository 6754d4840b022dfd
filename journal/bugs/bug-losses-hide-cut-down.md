# losses-hide-cut-down: a share of a statement passed for exact in the losses

**Fixed.** A meter that left the roster during a period could give its district a false loss, with nothing to show that it might be wrong.

**How it showed.** By reading. A site that used all its energy before it left gave a loss of 169 kWh, with 0 estimated, carried and in gaps.

**Cause.** Its statement is cut down by intervals. The invoice says so, but the losses counted the share as stated.

**Fix.** The losses count such a share in `estimated`.

**Test.** `a_share_of_a_statement_that_was_cut_down_is_an_estimate_in_the_losses`, which fails without the fix.

**Cost.** None.

**Attack.** A sibling was run, and was real: [losses-hide-metered-elsewhen](bug-losses-hide-metered-elsewhen.md). By reading, the shares of a statement that carries a blank stay are marked too.
