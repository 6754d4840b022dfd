#!/usr/bin/env python3
"""Times the close on real nodes: the seconds from each cutoff until the last honest node serves its totals.

Each interval has another first leader, so seven of them meet every order. Every run's record is checked.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

LAB = Path(os.environ.get("BIN", Path(__file__).resolve().parent.parent / "target" / "release")) / "gridsum-lab"
# A third of an interval limits the wait before a seal, so a shorter one would flatter it.
INTERVAL_S, CUTOFF_S = 27, 20
FAULTY = [2, 5]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases",
        nargs="*",
        default=["none", "kill", "hacked", "all", "stall"],
        help="none; kill or pause, for two nodes just before the last cutoff; hacked, for a tenth of the meters; "
        "or a strategy for two liars, beside hostile meters",
    )
    parser.add_argument("--meters", type=int, default=20_000)
    parser.add_argument("--intervals", type=int, default=7)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    failures = 0
    with tempfile.TemporaryDirectory() as folder:
        for index, case in enumerate(args.cases):
            town, record = Path(folder, f"town-{index}"), Path(folder, f"record-{index}")
            size = ["--meters", args.meters, "--intervals", args.intervals, "--seed", args.seed]
            times = ["--interval-s", INTERVAL_S, "--cutoff-s", CUTOFF_S]
            lab("scenario", "--out", town, *size, *times, *options(case, args.intervals))
            hacked = ["--hacked"] if case == "hacked" else []
            lab("run", town, "--out", record, "--state", Path(folder, "state"), "--seed", args.seed, *hacked)
            check = subprocess.run([LAB, "check", town, record], capture_output=True, text=True)
            failures += check.returncode != 0
            verdict = f"FAILED\n{check.stdout}{check.stderr}" if check.returncode else "checked"
            print(f"{case:12}", *(f"{seconds:6.2f}" for seconds in closes(record, case)), verdict, flush=True)
    return 1 if failures else 0


def options(case: str, intervals: int) -> list[str]:
    if case == "none":
        return []
    if case == "hacked":
        return ["--hacked", "0.1"]
    if case in ("kill", "pause"):
        at_s = (intervals - 1) * INTERVAL_S + CUTOFF_S - 0.1
        return ["--fault", f'kind="{case}", nodes={FAULTY}, at_s={at_s}']
    return ["--hostile", "0.05", "--fault", f'kind="lie", nodes={FAULTY}, strategy="{case}", at_s=0']


def lab(*arguments: object) -> None:
    result = subprocess.run([LAB, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        sys.exit(result.stderr)


def closes(record: Path, case: str) -> list[float]:
    last_ms: dict[int, float] = {}
    for total in map(json.loads, (record / "totals.jsonl").read_text().splitlines()):
        if case in ("none", "hacked") or total["from"] not in FAULTY:
            last_ms[total["interval"]] = max(last_ms.get(total["interval"], 0), total["seen_ms"])
    return [last_ms[interval] / 1000 - CUTOFF_S for interval in sorted(last_ms)]


if __name__ == "__main__":
    sys.exit(main())
