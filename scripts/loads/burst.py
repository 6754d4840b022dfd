"""Plays a scenario on this machine, with a separate limited link for each aggregator, and checks its record.

Each node gets a network namespace, joined to a bridge by a link that carries packets of 1,500 bytes at a fixed rate
and drops what overflows its queue. Meters' datagrams and peers' streams share that queue, as they do on a real link.
The rate is the one that docs/scaling.md asks for, in proportion to the number of meters, so a tenth of the meters
congest a tenth of the link just as two million do the whole.

    gridsum-lab scenario --out town --meters 200000 --interval-s 900 --cutoff-s 60 --burst sharp
    scripts/load burst town --out record --relayed

It strikes the scenario's `kill` and `partition` faults, and nodes act out `lie` and `skew`. Besides the record it
writes node-links.csv, which says for each second what each link carried and dropped. It needs Linux, root and iproute2.
"""

import argparse
import csv
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from benchmarking import Processes, add_programs, build_lab, run

NODES = range(1, 8)
# The sizing table gives 800 Mbit/s to two million meters.
BITS_PER_METER_S = 400
# With this much charged for the smallest packet, that link carries the table's 100,000 datagrams a second.
PACKET_BYTES_MIN = 1000
QUEUE_MS = 50
START_UP_S = 10


