# A swap that was put off until a period's last hours made the displays useless

**Fixed.** If such a swap was made in the period's last 50 intervals, true display figures were refused once the next statement had come.

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A home that took 479 kWh was billed 390, with `cuts_statement`.

**Cause.** [The earlier fix](bug-put-off-swap-voids-display.md) left out the time in which the device was not fitted only if 50 of its key's intervals remained, since a statement is not believed for fewer. But a blank stay that a later statement fills is believed however short it is.

**Fix.** For such a stay, one interval is enough.

**Test.** `a_swap_that_was_put_off_until_a_periods_last_hours_is_settled_like_any_other` fails without the fix. The run on real processes was not repeated.

**Cost.** None. Write such invoices again.
