# Months in the check of the promises

**Current.**

Features that worked alone broke when they met a rotation. So the cases `months` and `months-liars` play three rotations, a replaced member, two swaps, dated homes, a dated removal and a stolen key, in a seeded order. Changes of the committee and of the roster run side by side, and operators approve rows only once in seven intervals. There are 135 intervals of 4 s, and two billing periods.

Meters by UDP, gateways and HTTP, the office, `roster sync`, an auditor and a feed run throughout. Each new meter, and a further feed in each epoch, starts from the newest committee file. Beside the judge's usual rules, every running meter's reading must be saved, each feed and the auditor must have every interval, and each home that was enrolled throughout must have both invoices.

| case, with seed 0 at 73df97ef | readings | saved and listed | told late | promises broken |
|---|--:|--:|--:|--:|
| `months` | 8,531 | 8,521 | 10 | 0 |
| `months-liars` | 8,531 | 8,517 | 14 | 0 |

The late ones are of the four meters that use `submit`, which send at any time up to the cutoff, and now and then after it.

The first run was spoilt, since the watcher waited for a newcomer to serve lists from before its time. The judge had never asked that of it, and now the watcher does not either.

No other seed has been played. Head-ends, firmware, the Python client and the page are not in these cases, and invoices' amounts are not checked.
