"""A town whose districts share thin links, which the lab's fleet plays between its meters and the switch."""

import csv
import dataclasses
import random
from typing import Any

from network import run
from town import ODD, Row, misbehave, some_operators

WINDOW_S = 96
DYING_SHARE, ODD_SHARE, LATE_SHARE = 0.005, 0.001, 0.005
# M3 allows a link three times what it needs to carry this for each of its meters.
RECEIPT_BYTES = 1_300


@dataclasses.dataclass(frozen=True)
class Link:
    district: str
    meters: int
    kbit_s: float
    queue_ms: int

    @property
    def receipts_s(self) -> float:
        return 3 * RECEIPT_BYTES * self.meters / (125 * self.kbit_s)


def uneven(kbit_s: int) -> tuple[Link, ...]:
    """A full mesh at this rate, and a small one with a deep queue that is as full."""
    return Link("Mesh", 2_000, kbit_s, 2_000), Link("Spur", 400, kbit_s // 5, 30_000)


def backhauls(*sizes: int) -> tuple[Link, ...]:
    """Each carries 5,000 bytes for each of its meters in 60 s."""
    return tuple(Link(f"Backhaul {size}", size, size * 2 // 3, 2_000) for size in sizes)


@dataclasses.dataclass(frozen=True)
class Town:
    window_s: int = WINDOW_S
    # This share of the meters on links is cut off until this time. A share of those loses power at the first close.
    cut_off: float = 0
    back_s: int = 0
    powerless: float = 0

    def __str__(self) -> str:
        return f"meshes-{self.window_s}-{self.cut_off}"

    def __call__(self, case: Any, seed: int) -> tuple[dict[int, tuple[str, str]], list[Row]]:
        chance, rows = random.Random(f"meshes {seed}"), []
        districts = [link.district for link in case.links for _ in range(link.meters)] + ["Wide"] * 300
        meters = {chance.getrandbits(63): (name, "household") for name in districts}
        cut = [it for it in meters if meters[it][0] != "Wide" and self.cut_off and chance.random() < self.cut_off]
        back_s = {meter: self.back_s + chance.uniform(0, 10) for meter in cut}
        powerless = set(cut[: round(self.powerless * len(cut))])
        for interval, meter in ((interval, meter) for interval in case.played for meter in meters):
            row = Row(meter, interval, chance.randint(-4_000, 32_767), chance.randrange(1000 * self.window_s), "ok")
            held_s = back_s.get(meter, 0) - case.close_of(interval)
            if meter in powerless and interval > 0 and held_s + case.interval_s > 0:
                continue
            if 1000 * held_s > row.send_ms:
                rows.append(dataclasses.replace(row, send_ms=round(1000 * held_s)))
                continue
            if (odd := int(chance.random() / ODD_SHARE)) < len(ODD):
                rows += misbehave(row, ODD[odd], chance)
                continue
            if chance.random() < DYING_SHARE:
                row.behaviour = f"partial:{some_operators(chance, chance.randint(1, 4))}"
            elif chance.random() < LATE_SHARE:
                row.send_ms = 1000 * case.cutoff_s + chance.randrange(50, 12_000)
            rows.append(row)
        return meters, rows


def hand_over(stage: Any, _case: Any) -> None:
    """The operators rotate their keys as the first interval closes."""

    def rotate(home: Any) -> None:
        stage.sleep_until(0)
        run(stage.gridsum, "ceremony", "rotate", "--wait", "80s", "--dir", home)

    for home in stage.folder.glob("machines/[1-7]"):
        (home / "keys").mkdir(mode=0o700)
        (home / "keys/operator.key").write_bytes((home / "operator.key").read_bytes())
        (home / "keys/operator.key").chmod(0o600)
        settings = home / "node.toml"
        settings.write_text(settings.read_text().replace('"operator.key"', '"keys/operator.key"'))
        stage.spawn(rotate, home)


def expect_busy_links(stage: Any) -> None:
    """Spoils a run whose links were idle for most of it."""
    with (stage.folder / "fleet/links.csv").open() as file:
        stage.errors += [f"{it} was hardly used" for it in csv.DictReader(file) if float(it["busy_s"]) < WINDOW_S / 2]
