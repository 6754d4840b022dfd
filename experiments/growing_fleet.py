#!/usr/bin/env python3
"""Plays a fleet that grows by a tenth an interval, until a total is late. Exits with 1 unless the alert came first.

    taskset -c 0 experiments/growing_fleet.py [MOST_METERS]

The default suits seven nodes and their meters on one core. `BIN` names the folder of the release programs.
"""

import csv
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

INTERVALS, INTERVAL_S, CUTOFF_S, GROWTH = 24, 12, 10, 1.1
DEADLINE_S, ALERT_RATIO = 60, 0.7
LAB = Path(os.environ.get("BIN", "target/release"), "gridsum-lab")


def write_scenario(folder: Path, sizes: list[int]) -> None:
    terms = f"--intervals {INTERVALS} --interval-s {INTERVAL_S} --cutoff-s {CUTOFF_S} --window-s 6 --meters {sizes[-1]}"
    subprocess.run([LAB, "scenario", "--out", folder, *terms.split()], check=True, stdout=subprocess.DEVNULL)
    with (folder / "meters.csv").open() as file:
        place = {row["meter"]: index for index, row in enumerate(csv.DictReader(file))}
    header, *rows = (folder / "readings.csv").read_text().splitlines()
    kept = (row for row in rows if place[row.split(",")[0]] < sizes[int(row.split(",")[1])])
    (folder / "readings.csv").write_text("\n".join([header, *kept, ""]))


def metrics(log: Path) -> dict[str, float]:
    """The first node's, or none while it does not answer."""
    try:
        admin = re.findall(r'admin="(.*?)"', log.read_text())[-1]
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{admin}/metrics", timeout=5) as reply:
            text = reply.read().decode()
    except (OSError, IndexError):
        return {}
    return {name: float(value) for name, value in re.findall(r"^gridsum_(\w+) (\S+)$", text, re.MULTILINE)}


def watch(lab: subprocess.Popen[bytes], log: Path, sizes: list[int]) -> int:
    shown, has_warned = -1, False
    print("interval  meters  load  could_carry  overdue_s")
    while lab.poll() is None:
        time.sleep(2)
        if not (now := metrics(log)):
            continue
        oldest, overdue_s, load = int(now["next_interval"]), now["overdue_seconds"], now.get("load_ratio", 0)
        if overdue_s > DEADLINE_S:
            print(f"Interval {oldest} is late, and the alert {'came first' if has_warned else 'DID NOT come first'}.")
            return int(not has_warned)
        has_warned |= load >= ALERT_RATIO
        if shown < oldest < INTERVALS:
            shown, carried = oldest, now.get("capacity_meters", 0)
            print(f"{oldest:8}  {sizes[oldest]:6}  {load:4.0%}  {carried:11.0f}  {overdue_s:9.0f}", flush=True)
    print("No total was late. Give more meters, or fewer cores.")
    return 2


def main() -> int:
    most = int(sys.argv[1]) if sys.argv[1:] else 50_000
    sizes = [round(most / GROWTH**left) for left in reversed(range(INTERVALS))]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_scenario(folder / "scenario", sizes)
        options = [f"--out={folder}/record", f"--state={folder}/state", "--threads=1"]
        with subprocess.Popen([LAB, "run", folder / "scenario", *options], stdout=subprocess.DEVNULL) as lab:
            try:
                return watch(lab, folder / "record/logs/node-1-0.log", sizes)
            finally:
                lab.send_signal(signal.SIGINT)


if __name__ == "__main__":
    sys.exit(main())
