# Settling by the display

**Current.**

[A blank last stay](bugs/bug-blank-last-stay.md) has no later statement to carry its energy, and the meter may not state it, since that figure is the leak. Utilities read the display at each move and swap anyway.

| option | why not, or why |
|---|---|
| One closing figure. | No message holds a register, so there is nothing to subtract it from. |
| The stay's kWh, worked out by the utility. | Nobody knows that the stay will be blank until it is over, so no figure exists for its start. |
| Single readings, which the office pairs. | A swap has two on one day, and a missing one would pair two devices' figures. |
| **A row with both ends, over any number of periods.** | The figures from moving in and from moving out are enough. The office subtracts the statements between. |

What is left is shared evenly over the unstated intervals, so the household's invoices add up to the display. Sharing by the estimates would follow the seasons better, but the shares of periods that are run on different days would then not add up.
The remainder also takes in each statement's rounding, up to half a kWh a figure, and has no bands. So the invoice stays marked.

A row's end may fall among a statement's days only at a move or a change of key, where the office knows whose the figures are. Elsewhere it would have to guess, so the row is not used, and the invoice says why.
A silent meter's days are simply cut there.

Means, balances and the series make no use of it. A typing slip would otherwise move the neighbours' bills, and a reconciliation is to compare what meters have signed.

A household's only stay of under six days stays a marked estimate: the office keeps no figure that a meter would not state.

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#settle-by-the-display) has what a user needs of them.

What the display moved beyond the statements of those days is shared evenly over the intervals that no statement covers. The invoices then add up to the display, and stay marked. The reconciliation,
the series, the losses and other homes' estimates make no use of it. In JSON, an invoice's `display` is `settled`, or says why its estimate stands:

| `display` | the figures |
|---|---|
| `days_not_billed` | span a day without a calendar, or on which the meter was not enrolled |
| `cuts_statement` | begin or end among a statement's days, at neither a move nor a change of key. If one key read two displays, add both up in one row |
| `below_statements` | come to less than the statements, by more than their rounding |
| `beyond_class` | leave more energy than the meter's class allows |
