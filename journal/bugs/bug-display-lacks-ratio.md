# A display's figures are believed without the transformers' ratio

**Open.** If a meter has a `--ratio` and its display's figures are recorded as they stand, one household's marked invoice is too low, and the next one's too high. Multiply them by the ratio.

**Found by** an independent test of the clients.

**How it showed.** Behind transformers, households that took 280 and 80 kWh were billed 56 and 304.

**Cause.** The office does not know a meter's ratio. The guide said to write down the display as it is. It now says to multiply, but nothing enforces that.

**Looked at.** Nothing was built.

| way | why not |
|---|---|
| Refuse a figure that is far below its days' share. | A household that was away gives the same figure, and displays are read for just that case. |
| Put the ratio in the statement, and let the office multiply. | Earlier meters do not state it, and a silent one states nothing. Whoever writes the file could not know whether to multiply, so figures that are right today would be wrong. |
| Demand a column `ratio` in every row. | It would work, but refuses every utility's present file, also where no meter has a ratio. |
| Compare with the other household's row. | That row is refused already if the two do not add up. It comes only when that household leaves. |

The test's input is, byte for byte, that of a meter without a ratio whose first household took 144 kWh and whose second 528, which its class allows. So no rule of the office is right for both. A fix needs a statement that says that its meter has a ratio, which is a new format, and a column for just those meters.

**Test.** `a_display_without_its_ratio_moves_no_energy_to_the_next_household` is expected to fail.
