"""Plays meters on shared links against seven real aggregators, checks each record, and prints a row for each link.

Unless a trial says otherwise, 2,000 meters share each link and send over 96 s, the cutoff is 110 s, and two operators
are faulty: they lie with an even seed, and are dead with an odd one. One run has all of a trial's links.
The trials `cell-*`, `carrier` and `storm` are the bad day's, beside a liar and a dead operator.
It fails if a record breaks a rule, as when a link that meets the sizing table loses a reading. See docs/meshes.md.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarking import Processes, add_programs, build_lab, leave_key_as_a_ceremony_does, run, table

USUAL = {"--interval-s": "900", "--cutoff-s": "110", "--burst": "spread", "--window-s": "96"}
UNEVEN = "--meters 6000 --districts 9 --district-max 2000 --link-queue-ms 2000,30000,1000 --link-kbit-s"
# A fifteenth of the meters, the window and the interval.
HANDOVER = "--meters 133 --districts 1 --interval-s 60 --cutoff-s 20.4 --window-s 6.4 --link-kbit-s"
# These meters are not told of their link, which has 150 kbit/s for each direction.
FAR = "--meters 1000 --districts 1 --cutoff-s 60 --window-s 30 --dying 0 --link-kbit-s 300 --link-queue-ms"
RELAYED, GATEWAY = "--relayed", "--gateways 1"
LIARS, DEAD = 'kind="lie", strategy="all", nodes=[4,6], at_s=0', 'kind="kill", nodes=[4,6], at_s=0'
# The bad day has a cell of 1,000 meters, and one of 500 that is as full.
CELL = "--meters=1500 --districts 2 --district-max=1000 --interval-s=300 --intervals 12 --link-kbit-s"
# Three hours, as is usual.
CELL_NOTICE = 36
RADIO, UNTOLD = f"{GATEWAY} --lose 0.02 --delay-ms 300", f"{RELAYED} --untold"
TOWN = "--meters 6000 --districts 12 --interval-s 300 --cutoff-s 60 --window-s 30 --link-bytes 5000"
LIAR, DIES = 'kind="lie", strategy="all", nodes=[4], at_s=0', 'kind="kill", nodes=[6], at_s=280'
# Each has the options of `gridsum-lab run`, and those of `gridsum-lab scenario`.
TRIALS = {
    "relays": (RELAYED, "--meters 8000 --districts 4 --even --link-kbit-s 150,130,115,100"),
    "gateway": (GATEWAY, "--meters 8000 --districts 4 --even --link-kbit-s 100,90,80,75"),
    "gateway-deep": (GATEWAY, "--meters 4000 --districts 2 --even --link-kbit-s 100,75 --link-queue-ms 30000"),
    "uneven": (RELAYED, f"{UNEVEN} 150,150,100,50,0"),
    "uneven-gateway": (GATEWAY, f"{UNEVEN} 100,100,50,50,0"),
    "burst": (RELAYED, "--meters 1600 --districts 2 --even --window-s 8 --link-kbit-s 150 --link-queue-ms 2000,30000"),
    "overload": (RELAYED, "--meters 4000 --districts 1 --link-kbit-s 150"),
    "long-delay": (f"{RELAYED} --untold --lose 0.05 --delay-ms 3000", f"{FAR} 2000"),
    "deep-queue": (f"{RELAYED} --untold --lose 0.05 --delay-ms 1000", f"{FAR} 30000"),
    "all-down": (RELAYED, "--meters 1000 --districts 1 --cutoff-s 60 --burst sharp --dying 0 --link-kbit-s 10000"),
    "handover": (RELAYED, f"{HANDOVER} 150"),
    "handover-gateway": (GATEWAY, f"{HANDOVER} 100"),
    "cell-50": (RADIO, f"{CELL} 50,25"),
    "cell-37": (RADIO, f"{CELL} 37.5,18.75"),
    "carrier": (UNTOLD, f"{TOWN} --intervals 5 --outage-s 0,915"),
    "storm": (UNTOLD, f"{TOWN} --intervals 5 --outage-s 0,615 --cut-off 0.8 --powerless 0.5"),
}
FAULTS: dict[str, list[str]] = {"long-delay": [], "deep-queue": [], "handover": [], "handover-gateway": []}
FAULTS["all-down"] = ['kind="kill", nodes=[1,2,3,4,5,6,7], at_s=-0.5, until_s=70']
FAULTS |= {name: [LIAR, DIES] for name in ("cell-50", "cell-37", "carrier", "storm")}
# A first copy, with its headers.
FIRST_COPY_BYTES = {RELAYED: 426, GATEWAY: 444}
COLUMNS = [
    ("trial", "", "trial"),
    ("seed", "", "seed"),
    ("passed", "", "passed"),
    ("kbit_s", "", "kbit/s"),
    ("readings", "", "readings"),
    ("lost", "living meters'", "lost"),
    ("bytes", "bytes", "each"),
    ("useful", "first copies,", "% of link"),
    ("last_s", "last", "answer, s"),
    ("datagrams", "datagrams", "each, in run"),
    ("worst", "lost in worst", "interval of run"),
    ("asking", "questions,", "% of bytes"),
    ("followed", "followed", "handover"),
]
# These are below the ports that the kernel hands out, so no node's own connection takes another's.
PORTS = random.sample(range(20_000, 32_000), 2_000)
Row = dict[str, Any]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--trials", nargs="+", choices=TRIALS, default=list(TRIALS), help="each takes 3 to 70 minutes")
    add("--seeds", nargs="+", type=int, help="(default: two fresh ones)")
    add("--jobs", type=int, default=1, help="runs at a time, which need most of a core each (default: 1)")
    add("--notice", type=int, default=12, help="intervals, of which a handover takes twice as many (default: 12)")
    add("--shrink", type=int, default=1, help="divides the cells' meters and times, which take an hour (default: 1)")
    add_programs(parser, "target/mesh")
    args = parser.parse_args()
    build_lab(args)
    lab, first = args.gridsum, random.randrange(10**6)
    os.environ["GRIDSUM_ALLOW_LAB_KEYS"] = "1"
    runs = [(name, seed) for name in args.trials for seed in args.seeds or [first, first + 1]]
    with ThreadPoolExecutor(args.jobs) as pool:
        rows = [row for rows in pool.map(lambda it: play(lab, args, *it), runs) for row in rows]
    print(table(COLUMNS, rows))
    sys.exit(not all(row["passed"] == "yes" for row in rows))


def play(lab: Path, args: argparse.Namespace, name: str, seed: int) -> list[Row]:
    (path, options), folder = TRIALS[name], args.dir / f"{name}-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    words = [*options.split(), *(f"{key}={value}" for key, value in USUAL.items() if key not in options)]
    words += [f"--fault={fault}" for fault in FAULTS.get(name, [DEAD if seed % 2 else LIARS])]
    words += ["--intervals", str(2 * args.notice)] * name.startswith("handover")
    words = [shrunk(word, args.shrink) for word in words] if name.startswith("cell") else words
    has_handover = name.startswith(("handover", "cell"))
    town, record, flags = folder / "town", folder / "record", ["--slow-links"] * ("--delay-ms" in path)
    run(lab, "scenario", "--out", town, "--seed", seed, *words)
    if has_handover:
        hand_over(lab, folder, path, CELL_NOTICE if name.startswith("cell") else args.notice)
        flags.append("--external-faults")
    else:
        run(lab, "run", town, "--out", record, "--seed", seed, "--threads", 1, *path.split())
    checked = subprocess.run([lab, "check", town, record, "--json", *flags], stdout=subprocess.PIPE, check=False)
    verdict, summary = json.loads(checked.stdout), json.loads((record / "summary.json").read_text())
    upkeep, own = summary["upkeep_bytes"], summary["meter_bytes_out"] + summary["meter_bytes_in"]
    common = dict.fromkeys(key for key, *_ in COLUMNS) | {
        "trial": name,
        "seed": str(seed),
        "passed": "yes" if verdict["passed"] else "NO",
        "datagrams": round(
            (summary["datagrams"]["sent"] + summary.get("upkeep_datagrams", 0)) / summary["readings"], 1
        ),
        "worst": max(it["early_not_counted"] for it in verdict["figures"]["intervals"]),
        "asking": round(100 * (upkeep - summary.get("handover_bytes", 0)) / (upkeep + own)),
        "followed": summary["followed_handover"] if has_handover else None,
    }

    def row(link: Row) -> Row:
        useful = link["listed"] * FIRST_COPY_BYTES.get(path, 0) / (125 * link["kbit_s"] * float(USUAL["--cutoff-s"]))
        return common | {
            "kbit_s": round(link["kbit_s"]),
            "readings": link["readings"],
            "lost": link["lost"],
            "bytes": (link["bytes_up"] + link["bytes_down"]) // link["readings"],
            "useful": None if "--cutoff-s" in options else round(100 * useful),
            "last_s": link["last_answer_ms"] // 1000,
        }

    return [row(link) for link in sorted(verdict["figures"]["links"], key=lambda it: it["district"])] or [common]


def shrunk(word: str, times: int) -> str:
    """Fewer meters in a shorter time load a link as much. Round trips and timers stay, so losses may be more."""
    pattern = r"(meters|max|-s|at_s)=(\d+)"
    return re.sub(pattern, lambda it: f"{it[1]}={round(int(it[2]) / times, None if it[1][0] == 'm' else 2)}", word)


def hand_over(lab: Path, folder: Path, path: str, notice: int) -> None:
    """Plays the town while the operators rotate their keys, up to the last interval that is surely the old keys'."""
    town, committee, zero_s = folder / "town", folder / "node0/committee.toml", int(time.time()) + 30
    text = (town / "scenario.toml").read_text()
    script = tomllib.loads(text)
    (town / "scenario.toml").write_text(f"notice_intervals = {notice}\n{text}")
    ports = [PORTS.pop() for _ in range(22)]
    gatherer = f"127.0.0.1:{ports.pop()}"
    hosts = ",".join(":".join(map(str, ["127.0.0.1", *ports[3 * index : 3 * index + 3]])) for index in range(7))
    state = ["--state", folder / "state"]
    with Processes(folder) as processes:
        homes, nodes = [folder / f"node{index}" for index in range(7)], []
        for index, home in enumerate(homes):
            place = ["--hosts", hosts, "--index", index, "--dir", home]
            run(lab, "lab", "prepare", town, *place, *state, "--zero-at", 1000 * zero_s, "--threads", 1)
            leave_key_as_a_ceremony_does(home)
            nodes.append(processes.start_node(home, lab, "lab-node"))
        watch = ["--out", folder / "record", "--gather", gatherer, "--parts", 1]
        send = ["--out", folder / "fleet", "--upload", f"http://{gatherer}", *state, *path.split()]
        processes.start("observer", lab, "lab", "observe", town, "--committee", committee, *watch)
        processes.start("fleet", lab, "fleet", town, "--committee", committee, *send)
        time.sleep(max(0, zero_s - time.time()))
        for home in homes:
            processes.start(f"rotate-{home.name}", lab, "ceremony", "rotate", "--dir", home, "--wait", "2m")
        for fault in (it for it in script.get("fault", []) if it["kind"] == "kill"):
            time.sleep(max(0, zero_s + fault["at_s"] - time.time()))
            nodes[fault["nodes"][0] - 1].kill()
        for name in [*(f"rotate-{home.name}" for home in homes), "fleet", "observer"]:
            processes.finish(name)
