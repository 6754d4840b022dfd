"""Plays one scenario twice on this machine, the second time while strangers flood every mirror and every port for
uploads with requests whose responses they do not take, and prints what that cost.

The siege lasts from the first interval's close to the end. The figures are for the last interval, when there are
lists and reports to ask for. Linux only; see docs/scaling.md.
"""

import argparse
import contextlib
import json
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.parse
import urllib.request
from pathlib import Path

from benchmarking import add_programs, build_lab, last_total_ms, peak_bytes, run


def main():
    args = parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    build_lab(args)
    folder = Path(tempfile.mkdtemp(prefix="siege-", dir=args.dir))
    options = ["--meters", args.meters, "--intervals", args.intervals, "--dying", 0]
    options += ["--interval-s", 2 * args.cutoff_s, "--cutoff-s", args.cutoff_s, "--window-s", min(10, args.cutoff_s / 2)]
    run(args.gridsum, "scenario", "--out", folder / "scenario", *options)
    calm, besieged = play(args, folder, "calm"), play(args, folder, "besieged")

    print(f"\n{args.meters:,} meters, and {args.addresses:,} addresses at each port of seven operators\n")
    print(f"{'':44}{'calm':>10}{'besieged':>10}{'more':>10}")
    for name in calm:
        print(f"{name:44}{calm[name]:>10,}{besieged[name]:>10,}{besieged[name] - calm[name]:>+10,}")
    shutil.rmtree(folder)


def parse_args():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--meters", type=int, default=100_000)
    add("--addresses", type=int, default=1000, help="how many besiege each port (default: 1000)")
    add("--intervals", type=int, default=2)
    add("--cutoff-s", type=float, default=60, help="an interval lasts twice as long (default: 60)")
    add_programs(parser)
    add("run_options", nargs="*", help="for `gridsum-lab run`, after --")
    return parser.parse_args()


def play(args, folder, name):
    """The folder is kept if the run, or its check, fails."""
    scenario, record = folder / "scenario", folder / name
    print(f"playing {record}", file=sys.stderr)
    command = [args.gridsum, "run", scenario, "--out", record, "--state", folder / "state", *args.run_options]
    playing, siege, waits_ms, peaks_mb = subprocess.Popen(command, stdout=subprocess.DEVNULL), None, [], {}
    try:
        committee = wait_for_committee(playing, record / "committee.toml")
        if name == "besieged":
            options = ["--committee", record / "committee.toml", "--addresses", args.addresses]
            options += ["--seconds", round(2 * args.cutoff_s * args.intervals + 120)]
            siege = subprocess.Popen([str(word) for word in (args.gridsum, "lab", "siege", scenario, *options)])
        threading.Thread(target=read_honestly, args=(playing, committee, waits_ms), daemon=True).start()
        while playing.poll() is None:
            note_peaks(folder, peaks_mb)
            time.sleep(1)
        if playing.wait() != 0:
            sys.exit("the run failed")
        if siege and siege.poll() is not None:
            sys.exit("the siege ended before the run")
    finally:
        for process in filter(None, (playing, siege)):
            process.terminate()
            process.wait()
    run(args.gridsum, "check", scenario, record)
    return figures(args, record, sorted(waits_ms), peaks_mb)


def note_peaks(folder, peaks_mb):
    """The record adds up each node and its mirror, so their processes are looked at here."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError, IndexError):
            _, command, _, config, _ = (process / "cmdline").read_text().split("\0")
            if Path(config).is_relative_to(folder):
                peaks_mb[command] = max(peaks_mb.get(command, 0), peak_bytes(process.name) >> 20)


def wait_for_committee(playing, path):
    while not (path.exists() and path.stat().st_size):
        if playing.poll() is not None:
            sys.exit("the run failed")
        time.sleep(0.1)
    return tomllib.loads(path.read_text())


def read_honestly(playing, committee, waits_ms):
    """Asks one mirror for the latest totals twice a second, from an address without a token."""
    url = committee["terms"]["members"][0]["workers"][0]["url"] + "/v1/totals"
    while playing.poll() is None:
        began = time.monotonic()
        try:
            urllib.request.urlopen(url, timeout=60).read()
        except OSError as error:
            # The mirrors stop before the run does.
            time.sleep(1)
            if not is_listening(url):
                return
            print(f"an honest read failed: {error}", file=sys.stderr)
        waits_ms.append(round((time.monotonic() - began) * 1000))
        time.sleep(0.5)


def is_listening(url):
    parts = urllib.parse.urlsplit(url)
    with socket.socket() as probe:
        return probe.connect_ex((parts.hostname, parts.port)) == 0


def figures(args, record, waits_ms, peaks_mb):
    summary = json.loads((record / "summary.json").read_text())
    return {
        "readings not saved": summary["readings"] - summary["saved"],
        "peak memory of the largest node, MB": peaks_mb.get("node", 0),
        "and of the largest mirror": peaks_mb.get("mirror", 0),
        "cutoff to last total, ms": last_total_ms(record, args.intervals - 1) - round(args.cutoff_s * 1000),
        "slowest 1% of acks, ms": summary["ack_ms"]["p99"],
        "an honest reader's median wait, ms": waits_ms[len(waits_ms) // 2],
        "and its longest, ms": waits_ms[-1],
    }
