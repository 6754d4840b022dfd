"""Plays many short intervals on seven real nodes, and checks that memory, disk and open files level off.

It compares the second quarter of the run, when the nodes are warm and pruning, with the last. Linux only.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarking import add_programs, build_lab

# What each figure may grow by between the two quarters.
GROWTH_MAX = 0.10
# The default keeps 192 intervals' lists, which would level off only as this run ends.
LISTS_KEPT = 24
# So that the nodes are pruning by the second quarter.
INTERVALS_MIN = 4 * LISTS_KEPT


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_programs(parser)
    parser.add_argument("--intervals", type=int, default=200)
    parser.add_argument("--interval-s", type=float, default=2)
    parser.add_argument("--meters", type=int, default=500)
    args = parser.parse_args()
    if args.intervals < INTERVALS_MIN:
        parser.error(f"nothing levels off in so short a run; give --intervals {INTERVALS_MIN} or more")
    build_lab(args)
    with tempfile.TemporaryDirectory(prefix="soak-", dir=args.dir) as folder:
        samples = play(args, Path(folder))
        passed = subprocess.run([args.gridsum, "check", "scenario", "record"], cwd=folder, capture_output=True)
    level = report(samples, args.intervals)
    print("every promise held" if passed.returncode == 0 else passed.stdout.decode())
    return 0 if level and passed.returncode == 0 else 1


def play(args, folder):
    """Returns one sample for each node and half second."""
    scenario = f"scenario --out scenario --all-behaviours --meters {args.meters} --intervals {args.intervals}"
    timing = f" --interval-s {args.interval_s} --cutoff-s {args.interval_s * 0.75}"
    subprocess.run([args.gridsum, *(scenario + timing).split()], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    environment = {**os.environ, "GRIDSUM_NODE_RETENTION__LISTS": str(LISTS_KEPT)}
    command = [args.gridsum, *"run scenario --out record --state state --threads 1 --batched".split()]
    log = folder / "run.log"
    samples = []
    with log.open("w") as output:
        with subprocess.Popen(command, cwd=folder, env=environment, stdout=output, stderr=output) as run:
            while run.poll() is None:
                samples.extend(filter(None, map(sample, children(run.pid))))
                time.sleep(0.5)
    if run.returncode != 0:
        sys.exit(log.read_text())
    return samples


def children(pid):
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            if stat.read_text().rsplit(")", 1)[1].split()[1] == str(pid):
                yield stat.parent
        except OSError:
            pass


def sample(process):
    try:
        arguments = (process / "cmdline").read_text().split("\0")
        data = Path(arguments[arguments.index("--config") + 1]).parent / "data"
        status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        sizes = {file: file.stat().st_size for file in data.rglob("*") if file.is_file()}
        totals = [size for file, size in sizes.items() if file.parent.match("store/totals")]
        for_good = sum(size for file, size in sizes.items() if file.parent.name in ("totals", "evidence"))
        return {
            "published": len(totals),
            "memory, MB": int(status["VmRSS"].split()[0]) / 1024,
            "open files": len(os.listdir(process / "fd")),
            "threads": int(status["Threads"]),
            "pruned data, kB": (sum(sizes.values()) - for_good) / 1000,
            "kept for good, kB": for_good / 1000,
        }
    except (OSError, ValueError, KeyError):
        # A file was pruned, or the process ended, as it was being looked at.
        return None


def report(samples, intervals):
    """Prints the median over nodes and time for each eighth of the run. Returns whether all is level."""

    def median(figure, start, end):
        return statistics.median(s[figure] for s in samples if start * intervals < s["published"] <= end * intervals)

    print(f"{'up to interval':18}" + "".join(f"{intervals * (eighth + 1) // 8:8}" for eighth in range(8)))
    level = True
    for figure in list(samples[0])[1:]:
        growth = median(figure, 0.75, 1) / median(figure, 0.25, 0.5) - 1
        grows = growth > GROWTH_MAX and figure != "kept for good, kB"
        level &= not grows
        cells = "".join(f"{median(figure, eighth / 8, (eighth + 1) / 8):8.0f}" for eighth in range(8))
        print(f"{figure:18}{cells}  {growth:+.0%}{'  GROWS' if grows else ''}")
    return level
