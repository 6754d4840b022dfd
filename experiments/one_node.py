#!/usr/bin/env python3
"""Times the way into one node, on loopback: how fast it admits new reports, and what a forged datagram costs it.

The node is pinned to some of the cores, and the senders to the rest. It starts with four peers, without which it
would not leave recovery, and is alone from time zero. It verifies and writes as usual. Linux only.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent.parent / "scripts"))
from benchmarking import add_programs, build, build_lab, processor, run, table

ADMITTED = 'gridsum_round_events_total{event="admitted"}'
FLOOD_S = 5
NODES = 5
COLUMNS = [
    ("rate", "offered", "a second"),
    ("admitted_rate", "admitted", "a second"),
    ("missing", "not", "admitted"),
    ("dropped", "dropped by", "the kernel"),
    ("send_lag_ms", "send lag", "ms"),
]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--meters", type=int, default=1_000_000, help="a socket's buffer hides a slow node from a short burst")
    add("--rates", type=int, nargs="*", default=[100_000, 200_000, 300_000, 400_000, 600_000, 800_000])
    add("--forged-rate", type=int, default=500_000, help="forged datagrams a second")
    add("--cores", type=int, default=8, help="for the node (default: 8)")
    add("--port", type=int, default=7400, help="the first of 15 that the nodes take")
    add("--state", type=Path, metavar="DIR", help="keep keys and proofs here, for later runs")
    add_programs(parser)
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= args.cores:
        parser.error(f"this machine has {len(cores)} cores, and the senders need some; give fewer --cores")
    build_lab(args)
    args.unit = build("unit", "-p", "gridsum-crypto", "--example", "unit")
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=args.dir) as folder:
        bench = Bench(args, Path(folder), cores[: args.cores])
        unit_us = float(run(args.unit))
        os.sched_setaffinity(0, cores[args.cores :])
        rows = [bench.admit(rate) for rate in args.rates]
        own_us, kernel_us, drawn = bench.forge()

    print(f"\n{processor()}. One node on {args.cores} cores, and {args.meters:,} new reports at each rate.\n")
    print(table(COLUMNS, rows))
    best = max((row["admitted_rate"] for row in rows if not row["missing"] and not row["dropped"]), default=0)
    print(f"\nThe most admitted a second, with none dropped: {best:,}")
    total_us = own_us + kernel_us
    print(f"A forged datagram: {total_us:.2f} µs, {total_us / unit_us:.3f} units of {unit_us:.1f} µs.")
    print(f"Of those, {kernel_us:.2f} µs are the machine's soft interrupts. A byte sent drew {drawn:.5f}.")


class Bench:
    def __init__(self, args, folder, cores):
        self.args, self.folder, self.cores, self.scenario = args, folder, cores, folder / "scenario"
        self.state = ["--state", args.state or folder / "state"]
        self.committee = ["--committee", folder / "node-0/committee.toml"]
        self.admin_port = args.port + 14
        hosts = ",".join(f"127.0.0.1:{args.port + 2 * index}" for index in range(7))
        self.prepare = [args.gridsum, "lab", "prepare", self.scenario, "--hosts", hosts, *self.state]
        timetable = ["--interval-s", 900, "--cutoff-s", 300]
        run(args.gridsum, "scenario", "--out", self.scenario, "--meters", args.meters, "--dying", 0, *timetable)
        for index in range(NODES):
            run(*self.prepare, "--index", index)
        run(args.gridsum, "fleet", self.scenario, *self.state, "--prepare-only")

    def admit(self, rate):
        """Every meter sends its report once, to this node alone."""
        readings = self.scenario / "readings.csv"
        header, *rows = readings.read_text().splitlines()
        rows = [f"{row.rsplit(',', 2)[0]},{index * 1000 // rate},partial:1" for index, row in enumerate(rows)]
        readings.write_text("\n".join([header, *rows, ""]))
        with self.node() as (_, zero, isolate):
            options = [*self.committee, *self.state, "--out", self.folder / "record", "--direct", "--json"]
            command = [self.args.gridsum, "fleet", self.scenario, *options]
            fleet = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE)
            isolate()
            admitted, done = 0, time.time()
            while admitted < len(rows) and (fleet.poll() is None or time.time() < done + 3):
                time.sleep(0.01)
                if (count := self.admitted()) > admitted:
                    admitted, done = count, time.time()
            figures = json.loads(fleet.communicate()[0])
            return {
                "rate": rate,
                "admitted_rate": round(admitted / (done - zero)),
                "missing": len(rows) - admitted,
                "dropped": self.dropped(),
                "send_lag_ms": figures["send_lag_ms_max"],
            }

    def forge(self):
        """On loopback the kernel receives a datagram on its sender's time, in a soft interrupt. So those are added."""
        with self.node() as (node, zero, isolate):
            isolate()
            options = ["--datagrams=forged", "--nodes=1", "--rate", self.args.forged_rate, "--seconds", FLOOD_S]
            time.sleep(max(0, zero + 1 - time.time()))
            before = cpu_s(node.pid), soft_interrupts_s()
            flood = json.loads(
                run(self.args.gridsum, "lab", "flood", self.scenario, *self.committee, *options, "--json")
            )
            own_s, kernel_s = cpu_s(node.pid) - before[0], soft_interrupts_s() - before[1]
            read = flood["sent"] - self.dropped()
            return own_s * 1e6 / read, kernel_s * 1e6 / flood["sent"], flood["bytes_drawn"] / flood["bytes_sent"]

    @contextlib.contextmanager
    def node(self):
        """A fresh node, its time zero in seconds, and a function that kills its peers just before then."""
        zero_ms = round(1000 * (time.time() + 6 + self.args.meters / 50_000))

        def install(index):
            run(*self.prepare, "--index", index, "--zero-at", zero_ms, "--dir", self.folder / f"node-{index}")

        def start(index):
            command = [self.args.gridsum, "node", "--config", self.folder / f"node-{index}/node.toml"]
            pinned = ["taskset", "-c", ",".join(map(str, self.cores))] * (index == 0)
            admin = {"GRIDSUM_NODE_ADMIN_LISTEN": f"127.0.0.1:{0 if index else self.admin_port}"}
            memory = {"RUNTIME_DIRECTORY": str(self.folder / f"node-{index}/run")}
            with (self.folder / f"node-{index}.log").open("w") as log:
                return subprocess.Popen(pinned + command, stdout=log, stderr=log, env=os.environ | admin | memory)

        def isolate():
            time.sleep(max(0, zero_ms / 1000 - 0.5 - time.time()))
            if "Collecting" not in (log := (self.folder / "node-0.log").read_text()):
                sys.exit(f"the node was not ready in time:\n{log}")
            for peer in nodes[1:]:
                peer.kill()

        with ThreadPoolExecutor() as pool:
            list(pool.map(install, range(NODES)))
        nodes = [start(index) for index in range(NODES)]
        try:
            yield nodes[0], zero_ms / 1000, isolate
        finally:
            for node in nodes:
                node.kill()
                node.wait()

    def admitted(self):
        try:
            metrics = urllib.request.urlopen(f"http://127.0.0.1:{self.admin_port}/metrics").read().decode()
        except OSError:
            return 0
        return sum(int(count) for count in re.findall(rf"^{re.escape(ADMITTED)} (\d+)", metrics, re.MULTILINE))

    def dropped(self):
        sockets = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
        return sum(int(socket[-1]) for socket in sockets if socket[1].endswith(f":{self.args.port:04X}"))


def cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def soft_interrupts_s():
    return int(Path("/proc/stat").read_text().split()[7]) / os.sysconf("SC_CLK_TCK")


if __name__ == "__main__":
    main()
