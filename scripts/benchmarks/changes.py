"""Changes the roster and rotates the keys of seven real aggregators, while meters report through relays.

With a notice of two intervals, a run goes like this at the soonest. Each of these intervals carries the whole load.

    interval 0    The utility applies for new meters' rows, which each operator's register confirms.
    interval 1    The rows are adopted. Then each operator runs `gridsum ceremony rotate`.
    interval 2    The new committee is announced.
    interval 3    The new roster holds, and the new meters report too.
    interval 7    The new keys hold. The three before it carry no load, and the second adopts the handover.

Nodes sign for a change only once they have its pads, so it may be adopted later. Its first interval then moves too,
and the intervals that are put in carry no load.

The run without changes plays the same readings, with every meter enrolled from the start. Both must pass
`gridsum-lab check`. Linux only; see docs/performance.md.
"""

import argparse
import csv
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

from benchmarking import ROOT, Processes, build, leave_key_as_a_ceremony_does, peak_bytes, run, table

OPERATORS = range(7)
ROWS_ADOPTED, KEYS_ADOPTED = 1, 2
# Rows for a district that is too small for a total would wait for a person.
DISTRICT_METERS_MIN = 200
DELAY_MS_MAX = 2000
# One plays the intervals before either change can hold, and one the first interval of each change.
FLEETS = ["before", "new-roster", "new-keys"]
# How many intervals the changes may be put off by, in all.
SPARE_INTERVALS = 40
COLUMNS = [
    ("run", "", "run"),
    ("interval", "", "interval"),
    ("listed", "", "counted"),
    ("lost", "", "lost"),
    ("total_ms", "cutoff to last", "total, ms"),
    ("slowest_ms", "at the slowest", "node, ms"),
]


def main():
    args = parse_args()
    args.lab = args.bin / "gridsum-lab" if args.bin else build("gridsum-lab", "-p", "gridsum-lab-cli")
    args.gridsum = args.bin / "gridsum" if args.bin else build("gridsum", "-p", "gridsum")
    os.environ["GRIDSUM_ALLOW_LAB_KEYS"] = "1"
    if not (args.dir / "prepared").exists():
        prepare(args)
    rows = {name: Run(args, has_changes=name == "changes").play() for name in args.runs}
    print(table(COLUMNS, [{"run": name} | row for name in rows for row in rows[name]]) if rows else "Prepared.")
    if any(row["lost"] or not row["passed"] for played in rows.values() for row in played):
        sys.exit("Readings were lost, or a record failed the check.")
    if len(rows) == 2:
        pairs = zip([row for row in rows["changes"] if row["listed"]], rows["calm"], strict=True)
        delay_ms = max(changed["total_ms"] - calm["total_ms"] for changed, calm in pairs)
        print(f"The changes delayed no total by more than {delay_ms} ms. The target is {DELAY_MS_MAX} ms.")
        sys.exit(delay_ms > DELAY_MS_MAX)


def parse_args():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--meters", type=int, default=20_000, help="enrolled once the rows hold (default: 20000)")
    add("--rows", type=int, help="how many of them the change adds (default: a twentieth)")
    add("--silent", type=float, default=0, metavar="SHARE", help="of meters that are enrolled and send nothing")
    add("--interval-s", type=int, default=20, help="from one close to the next (default: 20)")
    add("--cutoff-s", type=int, default=15, help="readings are on time for this long (default: 15)")
    add("--window-s", type=int, default=4, help="all meters send within this long (default: 4)")
    add("--notice", type=int, default=2, help="intervals from a change's adoption to its effect (default: 2)")
    add("--lead-s", type=int, default=15, help="the time that nodes and meters have to start (default: 15)")
    add("--threads", type=int, help="for each node (default: its own)")
    add("--port", type=int, default=7400, help="the first of 22 free ports (default: 7400)")
    add("--runs", nargs="*", choices=["calm", "changes"], default=["calm", "changes"], help="none only prepares")
    add("--bin", type=Path, metavar="DIR", help="has gridsum and gridsum-lab (default: build them)")
    add("--dir", type=Path, default=ROOT / "target/changes", help="keeps what is slow to make, and the last records")
    args = parser.parse_args()
    args.rows = args.rows or args.meters // 20
    args.rows_hold, args.keys_hold = (ROWS_ADOPTED + args.notice, KEYS_ADOPTED + args.notice)
    args.hosts = ",".join(f"127.0.0.1:{args.port + 3 * index}" for index in OPERATORS)
    shape = (args.meters, args.rows, args.silent, args.interval_s, args.cutoff_s, args.window_s, args.notice)
    args.dir = args.dir.resolve() / "-".join(map(str, shape))
    args.state = args.dir / "state"
    return args


