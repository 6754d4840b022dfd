# A swap that was put off past a period's end lost the period's statement

**Fixed.** If a planned key held at a period's end, and the old row was enrolled again after it as the runbook says, the meter on the wall was never called for that period. Its whole invoice was a marked estimate.

**Found by** an independent test of the utility's tools, on real processes. A home that used 11 kWh was billed 0, as `unknown`.

**Cause.** A period was stated by the last key that the meter had in it, here one that was never fitted.

**Fix.** That key yields to one that comes back right after it and had more of the period, unless it has stated by then. Each key is still believed only for the time in which it was enrolled.

| other way | why not |
|---|---|
| Give the undone key's time to the old key. | The office cannot see that the new device was never fitted. |
| Let any key yield that lies between two stretches of another. | Once the swap does happen, the true old key lies between two stretches of the new one. |
| Go by the roster alone. | A new device that did state would lose a statement that had its receipt. |
| Decide once, when the amendment is stored. | A restore stores all amendments before it replays any statement, and would decide otherwise. |

**Test.** `a_swap_that_is_put_off_past_a_periods_end_loses_no_statement`, on both databases and through a restore.

**Cost.** One more query, and a check of each stored statement, whenever the rows of such a meter are read. The invoice is `partial`, since the planned key's time is estimated.
