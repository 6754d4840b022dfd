"""How well does a calendar that keeps every rule, and is made to spy, show one reading?

The bait band is the target interval and quiet intervals. A second band takes the quiet intervals between those, and so
tells what they added. The attacker fits a line on half of the homes, and is scored on the other half.

Usage: bait.py HOMES.csv, with a `start` column and then one column of Wh for each home, for one week.
"""

import sys

import numpy as np

homes = np.genfromtxt(sys.argv[1], delimiter=",", skip_header=1)[:, 1:].T
homes = homes[(homes > 0).all(axis=1)]  # So that no band is merged, which suits the attacker.
quiet = np.argsort(np.median(homes, axis=0))
targets = [day * 96 + quarter for day in range(7) for quarter in range(68, 84)]  # From 17:00 to 21:00.


def errors(homes, size, unit_wh):
    """The attacker's errors. Without a size, it has only a flat bill."""
    for target in targets:
        cover = np.sort(quiet[quiet != target][: 2 * (size or 1) - 1])
        bands = [[target, *cover[1::2]], cover[::2]] if size else []
        sums = [homes.sum(axis=1)] + [homes[:, band].sum(axis=1) for band in bands]
        seen = np.column_stack([np.ones(len(homes))] + [np.floor(wh / unit_wh + 0.5) for wh in sums])
        fit = np.linalg.lstsq(seen[::2], homes[::2, target], rcond=None)[0]
        yield from seen[1::2] @ fit - homes[1::2, target]


steadiest = homes[np.argsort(homes[:, quiet[:100]].std(axis=1))[: len(homes) // 4]]
for group in homes, steadiest:
    print(f"{len(group)} homes, {len(targets)} targets, median reading {np.median(group[:, targets]):.0f} Wh")
    for size, unit_wh in [(None, 1000), (200, 1000), (50, 1000), (50, 1), (1, 1000)]:
        wrong = np.abs(list(errors(group, size, unit_wh)))
        rms = np.sqrt(np.mean(wrong**2))
        print(f"  band of {size}, in units of {unit_wh} Wh: median error {np.median(wrong):.0f} Wh, rms {rms:.0f}")
