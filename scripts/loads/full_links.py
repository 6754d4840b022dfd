"""Checks the promises about the cutoff on links that are too slow for their burst, on each path. At each rate:

    rushed   50,000 meters send in the last 5 s before the cutoff. The totals must meet the deadline, whatever arrived
             in time must be counted, and every other living meter must hold a signed `late`. At least half of
             what the link can carry in those 5 s must be saved.
    sized    The same burst, with the cutoff that docs/scaling.md gives for the rate. No reading may be lost.

The link is the loopback of a private network namespace, so nothing else on the machine is slowed. It needs Linux, root,
iproute2 and the module sch_tbf. The records are kept if any fails.
"""

import argparse
import math
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarking import add_programs, build_lab, run

METERS, WINDOW_S = 50_000, 5
# Each operator's link is to carry 1,500 bytes for each meter, and here all seven share one.
BITS_A_METER = 7 * 1500 * 8
PATHS = ["batched", "relayed", "direct"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rates", type=int, nargs="+", default=[200, 70, 45], help="in Mbit/s (default: 200 70 45)")
    parser.add_argument("--paths", nargs="+", choices=PATHS, default=PATHS)
    add_programs(parser)
    args = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run(*on_link(200), "true")
    build_lab(args)
    folder, failed = Path(tempfile.mkdtemp(prefix="full-links-", dir=args.dir)), []

    def play(kind: str, rate: int, path: str, timing: str, *judging: str) -> Path:
        town = folder / f"{kind}-{path}-{rate}"
        print(f"\n== {town.name} Mbit/s", flush=True)
        usual = f"--meters {METERS} --interval-s 900 --seed 5 --hostile 0.003"
        run(args.gridsum, "scenario", "--out", town, *usual.split(), *timing.split())
        playing = [args.gridsum, "run", town, "--out", town / "record", "--state", folder / "state", f"--{path}"]
        checking = [args.gridsum, "check", town, town / "record", *judging]
        if subprocess.call([*on_link(rate), *playing]) or subprocess.call(checking):
            failed.append(town.name)
        return town / "record/outcomes.csv"

    for rate in args.rates:
        transfer_s = math.ceil(METERS * BITS_A_METER / (rate * 10**6))
        for path in args.paths:
            # A meter with under 10 s left asks no relay, so that run would be the direct one again.
            if path != "relayed":
                outcomes = play(
                    "rushed", rate, path, f"--cutoff-s 10 --burst last --window-s {WINDOW_S}", "--slow-links"
                )
                # The checker would excuse a committee that called everything late. The link carries twice this.
                least = rate * 10**6 * WINDOW_S // BITS_A_METER
                if (saved := outcomes.read_text().count(",saved,") if outcomes.exists() else 0) < least:
                    failed.append(f"rushed-{path}-{rate} (saved {saved}, under {least})")
            # An upload waits its turn on a full link, but a datagram is dropped. So those meters need the window too.
            window_s = WINDOW_S if path == "batched" else transfer_s
            play("sized", rate, path, f"--cutoff-s {transfer_s + 10} --window-s {window_s}")
    if failed:
        sys.exit(f"FAILED: {', '.join(failed)}. See {folder}.")
    shutil.rmtree(folder)
    print("Every promise held at every rate.")


def on_link(mbit_s: int) -> list[str]:
    """Goes before a command."""
    shape = f"ip link set lo up mtu 9000 && tc qdisc add dev lo root tbf rate {mbit_s}mbit burst 64kb latency 100ms"
    return ["unshare", "-n", "sh", "-c", f'{shape} && exec "$@"', "sh"]