def main():
    args = parse_arguments()
    if not args.inside:
        build_lab(args)
        apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*apart, *sys.orig_argv, "--inside", "--gridsum", args.gridsum])
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    args.out.mkdir()
    (args.out / "logs").mkdir()
    state = args.state or args.out / "state"
    meters = sum(1 for _ in (args.scenario / "meters.csv").open()) - 1
    bits_per_s = round(meters * BITS_PER_METER_S * args.share)
    faults = tomllib.loads((args.scenario / "scenario.toml").read_text()).get("fault", [])

    make_bridge()
    # All of them end with this process, which is the first of its namespace.
    processes = Processes(args.out / "logs")
    nodes = [Node(number, args, processes, state, bits_per_s) for number in NODES]
    fleet = [args.gridsum, "fleet", args.scenario, "--state", state, *(["--hacked"] * args.hacked)]
    run(*fleet, "--prepare-only")
    zero = time.time() + START_UP_S
    for node in nodes:
        node.install(zero)
        node.start()
    common = ["--committee", nodes[0].folder / "committee.toml", "--out", args.out]
    observe = [args.gridsum, "lab", "observe", args.scenario, *common, "--gather", "127.0.0.1:7500", "--parts", 1]
    observer = processes.start("observer", *observe)
    processes.start("fleet", *fleet, *common, "--part", "0/1", "--upload", "http://127.0.0.1:7500", args.route)
    with (args.out / "node-links.csv").open("w") as file:
        watch(observer, nodes, faults, zero, csv.DictWriter(file, ["time_s", "node", *Node.COUNTERS]))
    for node in nodes:
        node.kill()
        shutil.rmtree(node.folder)

    print_figures(json.loads((args.out / "summary.json").read_text()), bits_per_s)
    slow = ["--slow-links"] * (args.share < 1)
    sys.exit(subprocess.call([args.gridsum, "check", args.scenario, args.out, "--external-faults", *slow]))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("scenario", type=Path)
    add("--out", type=Path, required=True, help="a new folder for the record")
    add("--state", type=Path, help="keep keys and reports here, so that later runs start sooner")
    add_programs(parser)
    add("--share", type=float, default=1, help="the part of the sizing table's rate that each link has (default: 1)")
    add("--packets", action="store_true", help="limit packets too: a small one costs as much as 1,000 bytes")
    add("--threads", type=int, default=2, help="for each node (default: 2)")
    add("--hacked", action="store_true", help="play the meters that have no row as hacked")
    route = parser.add_mutually_exclusive_group(required=True)
    for name in ["--direct", "--relayed"]:
        route.add_argument(name, dest="route", action="store_const", const=name, help="the meters' route")
    add("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


class Node:
    """One aggregator, in a network namespace of its own."""

    COUNTERS = ("bytes_in", "dropped_in", "bytes_out", "dropped_out", "datagrams_in", "segments_in", "segments_resent")

    def __init__(self, number, args, processes, state, bits_per_s):
        self.number, self.args, self.process, self.unreachable = number, args, None, set()
        self.folder, self.processes = args.out / f"node-{number}", processes
        hosts = ",".join(map(address, NODES))
        self.prepare = [args.gridsum, "lab", "prepare", args.scenario, "--hosts", hosts, "--index", number - 1]
        self.prepare += ["--state", state, "--threads", args.threads]
        run(*self.prepare)

        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.namespace, self.inside, self.port = (
            holder.pid,
            ["nsenter", "--net", "--target", holder.pid],
            f"port{number}",
        )
        run("ip", "link", "add", "name", self.port, "type", "veth", "peer", "name", "uplink", "netns", holder.pid)
        run("ip", "link", "set", self.port, "master", "lan")
        run(*self.inside, "ip", "address", "add", f"{address(number)}/24", "dev", "uplink")
        run(*self.inside, "ip", "link", "set", "lo", "up")
        limit = ["tbf", "rate", bits_per_s, "burst", max(bits_per_s // 2000, 4000), "latency", f"{QUEUE_MS}ms"]
        for place, device in [([], self.port), (self.inside, "uplink")]:
            run(*place, "ip", "link", "set", device, "up", "gso_max_segs", 1)
            run(
                *place, "tc", "qdisc", "add", "dev", device, "root", *limit, *(["mpu", PACKET_BYTES_MIN] * args.packets)
            )

    def install(self, zero):
        run(*self.prepare, "--zero-at", round(zero * 1000), "--dir", self.folder)

    def start(self):
        if not self.process:
            self.process = self.processes.start_node(self.folder, *self.inside, self.args.gridsum, "lab-node")

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def suffer(self, faults):
        """Brings this node and its routes into line with the faults that are in force."""
        is_killed = any(fault["kind"] == "kill" and self.number in fault["nodes"] for fault in faults)
        (self.kill if is_killed else self.start)()
        sides = [fault["nodes"] for fault in faults if fault["kind"] == "partition"]
        unreachable = {peer for peer in NODES for side in sides if (peer in side) != (self.number in side)}
        for peer in unreachable ^ self.unreachable:
            # Packets for a neighbour that does not exist are lost in silence, as they are in a real partition.
            entry = (
                ["replace", address(peer), "lladdr", "02:00:00:00:00:01"]
                if peer in unreachable
                else ["del", address(peer)]
            )
            run(*self.inside, "ip", "neighbour", *entry, "dev", "uplink")
        self.unreachable = unreachable

    def counters(self):
        into, out_of = (
            json.loads(run(*place, "tc", "-json", "-stats", "qdisc", "show", "dev", device))[0]
            for place, device in [([], self.port), (self.inside, "uplink")]
        )
        lines = [line.split() for line in Path(f"/proc/{self.namespace}/net/snmp").read_text().splitlines()]
        kernel = {
            names[0] + name: value
            for names, values in zip(lines[::2], lines[1::2], strict=True)
            for name, value in zip(names, values, strict=True)
        }
        values = [into["bytes"], into["drops"], out_of["bytes"], out_of["drops"]]
        values += [kernel["Udp:InDatagrams"], kernel["Tcp:InSegs"], kernel["Tcp:RetransSegs"]]
        return dict(zip(self.COUNTERS, values, strict=True))


def address(number):
    return f"192.0.2.{number}"


def make_bridge():
    run("ip", "link", "set", "lo", "up")
    run("ip", "link", "add", "name", "lan", "type", "bridge")
    run("ip", "address", "add", f"{address(100)}/24", "dev", "lan")
    run("ip", "link", "set", "lan", "up")


def watch(observer, nodes, faults, zero, table):
    """Strikes the faults and notes the links' counters, until the observer has written the record."""
    table.writeheader()
    noted_s = -1
    while observer.poll() is None:
        now = time.time() - zero
        active = [fault for fault in faults if fault["at_s"] <= now < fault.get("until_s", float("inf"))]
        for node in nodes:
            node.suffer(active)
        if now >= noted_s + 1:
            noted_s = int(now)
            table.writerows({"time_s": noted_s, "node": node.number, **node.counters()} for node in nodes)
        time.sleep(0.05)


def print_figures(summary, bits_per_s):
    readings, wait = summary["readings"], summary["ack_ms"]
    print(f"links of {bits_per_s / 1e6:.0f} Mbit/s; {summary['saved']:,} of {readings:,} readings saved")
    print(
        f"wait for a receipt: median {wait['p50']} ms, p99 {wait['p99']} ms; totals {summary['publish_ms']} ms after the close"
    )
    wire_bytes = summary["meter_bytes_out"] + summary["meter_bytes_in"]
    print(
        f"for a reading: {summary['datagrams']['sent'] / readings:.2f} datagrams sent, {wire_bytes / readings:.0f} bytes on the wire"
    )
