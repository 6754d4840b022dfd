"""False alarms of the office's reconciliation, under four rules for what a missed reading may be.

Usage: allowance.py HOMES.csv, with a column of times and then one of Wh for each home. See journal/office.md.
"""

import csv
import math
import random
import sys
from pathlib import Path

TRIALS = 400
Missed = list[tuple[int, int]]

rows = list(csv.reader(Path(sys.argv[1]).read_text().splitlines()))[1:]
columns = [[float(wh) for wh in column] for column in list(zip(*rows, strict=True))[1:]]
homes = [home for home in columns if min(home) >= 0]
intervals = len(rows)
used = [sum(home) for home in homes]
stated = [int(wh / 1000 + 0.5) * 1000 for wh in used]


def scattered(district: list[int]) -> Missed:
    count = len(district) * intervals // 200
    return [
        (random.choice(district), random.randrange(intervals)) for _ in range(count)
    ]


def some_for_a_day(district: list[int]) -> Missed:
    missed: Missed = []
    for home in random.sample(district, len(district) // 30):
        start = random.randrange(intervals - 96)
        missed += [(home, interval) for interval in range(start, start + 96)]
    return missed


def one_all_week(district: list[int]) -> Missed:
    home = random.choice(district)
    return [(home, interval) for interval in range(intervals)]


def all_for_three_hours(district: list[int]) -> Missed:
    start = random.randrange(intervals - 12)
    return [
        (home, interval) for home in district for interval in range(start, start + 12)
    ]


random.seed(1)
for size in (60, 500):
    for outage in (scattered, some_for_a_day, one_all_week, all_for_three_hours):
        alarms, rooms = [0, 0, 0, 0], []
        for _ in range(TRIALS):
            district = random.sample(range(len(homes)), size)
            missed = set(outage(district))
            gap = sum(stated[home] - used[home] for home in district)
            gap += sum(homes[home][interval] for home, interval in missed)
            energy = sum(stated[home] for home in district)
            mean = energy / size / intervals
            rms = math.sqrt(
                sum((stated[home] / intervals) ** 2 for home in district) / size
            )
            # Each home has two figures, and each may be rounded by 500 Wh.
            limits = [
                1000 * size + len(missed) * wh for wh in (mean, 3 * mean, rms, 3 * rms)
            ]
            alarms = [
                count + (gap > limit)
                for count, limit in zip(alarms, limits, strict=True)
            ]
            rooms.append((limits[-1] - gap) / energy)
        print(size, outage.__name__, alarms, f"room {sorted(rooms)[TRIALS // 2]:.1%}")
