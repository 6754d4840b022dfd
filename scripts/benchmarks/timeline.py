"""Shows where the machines' time goes in one interval. Each node needs a Linux machine of its own.

Run `record` beside each node, from before the close until after the totals. Give `table` the honest nodes' records.
"""

import argparse
import json
import os
import re
import statistics
import time
import urllib.request
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

Sample = dict[str, float]
PERIOD_S = 0.2
METRICS = r"^gridsum_((?:round_events|backlog|last_close|kernel_drops)\S*) (\S+)$"
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
CLOSE_STEPS = {"sealed": ("collecting", "judging", "settling"), "decided": ("sealed", "deciding")}
CLOSE_STEPS |= {"totals signed": ("counting", "opening", "signing")}
THREADS = {"checking reports": ("verify", "overdue"), "links to peers": ("tokio-rt-worker",)}
THREADS |= {"datagrams": ("udp", "udp-send"), "disk": ("writer",)}
# A link this full, or a queue this long, is taken for the reason why cores are idle.
FULL_LINK, LONG_QUEUE = 0.85, 20_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("record", help="print this machine's and its node's counters, as JSON lines").add_argument
    add("pid", type=int, help="the node's process")
    add("seconds", type=float)
    add("--metrics", default="http://127.0.0.1:7390/metrics", metavar="URL")
    add("--device", default="eth0", help="the network interface")
    add = commands.add_parser("table", help="print each phase's times, and the use of the cores").add_argument
    add("records", type=Path, nargs="+")
    add("--zero-at", type=int, required=True, metavar="UNIX_MS", help="the interval's close")
    add("--link-mbit-s", type=float, required=True)
    args = parser.parse_args()
    if args.command == "record":
        record(args.pid, args.seconds, args.metrics, args.device)
    else:
        table({str(path): read(path, args.zero_at / 1000) for path in args.records}, args.link_mbit_s * 1e6 / 8)


def record(pid: int, seconds: float, url: str, device: str) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        sample = {"time_s": time.time(), **machine(device), **threads(pid)}
        try:
            with urllib.request.urlopen(url, timeout=1) as response:
                text = response.read().decode()
        except OSError:
            text = ""
        sample |= {name: float(value) for name, value in re.findall(METRICS, text, flags=re.MULTILINE)}
        print(json.dumps(sample), flush=True)
        time.sleep(PERIOD_S - time.time() % PERIOD_S)


def machine(device: str) -> Sample:
    """Counters since the boot: core-seconds in each state, and the interface's bytes and drops."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample = {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks, strict=False)}
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    [link] = (fields for fields in links if fields[0] == device)
    return sample | {"bytes_in": int(link[1]), "bytes_out": int(link[9]), "link_drops": int(link[4]) + int(link[12])}


def threads(pid: int) -> Sample:
    """Core-seconds of the node's living threads, by their names."""
    used: Sample = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name, run_ns = (task / "comm").read_text().strip(), (task / "schedstat").read_text().split()[0]
        except OSError:
            continue
        used[f"thread {name}"] = used.get(f"thread {name}", 0) + int(run_ns) / 1e9
    return used


def read(path: Path, zero_s: float) -> list[Sample]:
    """From the close on. A sample that lacks the node's metrics is left out."""
    samples = [defaultdict(float, json.loads(line)) for line in path.read_text().splitlines()]
    for sample in samples:
        sample["time_s"] -= zero_s
        events = {
            name: sample[f'round_events_total{{event="{name}"}}'] for name in ("admitted", "fetched", "certified")
        }
        sample |= {"stored": events["admitted"] + events["fetched"], "certified": events["certified"]}
    return [sample for sample in samples if sample["time_s"] >= 0 and "backlog_reports" in sample]


def table(nodes: dict[str, list[Sample]], link_bytes_s: float) -> None:
    times = {name: phases(samples) for name, samples in nodes.items()}
    print("| phase, s | half of the machines | 90% | the last | which |\n|---|--:|--:|--:|---|")
    for phase in next(iter(times.values())):
        ranked = sorted((node[phase], name) for name, node in times.items())
        half, most = ranked[(len(ranked) - 1) // 2], ranked[max(len(ranked) * 9 // 10 - 1, 0)]
        print(f"| {phase} | {half[0]:.2f} | {most[0]:.2f} | {ranked[-1][0]:.2f} | {ranked[-1][1]} |")
    shares = [uses(samples, times[name]["90% certified"], link_bytes_s) for name, samples in nodes.items()]
    print("\n| cores' time until 90% are certified, % | least | median | most |\n|---|--:|--:|--:|")
    for use in sorted({use for node in shares for use in node}):
        each = [100 * node.get(use, 0) for node in shares]
        print(f"| {use} | {min(each):.0f} | {statistics.median(each):.0f} | {max(each):.0f} |")


def phases(samples: list[Sample]) -> dict[str, float]:
    """Those of the burst count from the close, and the rest from the cutoff."""
    last, times, after_cutoff_s = samples[-1], {}, 0.0
    for share, count in [(0.9, "stored"), (0.9, "certified"), (0.999, "certified")]:
        times[f"{100 * share:g}% {count}"] = next(it["time_s"] for it in samples if it[count] >= share * last[count])
    for phase, steps in CLOSE_STEPS.items():
        after_cutoff_s += sum(last[f'last_close_step_seconds{{step="{step}"}}'] for step in steps)
        times[f"{phase}, after the cutoff"] = after_cutoff_s
    return times


def uses(samples: list[Sample], until_s: float, link_bytes_s: float) -> dict[str, float]:
    used: dict[str, float] = defaultdict(float)
    for before, after in pairwise(sample for sample in samples if sample["time_s"] <= until_s):
        step = defaultdict(float, {name: max(value - before[name], 0) for name, value in after.items()})
        node = sum(seconds for name, seconds in step.items() if name.startswith("thread "))
        named = {use: sum(step[f"thread {name}"] for name in names) for use, names in THREADS.items()}
        for use, seconds in named.items():
            used[f"busy: {use}"] += seconds
        used["busy: the node's other threads"] += node - sum(named.values())
        used["busy: other processes"] += sum(step[it] for it in ("user", "nice", "system", "irq", "softirq")) - node
        used["withheld by the host"] += step["steal"]
        used["waiting: for the disk"] += step["iowait"]
        used[f"waiting: {reason(after, step, link_bytes_s)}"] += step["idle"]
    return {use: seconds / sum(used.values()) for use, seconds in used.items()}


def reason(sample: Sample, step: Sample, link_bytes_s: float) -> str:
    if max(step["bytes_in"], step["bytes_out"]) >= FULL_LINK * link_bytes_s * step["time_s"]:
        return "with the link full"
    if sample["backlog_reports"] >= LONG_QUEUE:
        return "with reports unchecked"
    return "for peers' passes" if sample["stored"] - sample["certified"] >= LONG_QUEUE else "for meters"
