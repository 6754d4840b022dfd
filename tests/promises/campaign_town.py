"""The towns that the campaign is played in. They share no code with `gridsum-lab scenario`."""

import random

INTERVAL_S = 12
CUTOFF_S = 8
PEAK_S = 2
CLASSES = {"household": 1 << 15, "industrial": 1 << 31}
# Districts at the edge of the minimum of 50. Their meters all behave, so their lists are exactly this long.
EDGES = {"Forty-nine": 49, "Fifty": 50, "Hamlet": 1}
# Its meters misbehave like any others, so it is published in some intervals and refused in others.
BORDERLINE = 51
# The only small districts of the town `sparse`, with the meters that each has enrolled and those that can be counted.
# Together they enrol more than the minimum, and count one too few.
SPARSE = {"Shuttered": (60, 30), "Eighteen": (18, 18), "Hamlet": (1, 1)}
# In the towns `rush` and `patchy`, everyone who is on time sends between these two moments.
RUSH_MS = (CUTOFF_S * 1000 - 2000, CUTOFF_S * 1000 - 400)

# The lines of the lab's meters.csv and readings.csv.
Meter = tuple[int, str, str]
Reading = tuple[int, int, int, int, str]


def make(meters: int, intervals: int, habit: str, stretch: int, seed: int = 0) -> tuple[list[Meter], list[Reading]]:
    """Every time of sending is multiplied by `stretch`, for a timetable that is so many times as long."""
    rng = random.Random(meters + (seed << 32))
    if habit == "sparse":
        town = enrol(rng, meters, {name: enrolled for name, (enrolled, _) in SPARSE.items()}, others=8)
    else:
        town = enrol(rng, meters, {**EDGES, "Borderline": BORDERLINE}, others=60)
    rows = [row for interval in range(intervals) for meter in town for row in readings(rng, meter, interval)]
    if habit == "sparse":
        rows = thinned(rng, town, rows)
    if habit in ("rush", "patchy"):
        rows = [rushed(rng, row) for row in rows]
    if habit == "patchy":
        exact = {number for number, district, _ in town if district in EDGES}
        rows = [row if row[0] in exact else patchy(rng, row) for row in rows]
    return town, [(number, interval, wh, stretch * ms, behaviour) for number, interval, wh, ms, behaviour in rows]


def enrol(rng, count, sizes, others):
    districts = [name for name, size in sizes.items() for _ in range(size)]
    ranks = range(1, others + 1)
    names = [f"District {rank}" for rank in ranks]
    districts += rng.choices(names, [rank**-1.4 for rank in ranks], k=count - len(districts))
    numbers = [0, (1 << 64) - 1] + [rng.getrandbits(64) for _ in range(count - 2)]
    classes = rng.choices(list(CLASSES), [99, 1], k=count)
    return list(zip(numbers, districts, classes, strict=True))


def readings(rng, meter, interval):
    number, district, kind = meter
    bound = CLASSES[kind]
    wh = rng.choice([-bound, bound - 1]) if rng.random() < 0.01 else rng.randrange(-bound // 16, bound // 8)
    other = wh - 1 if wh > 0 else wh + 1
    cutoff_ms = CUTOFF_S * 1000
    # One burst after the close, and a second that runs up to the cutoff.
    if rng.random() < 0.75:
        send_ms = int(rng.triangular(0, 2000 * PEAK_S))
    else:
        send_ms = rng.randrange(cutoff_ms - 2500, cutoff_ms - 500)

    def row(behaviour, wh=wh, send_ms=send_ms):
        return (number, interval, wh, send_ms, behaviour)

    def some(most):
        return "".join(sorted(rng.sample("1234567", rng.randint(1, most))))

    if district in EDGES or district in SPARSE or rng.random() < 0.95:
        return [row("ok")]
    # Each of these is a quarter of a percent of the town.
    return rng.choice(
        [[row(f"partial:{some(7)}")] for _ in range(5)]
        + [
            # Exactly three nodes that never lie in this campaign, and then only the two that do.
            [row("partial:" + "".join(sorted(rng.sample("12357", 3))))],
            [row("partial:46")],
            [row("ok", send_ms=cutoff_ms + rng.randrange(600))],
            [row("ok", send_ms=cutoff_ms + rng.randrange(600, 7000))],
            [row("repeat:3")],
            [row(f"conflict:{some(6)}:{other}")],
            [row(f"conflict:{some(3)}:{other}")],
            [row(f"amend:{rng.choice([1, 30, 1000, 6000])}:{other}")],
            [row(f"bad-share:{some(5)}")],
            [row("out-of-range", wh=rng.choice([bound, -bound - 1, 1 << 62]))],
            [row("forged", wh=other)],
            [row("forged", wh=other, send_ms=max(0, send_ms - 100)), row("ok")],
            [],
            [],
            [],
        ]
    )


def rushed(rng, row):
    number, interval, wh, send_ms, behaviour = row
    return number, interval, wh, rng.randrange(*RUSH_MS) if send_ms < CUTOFF_S * 1000 else send_ms, behaviour


def patchy(rng, row):
    """Half of the good meters die mid-send, so that peers must fetch their reports and cannot guess their ids."""
    if row[-1] != "ok" or rng.random() < 0.5:
        return row
    reached = rng.choice(["1", "12", "123", "".join(sorted(rng.sample("12357", 3)))])
    return *row[:-1], f"partial:{reached}"


def thinned(rng, town, rows):
    """The spare meters of the small districts send what must not count. Any one of them would fill the pool."""
    spare = set()
    for name, (_, counted) in SPARSE.items():
        spare.update([number for number, district, _ in town if district == name][counted:])

    def spoilt(number, interval, wh, send_ms, _):
        wh, behaviour = rng.choice([(wh, "forged"), (wh, "bad-share:12357"), (1 << 62, "out-of-range")])
        return number, interval, wh, send_ms, behaviour

    return [spoilt(*row) if row[0] in spare else row for row in rows]