def prepare(args):
    """Writes the scenarios, the rows and the register, and makes the reports for the first keys.

    `town` has every meter and reading. `first-roster` lacks the new meters. Each fleet has its own readings.
    """
    town, shape = (args.dir / "town", ["--meters", args.meters, "--intervals", args.keys_hold + 1])
    shape += ["--interval-s", args.interval_s, "--cutoff-s", args.cutoff_s, "--window-s", args.window_s]
    run(args.lab, "scenario", "--out", args.dir / "generated", *shape, "--silent", args.silent, "--dying", 0)
    settings = args.dir / "generated/scenario.toml"
    # Districts in which most meters are silent would have no total under production's coverage.
    text = re.sub(r"coverage_min_percent.*\n", "", settings.read_text()) if args.silent else settings.read_text()
    settings.write_text(f"{text}notice_intervals = {args.notice}\n")
    new = choose_new_meters(args.dir / "generated/meters.csv", args.rows)

    def derive(source, name, has_meter=lambda _: True, has_reading=lambda _: True):
        (args.dir / name).mkdir(exist_ok=True)
        shutil.copy(source / "scenario.toml", args.dir / name)
        copy_rows(source / "meters.csv", args.dir / name / "meters.csv", has_meter)
        copy_rows(source / "readings.csv", args.dir / name / "readings.csv", has_reading)

    derive(args.dir / "generated", "town", has_reading=lambda row: row[0] not in new or int(row[1]) >= args.rows_hold)
    derive(town, "first-roster", has_meter=lambda row: row[0] not in new, has_reading=lambda _: False)
    derive(town, "before", has_reading=lambda row: int(row[1]) < args.rows_hold)
    derive(town, "new-roster", has_reading=lambda row: int(row[1]) == args.rows_hold)
    derive(town, "new-keys", has_reading=lambda row: int(row[1]) >= args.keys_hold)

    run(args.lab, "lab", "utility", town, "--out", args.dir)
    copy_rows(args.dir / "roster.csv", args.dir / "rows.csv", lambda row: row[0] in new)
    with open(args.dir / "roster.csv") as roster, open(args.dir / "register.csv", "w") as register:
        register.write(f"{next(roster).rstrip()},status\n")
        register.writelines(f"{line.rstrip()},installed\n" for line in roster)

    for name in FLEETS:
        run(*fleet(args, args.dir / name, name), "--prepare-only")
    (args.dir / "prepared").touch()


