"""What a run of the rig lost, and what its links carried."""

import collections
import csv
import struct
from pathlib import Path

# A reading that is sent this long before the cutoff must count.
MARGIN_MS = 3_000


def rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def losses(
    town: Path, out: Path, interval: int, cutoff_ms: int, honest: list[int], entries: bytes
) -> dict[str, object]:
    """Holds the interval's list against the readings that living meters were to send in time."""
    readings = [it for it in rows(town / "readings.csv") if int(it["interval"]) == interval]
    due = [it for it in readings if int(it["send_ms"]) <= cutoff_ms - MARGIN_MS]
    living = {int(it["meter"]) for it in due if it["behaviour"] == "ok"}
    listed = {meter for meter, _ in struct.iter_unpack("<Q32s", entries)}
    holders = collections.defaultdict(set)
    for line in (out / "copies.csv").read_text().splitlines():
        ms, meter, operator = map(int, line.split(","))
        if ms <= cutoff_ms and operator in honest:
            holders[meter].add(operator)
    lost = living - listed
    dying = [it for it in readings if it["behaviour"] != "ok" and int(it["meter"]) not in listed]
    return {
        "living": len(living),
        "lost": len(lost),
        "lost_percent": round(100 * len(lost) / len(living), 3),
        # Those that died mid-send and had reached an honest operator. Beside a liar they are owed nothing.
        "dying_held_and_lost": sum(bool(holders[int(it["meter"])]) for it in dying),
        # Of the lost, how many came from their meters to 0, 1, 2, and 3 or more honest operators on time.
        "lost_by_holders": [sum(min(len(holders[it]), 3) == count for it in lost) for count in range(4)],
    }


def traffic(out: Path, meters: int, cutoff_ms: int, honest: list[int]) -> dict[str, object]:
    """Up to the cutoff, at the mean honest operator, and for one meter of the fleet."""
    offered, dropped, carried = (collections.defaultdict[str, float](float) for _ in range(3))
    for row in rows(out / "switch.out"):
        if int(row["operator"]) in honest and 1000 * int(row["second"]) < cutoff_ms:
            for total, column in [(offered, "offered"), (dropped, "dropped"), (carried, "bytes")]:
                total[f"{row['way']} {row['kind']}"] += int(row[column]) / len(honest) / meters
    requests = [it for it in offered if it.startswith("in ") and "stream" not in it]
    all_in = sum(offered[it] for it in requests)
    return {
        "datagrams_in": round(all_in, 3),
        "dropped_percent": round(100 * sum(dropped[it] for it in requests) / all_in, 1),
        # Offered, dropped, and bytes carried.
        "kinds": {it: [round(offered[it], 3), round(dropped[it], 3), round(carried[it])] for it in sorted(offered)},
        # If this is over 100 or so, the machine was too busy for the run to say much about links.
        "switch_lag_ms": int((out / "switch.log").read_text()),
    }
