"""Measures how well a total hides a home from an attacker that controls delivery, and holds the threat model to it.

The attacker lets its victim be listed in one interval only, and compares that total with the two beside it. So its
error is the sum of the other listed homes' jumps. Run this with `pytest -s` to see the figures.
"""

from pathlib import Path

import numpy as np
import pytest
from samples import HOMES, needs_samples

ROOT = Path(__file__).resolve().parent.parent
SIZES = (50, 100, 200, 500)
DISTRICTS_OF_EACH_SIZE = 300


def everyone(others, bills):
    return others


def lowest_bills(others, bills):
    """The fewest others that give the total its cover."""
    needed = max(50, -(-(len(others) + 1) // 4)) - 1
    return others[np.argsort(bills[others], kind="stable")[:needed]]


def mean_errors_wh(readings, choose):
    """The attacker has bills, in whole kWh, for the first half of the week, and is scored on the second."""
    rng, half = np.random.default_rng(0), len(readings) // 2
    bills = np.round(readings[:half].sum(axis=0) / 1000)
    jumps = (readings[1:-1] - (readings[:-2] + readings[2:]) / 2)[half:]
    for size in SIZES:
        districts = [rng.choice(len(bills), size - 1, replace=False) for _ in range(DISTRICTS_OF_EACH_SIZE)]
        yield round(np.mean([abs(jumps[:, choose(others, bills)].sum(axis=1)) for others in districts]))


@needs_samples
@pytest.mark.parametrize(
    ("row", "choose"), [("Every other home is listed", everyone), ("Only the homes with the lowest", lowest_bills)]
)
def test_the_threat_model_gives_the_errors_that_real_homes_do(row, choose):
    readings = np.genfromtxt(HOMES, delimiter=",", skip_header=1)[:, 1:]
    measured = list(mean_errors_wh(readings, choose))
    print(f"\n{row}: {dict(zip(SIZES, measured, strict=True))}")
    (line,) = (it for it in (ROOT / "docs/threat-model.md").read_text().splitlines() if it.startswith(f"| {row}"))
    stated = [int(cell.replace(",", "")) for cell in line.split("|")[2:-1]]
    # Another version of NumPy may draw other districts.
    assert stated == pytest.approx(measured, rel=0.05)