def choose_new_meters(meters_csv, count):
    """Picks them evenly from the districts that are large enough without them."""
    with open(meters_csv) as file:
        meters = list(csv.reader(file))[1:]
    sizes = Counter(district for _, district, _ in meters)
    candidates = [meter for meter, district, _ in meters if sizes[district] >= DISTRICT_METERS_MIN]
    if 2 * count > len(candidates):
        sys.exit(f"{count} rows are too many for {len(meters)} meters")
    return {candidates[position * len(candidates) // count] for position in range(count)}


def copy_rows(source, target, is_kept):
    with open(source) as lines, open(target, "w") as copy:
        copy.write(next(lines))
        copy.writelines(line for line in lines if is_kept(line.split(",", 2)))


def prepare_node(args, scenario, index, *options):
    place = ["--hosts", args.hosts, "--index", index, "--state", args.state / "nodes"]
    return [args.lab, "lab", "prepare", scenario, *place, *options]


def fleet(args, scenario, state):
    return [args.lab, "fleet", scenario, "--state", args.state / state]


def write_scenario(folder, town, intervals, moves):
    """Writes the town with so many intervals, and with the readings of each interval in `moves` put where it says."""
    folder.mkdir(exist_ok=True)
    settings = (town / "scenario.toml").read_text()
    (folder / "scenario.toml").write_text(re.sub(r"(?m)^intervals = .*", f"intervals = {intervals}", settings))
    shutil.copy(town / "meters.csv", folder)
    with open(town / "readings.csv") as lines, open(folder / "readings.csv", "w") as copy:
        copy.write(next(lines))
        rows = (line.split(",", 2) for line in lines)
        copy.writelines(f"{meter},{moves[int(k)]},{rest}" for meter, k, rest in rows if int(k) in moves)
    return folder


def together(commands):
    started = [subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) for command in commands]
    statuses = [process.wait() for process in started]
    if any(statuses):
        sys.exit("A node could not be prepared.")


class Run(Processes):
    """One play of the town, with the changes or without."""

    def __init__(self, args, has_changes):
        self.args, self.has_changes = args, has_changes
        super().__init__(args.dir / ("changes" if has_changes else "calm"))
        self.record, self.committee = (self.folder / "record", self.folder / "node0/committee.toml")
        self.first_roster = args.dir / ("first-roster" if has_changes else "town")
        self.gatherer = f"127.0.0.1:{args.port + 3 * len(OPERATORS)}"
        self.zero_s = None
        # Where each interval of the town is played.
        self.moves = {interval: interval for interval in range(args.keys_hold + 1)}

    def play(self):
        shutil.rmtree(self.folder, ignore_errors=True)
        self.record.mkdir(parents=True)
        for index in OPERATORS:
            run(*prepare_node(self.args, self.first_roster, index))
        args = self.args
        longest = write_scenario(self.folder / "longest", args.dir / "town", args.keys_hold + SPARE_INTERVALS, {})
        self.zero_s = int(time.time()) + self.args.lead_s
        with self:
            self.start_nodes()
            watch = ["--committee", self.committee, "--out", self.record, "--gather", self.gatherer, "--parts", 3]
            self.start("observer", args.lab, "lab", "observe", longest, *watch, "--end-with-parts")
            self.start_fleet("before", args.dir / "before", "--committee", self.committee)
            self.await_ready()
            if self.has_changes:
                self.change_roster()
                self.follow_handover(self.rotate())
            else:
                for name in FLEETS[1:]:
                    self.start_fleet(name, args.dir / name, "--committee", self.committee)
            for name in FLEETS:
                figures = json.loads(self.finish(name))
                self.note(f"{name}: ack p99 {figures['ack_ms']['p99']} ms, send lag {figures['send_lag_ms_max']} ms")
            self.finish("observer")
            peak = max(peak_bytes(self.named[f"node{index}"].pid) for index in OPERATORS)
            self.note(f"the largest node's memory peaked at {peak >> 20} MB")
        return self.check()

    def start_nodes(self):
        args, scenario = self.args, self.first_roster
        options = ["--zero-at", 1000 * self.zero_s, *(["--threads", args.threads] if args.threads else [])]
        together(prepare_node(args, scenario, i, "--dir", self.folder / f"node{i}", *options) for i in OPERATORS)
        for index in OPERATORS:
            folder = self.folder / f"node{index}"
            leave_key_as_a_ceremony_does(folder)
            settings = (folder / "node.toml").read_text()
            more = f'register = "../../register.csv"\nadmin_listen = "127.0.0.1:{args.port + 3 * index + 2}"\n'
            (folder / "node.toml").write_text(more + settings)
            # The lab's program runs the same node, and starts its mirror too.
            self.start_node(folder, args.lab, "node")

    def await_ready(self):
        for index in OPERATORS:
            while not answers(f"http://127.0.0.1:{self.args.port + 3 * index}/readyz"):
                if time.time() > self.zero_s:
                    sys.exit(
                        f"Node {index} was not ready in time. Read {self.folder}/node{index}.log, or raise --lead-s."
                    )
                time.sleep(0.2)
        self.note("the nodes are ready")

    def start_fleet(self, name, scenario, *options):
        upload = ["--upload", f"http://{self.gatherer}", "--upload-as", FLEETS.index(name)]
        command = fleet(self.args, scenario, name if scenario.parent == self.args.dir else f"{name}-in-run")
        self.start(name, *command, "--out", self.folder / name, *upload, "--relayed", "--json", *options)

    def change_roster(self):
        """Applies just after the first close. That is in the first burst, and too late for that interval."""
        time.sleep(max(0, self.zero_s + 0.5 - time.time()))
        files = ["--utility-key", self.args.dir / "utility.key", "--enrol", self.args.dir / "rows.csv"]
        patience = ["--wait", SPARE_INTERVALS * self.args.interval_s]
        change = ["roster", "change", "--committee", self.committee, *files, *patience, "--json"]
        self.start("utility", self.args.gridsum, *change)
        holds_from = json.loads(self.finish("utility"))["holds_from"]
        self.note(f"{self.args.rows} rows hold from interval {holds_from}")
        is_soonest = holds_from == self.args.rows_hold
        scenario = self.args.dir / "new-roster" if is_soonest else self.move(self.args.rows_hold, holds_from)
        self.start_fleet("new-roster", scenario, "--committee", self.committee)

    def rotate(self):
        """Returns the new committee's file."""
        for index in OPERATORS:
            options = ["--dir", self.folder / f"node{index}", "--wait", "1m", "--json"]
            self.start(f"rotate{index}", self.args.gridsum, "ceremony", "rotate", *options)
        results = [json.loads(self.finish(f"rotate{index}")) for index in OPERATORS]
        self.note("the rotation's ceremony is over")
        return shutil.copy(results[0]["file"], self.folder / "next-committee.toml")

    def follow_handover(self, committee):
        """Makes the reports for the new keys' first interval, beginning again whenever the handover is put off.

        They need the ceremony's keys. Real meters make their own, so this yields to the nodes.
        """
        args, options = self.args, ["--committee", committee, "--later-epoch"]
        for interval in range(self.moves[args.rows_hold] + args.notice + 2, args.keys_hold + SPARE_INTERVALS):
            scenario = self.move(args.keys_hold, interval)
            self.start(
                "proofs", "nice", "-n", 19, *fleet(args, scenario, "new-keys-in-run"), "--prepare-only", *options
            )
            if self.adopts_handover(interval - args.notice):
                break
            self.named["proofs"].kill()
            self.named["proofs"].wait()
        else:
            sys.exit(f"The handover was not adopted. See {self.folder}.")
        self.note(f"the new keys hold from interval {interval}")
        self.finish("proofs")
        self.note("the reports for the new keys are made")
        self.start_fleet("new-keys", scenario, *options)

    def adopts_handover(self, interval):
        """Waits for an interval's totals, and returns whether they adopted the handover."""
        where = ["--committee", self.committee, "--json"]
        self.start("totals", self.args.gridsum, "totals", *where, "--interval", interval, "--wait", 600)
        self.finish("totals")
        time.sleep(1)
        self.start("history", self.args.gridsum, "history", *where)
        amendments = map(json.loads, self.finish("history").splitlines())
        return any(each["adopted_in"] == interval and "committee" in each["change"] for each in amendments)

    def move(self, planned, interval):
        """Returns a scenario that has one interval's readings alone, in another interval."""
        self.moves[planned] = interval
        folder = self.folder / f"scenario-{planned}"
        return write_scenario(folder, self.args.dir / "town", interval + 1, {planned: interval})

    def check(self):
        """Has the checker judge the record, and returns each interval's figures."""
        town = write_scenario(self.folder / "played", self.args.dir / "town", max(self.moves.values()) + 1, self.moves)
        command = [self.args.lab, "check", town, self.record, "--external-faults", "--json"]
        verdict = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
        for rule in verdict["rules"]:
            if rule["violations"]:
                self.note(f"{rule['rule']} is broken {rule['violations']} times: {rule['examples'][0]}")
        self.note(f"the record {'passes' if verdict['passed'] else 'FAILS'} the check")
        with open(town / "readings.csv") as readings:
            sent = Counter(line.split(",", 2)[1] for line in readings)
        with open(self.record / "totals.jsonl") as lines:
            totals = [json.loads(line) for line in lines]

        def figures(checked):
            interval = checked["interval"]
            seen_ms = max(total["seen_ms"] for total in totals if total["interval"] == interval)
            return checked | {
                "passed": verdict["passed"],
                "lost": sent[str(interval)] - checked["listed"],
                "total_ms": round(checked["cutoff_to_last_total_ms"]),
                "slowest_ms": round(seen_ms - 1000 * self.args.cutoff_s),
            }

        return [figures(checked) for checked in verdict["figures"]["intervals"]]

    def note(self, text):
        print(f"{time.time() - self.zero_s:5.0f} s  {text}", flush=True)


def answers(url):
    try:
        urllib.request.urlopen(url, timeout=2).close()
    except OSError:
        return False
    return True
