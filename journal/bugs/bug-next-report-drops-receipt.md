# The next report displaced the poll for the last one's receipt

**Fixed.** On a thin link whose cutoff was so near the next close that the receipts did not fit between them, receipts came several intervals late. The readings counted.

**Found by** an independent test of the clients, with 60 meters that were told of 100 on 100 kbit/s, intervals of 30 s and a cutoff of 22 s. Some had no outcome 224 s after a cutoff, where 91 s are promised. Meters that were told of no link had none late. By arithmetic, five-minute intervals with a cutoff of 240 s are the same.

**Cause.** A thin link always put its receipts off until after the cutoff. The next report then took the exchange's place before its poll, and stayed in flight until its own.

**Fix.** Such a cutoff leaves room before it, so those meters take no notes, and ask for their receipts at once. They still [spare the link](../copies-on-a-mesh.md#what-was-kept). A link with under 1,800 bytes a meter before the cutoff and under 2,200 after it has room for neither, and `gridsum mesh` refuses it.

**Tried.** To squeeze the polls in before the next close cut the slowest from 6,463 s to 1,083, where 850 are promised. A poll that is dropped then waits a whole interval.

**Test.** `receipts_come_in_time_though_the_cutoff_is_near_the_next_close`, which was expected to fail.
