# losses-hide-metered-elsewhen: a statement of other intervals than were enrolled passed for exact in the losses

**Fixed.** A meter that had metered just as many intervals as it was enrolled for, but other ones, gave its district a false loss with nothing to show that it might be wrong.

**How it showed.** In an attack on [metered-elsewhen-exact](bug-metered-elsewhen-exact.md) and [losses-hide-cut-down](bug-losses-hide-cut-down.md): a loss of 96 kWh, with 0 estimated.

**Cause.** The invoice was marked, but the losses counted the statement as exact.

**Fix.** They count it in `estimated`.

**Test.** `a_statement_that_may_be_of_other_intervals_than_were_enrolled_is_an_estimate_in_the_losses`, which fails without the fix.

**Cost.** A right first statement of a meter that was fitted as it was enrolled is counted there too.

**Attack.** Only read. Nothing was found.

**Attack by running.** 18 fresh towns of real meters, seeds 7310 to 7327 of `the_same_in_many_more_towns`, were held against their true energy. Their feeders lost nothing, and no loss beyond the rounding was shown without a mark.
