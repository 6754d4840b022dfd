"""A town whose districts share thin links, which the lab's fleet plays between its meters and the switch."""

import csv
import dataclasses
import random
from typing import Any

from town import ODD, Row, misbehave, some_operators

WINDOW_S = 96
DYING_SHARE, ODD_SHARE, LATE_SHARE = 0.005, 0.001, 0.005
# M3 allows a link three times what it needs to carry this for each of its meters.
RECEIPT_BYTES = 1_300


@dataclasses.dataclass(frozen=True)
class Link:
    district: str
    meters: int
    kbit_s: int
    queue_ms: int

    @property
    def receipts_s(self) -> float:
        return 3 * RECEIPT_BYTES * self.meters / (125 * self.kbit_s)


def uneven(kbit_s: int) -> tuple[Link, ...]:
    """A full mesh at this rate, and a small one with a deep queue that is as full."""
    return Link("Mesh", 2_000, kbit_s, 2_000), Link("Spur", 400, kbit_s // 5, 30_000)


class Town:
    def __str__(self) -> str:
        return "meshes"

    def __call__(self, case: Any, seed: int) -> tuple[dict[int, tuple[str, str]], list[Row]]:
        chance, rows = random.Random(f"meshes {seed}"), []
        districts = [link.district for link in case.links for _ in range(link.meters)] + ["Wide"] * 300
        meters = {chance.getrandbits(63): (name, "household") for name in districts}
        for interval, meter in ((interval, meter) for interval in case.played for meter in meters):
            row = Row(meter, interval, chance.randint(-4_000, 32_767), chance.randrange(1000 * WINDOW_S), "ok")
            if (odd := int(chance.random() / ODD_SHARE)) < len(ODD):
                rows += misbehave(row, ODD[odd], chance)
                continue
            if chance.random() < DYING_SHARE:
                row.behaviour = f"partial:{some_operators(chance, chance.randint(1, 4))}"
            elif chance.random() < LATE_SHARE:
                row.send_ms = 1000 * case.cutoff_s + chance.randrange(50, 12_000)
            rows.append(row)
        return meters, rows


def expect_busy_links(stage: Any) -> None:
    """Spoils a run whose links were idle for most of it."""
    with (stage.folder / "fleet/links.csv").open() as file:
        stage.errors += [f"{it} was hardly used" for it in csv.DictReader(file) if float(it["busy_s"]) < WINDOW_S / 2]
