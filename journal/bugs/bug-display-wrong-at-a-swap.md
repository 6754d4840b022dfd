# A swap on a period's last or first day billed some hours twice, or not at all

**Fixed.** A row of display figures reaches to the interval in which the key changed, in whichever period that lies.

**Found by** an independent test of the billing office.

**How it showed.** A home took 3,360 kWh. It was billed 3,280 after a swap on the last day, and up to 3,500 after one on the first. All said `settled`.

**Cause.** Rows were compared with whole days. A key with no whole day in a period passed for the other one.

**Fix.** [The design](../displays.md#rows-in-intervals) has it. The same slip billed the morning of any swap twice if the new device was silent, and `a_swap_is_settled_by_the_old_display_alone` had expected that: 384 kWh for the 336 that were left.

**Test.** `a_swap_on_a_periods_last_or_first_day_bills_each_hour_once` fails on the earlier program. Its script passes, with `GRIDSUM_ACCEPT_ONE_DISK` set, since it has one disk.

**Cost.** None.
