# losses-hide-gaps: energy that was spread into another period was a loss

**Fixed.** `gridsum office losses` gave a loss that came only from gaps between samples, with nothing to show that it might be wrong.

**How it showed.** Lines that lost nothing had a loss of 33%, with nothing estimated and nothing carried.

**Cause.** A gap over two periods shares its energy evenly between them, and the losses did not look at gaps.

**Fix.** Each row shows how much of its billed energy lay in gaps. It is not withheld, since a hacked meter can claim gaps.

**Test.** `losses_show_how_much_of_the_billed_energy_was_spread_over_gaps`, which fails without the fix.

**Cost.** `losses` has a new column, `spread_wh`.

**Attack.** Read, and not run. `losses_are_what_feeders_delivered_less_what_is_billed` was changed, and is as strict: it compares the same rows exactly, with a 0 in the new column.

**Attack by running.** 18 fresh towns of real meters, seeds 7310 to 7327 of `the_same_in_many_more_towns`, were held against their true energy. Their feeders lost nothing, and no loss beyond the rounding was shown without a mark.
