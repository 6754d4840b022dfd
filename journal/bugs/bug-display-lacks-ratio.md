# A display's figures were believed without the transformers' ratio

**Fixed.** If a meter had a `--ratio` and its display's figures were recorded as they stood, one household's marked invoice was too low, and the next one's too high. Such a row is now refused, once the meter has made any statement.

**Found by** an independent test of the clients.

**How it showed.** Behind transformers, households that took 280 and 80 kWh were billed 56 and 304.

**Cause.** The office did not know that a meter has a ratio, and nothing enforced the guide's advice to multiply.

**Looked at.**

| way | why not |
|---|---|
| Refuse a figure that is far below its days' share. | A household that was away gives the same figure, and displays are read for just that case. |
| Put the ratio in the statement, and let the office multiply. | Earlier meters do not state it, and a silent one states nothing. Whoever writes the file could not know whether to multiply, so figures that are right today would be wrong. |
| Demand a column `ratio` in every row. | It would work, but refuses every utility's present file, also where no meter has a ratio. |
| Compare with the other household's row. | That row is refused already if the two do not add up. It comes only when that household leaves. |

A meter without a ratio can give the same statement and the same row, so no rule of the office alone is right for both.

**Fix.** A bit of the statement says that its meter has a ratio. A new row of such a meter needs a column `ratio`, by which it is multiplied when it is recorded, or 1 there if that is done already. Stored rows are neither voided nor multiplied, and may be given again.
An internal review showed that a row is recorded before the statement of its own days exists, so any statement of the meter counts. It also showed that whole kWh times 40 would be refused as beyond rounding, so the figures may have decimals.

**Not covered.** A row that is recorded before the meter's first statement with that bit, so also every row of an earlier or a silent meter, and of firmware that scales its own samples. Only the guide protects those.

**Test.** `a_display_without_its_ratio_moves_no_energy_to_the_next_household` now sets the bit. It demands the refusal, and 576 and 96 kWh from the row with its ratio. `a_statement_says_whether_its_meter_has_a_ratio` is the meter's side.

**Cost.** An earlier office reads the bit as carried intervals, so upgrade the office before any meter that has a ratio.
