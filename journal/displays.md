# Settling by the display

**Current,** but [one rule of conservation](conserving-energy.md) has replaced the order of rows and the search across gaps that are described here.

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

A row of under six days is taken [only between two moves or changes of key](bugs/bug-short-only-stay.md), or [from the start of billing](bugs/bug-first-days-display-refused.md).

## Rows in intervals

At first a row was compared with whole days, and could fill only intervals that no statement covered. Four bugs came of that: [at a move](bugs/bug-display-ignored-at-a-move.md), [at a swap](bugs/bug-display-wrong-at-a-swap.md), [at both](bugs/bug-swap-bills-wrong-household.md) and [in a vacancy](bugs/bug-vacancy-cuts-statement.md).

| option | why not, or why |
|---|---|
| More cases for whole days | A key with no whole day in a period has no case, and a row may end in a period of which it spans no day. |
| Always compare, and only give a reason | It keeps the promise's letter. The household still pays 146 kWh for 11. |
| Bill each household its display, and leave the other's share | The 135 kWh between would be on no bill. |
| **Bounds for each statement, and one way to share the rest** | A whole statement is fixed. A household's part lies between nothing and what others have left. One that was cut down may grow back, or shrink by what the class allows in the intervals that were cut. |

A row's ends move to the interval in which a key came or went, if that is on their day or the evening before. Two rows can share a statement, and each can have other estimates. So the row with the fewest goes first, and tells the next what is left.
Each period works that out from all of the meter's rows, so periods that are run apart agree.

`each_household_pays_for_what_its_display_moved_at_each_length_of_interval` plays real meters through moves, swaps and vacancies, at seven lengths of interval. The earlier program fails all seven of its towns.
The first new design failed too, where only some displays were read. A household that came with a new device paid its display and an estimate for the old device's last morning, 2,875 kWh for 2,743. Either row now covers those hours.

## Carried energy

A statement that carries blank stays has parts in several periods. One test's households took 72 and 384 kWh of such a statement.

| option | billed |
|---|---|
| Each period's share is a statement of its own | 273 and 183, and [the row is refused](bugs/bug-display-ignored-after-carry.md) |
| **All shares are one statement** | 72 and 384, from either household's row or from both |

What rows leave of it is shared over its other parts, in whichever period, by their metered intervals. A stay that is lost or not believed counts as time that was cut.

## Gaps

A meter spreads a gap's energy evenly. If the display is read in a gap in which two statements meet, [both are off](bugs/bug-gap-at-move-voids-display.md) by opposite amounts. One test's households took 168 and 840 kWh, and their meter stated 216 and 792.

| option | why not, or why |
|---|---|
| Room for each statement by itself | With one row, the 48 kWh between are on no bill, or on two. |
| Share neighbouring statements out as one | Gaps at both ends join three or more, and what a row leaves goes by time, against what the others have stated. Every boot makes a gap, so rows that are settled today would change. |
| Settle before the neighbour's statement has come | Nothing shows yet that the gap crossed the reading. A display that was read some hours late would be believed, and those hours be billed twice. |
| **A refused row moves its difference across the gap** | 168 and 840, from either row or from both. No energy is made or lost, and no row that was settled is spoilt. |

Both statements must be of one key, and have spread intervals. No more moves than the class allows in the fewer of those, or than the giver has. A statement does not say where its gaps lie, so a row with a gap at each end uses the longer first, and a neighbour's row may send that on or back. With one row alone, that is a guess, on a marked invoice.
A neighbour that is blank, or whose device was replaced before it stated, has no figure to change, and its own display settles it.

The first design looked only at the two parts that border on the reading, and moved import and export through the same gap. Random towns refused true displays for three reasons: the gap reached over a period's end a day from the move, or the energy was in a carried share, or the neighbour's device had been replaced.
A row that shares a statement can also hide its gap's error in that share, so among equals the row with the longer gap goes later.

With the reader off for up to four days at every move, 29 towns of 6 to 40 homes were played on the way, though not all on the last version. One home in seed 101 and one in 108 failed when last played. Their rows are settled, but up to 7 kWh off, since the rounding that a row is allowed adds up over shared statements.

## Forgotten falls

A meter that has lost all its records [takes a register's return for use](bugs/bug-lost-records-forget-dip.md). Its statements say whether a fall is open, and whether it knows that the last one said so. If those disagree, that invoice and all later ones are marked, under any key, since a lost folder means a new key on the same register.
The mark never ends. To end it at a reading of the display [missed a later return](bugs/bug-display-ends-mark-too-soon.md). So would ending it at a later change of key, since the office cannot tell whether the register went with that.
A partial index finds the few statements with an open fall. A table of them would need a new schema, and would lack those that an earlier office had stored.

## Reference

These details hold for version 0.3. [The manual](../docs/billing.md#settle-by-the-display) has what a user needs of them.

What the display moved beyond the household's whole statements is shared evenly over its other intervals: those that no statement covers, those for which one was cut down, and its part of one that covers a move or carries a blank stay. The invoices then add up to the display, and stay marked. The reconciliation,
the series, the losses and other homes' estimates make no use of it. In JSON, an invoice's `display` is `settled`, or says why the figures were not used. It is absent if they agree with a statement that needs none.

| `display` | the figures |
|---|---|
| `days_not_billed` | span a day without a calendar, or before the meter's first enrolment, or after its last |
| `cuts_statement` | begin or end among a statement's days, at neither a move nor a change of key. If one key read two displays, add both up in one row |
| `below_statements` | come to less than the statements, by more than their rounding and [their gaps](#gaps) explain |
| `above_statements` | come to more, and the statements leave no interval out. A move counts from midnight, so the hours until the display was read can cause either |
| `beyond_class` | leave more energy than the meter's class allows |
| `lacks_figure` | came without a ratio that the meter has stated, or an export that a statement of their days has |

`shared_by` is `display` or `enrolment` if that has decided the invoice's part of a statement. `gap_kwh` is the import and export that displays have moved into the invoice [across a gap](#gaps), and is negative for what they moved out. `forgotten_fall` is true as above, and the basis is then `spread` at best. `doubts` says all this in sentences.
