#!/usr/bin/env python3
"""Upgrades a running committee from cc2582cd by the changelog. journal/upgrading-from-cc2582cd.md has the steps."""

import argparse
import json
import os
import random
import re
import shlex
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

OPERATORS = range(1, 8)
# The first billed interval, a week of three-hour intervals, and the last reading.
FIRST, WEEK, LAST = 3, 56, 128
GATEWAY = "127.0.0.1:7300"
ROUTES = {
    "relayed": "--office http://127.0.0.1:7400",
    "gateway": f"--billing --gateway coap://{GATEWAY} --no-direct",
    "http": f"--billing --gateway http://{GATEWAY} --transport http --no-direct",
}
# Each route has as many meters that stay old, that are upgraded, and that are new from the start.
WAYS = ["relayed"] * 18 + ["gateway"] * 16 + ["http"] * 4 + ["submit", "polled", "direct"]
METERS = dict(enumerate([(age, way) for way in WAYS for age in ("old", "upgraded", "new")], start=1))
FOLLOW = """
import gridsum
print(gridsum.__file__, flush=True)
for table in gridsum.Client("committee.toml", ca="authorities.pem").follow(after=1):
    print(table.to_json(orient="records", date_format="iso"), flush=True)
"""
AUDIT = """
import gridsum, sys
audit = gridsum.Client("committee.toml", ca="authorities.pem").audit(int(sys.argv[1]), receipts=sys.argv[2:])
print(audit)
sys.exit(not audit.passed)
"""


def spawn(work: Callable[..., Any], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def side_by_side(work: Callable[[Any], Any], items: Iterable[Any]) -> None:
    for thread in [spawn(work, it) for it in items]:
        thread.join()


def append(file: str, text: str) -> None:
    with open(file, "a") as out:
        out.write(text)


def district(meter: int) -> str:
    return ["North", "South"][meter % 2]


class Play:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.zero = args, (int(time.time()) + 25) // args.interval * args.interval + args.interval
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.version = {meter: "new" if age == "new" else "old" for meter, (age, _) in METERS.items()}
        chance = random.Random(args.seed)
        self.plain = {it: [chance.randint(-600, 3000) for _ in range(LAST + 1)] for it in METERS}
        meters = {
            it: {"age": a, "way": w, "district": district(it), "wh": self.plain[it]} for it, (a, w) in METERS.items()
        }
        Path("plain.json").write_text(json.dumps(meters))

    def close(self, interval: int) -> int:
        return int(self.zero + interval * self.args.interval)

    def until(self, interval: int, later_s: float = 0) -> None:
        time.sleep(max(0, self.close(interval) + later_s - time.time()))

    def when(self, interval: int) -> str:
        return time.strftime("%FT%TZ", time.gmtime(self.close(interval)))

    def note(self, text: str) -> None:
        append("events", f"{(time.time() - self.zero) / self.args.interval:7.2f} {text}\n")

    def words(self, line: str) -> list[str]:
        """A line begins with `old` or `new` for `gridsum`, or with `old-meter` or `new-meter`."""
        first, *rest = shlex.split(line)
        version, dash, program = first.partition("-")
        if version not in ("old", "new"):
            return [first, *rest]
        return [str(getattr(self.args, version) / f"gridsum{dash}{program}"), *rest]

    def environment(self, name: str) -> dict[str, str]:
        os.makedirs(f"run/{name}", 0o700, exist_ok=True)
        return os.environ | {"RUNTIME_DIRECTORY": os.path.abspath(f"run/{name}"), "GRIDSUM_NODE_THREADS": "1"}

    def run(self, line: str, keep: str = "", name: str = "tools") -> subprocess.CompletedProcess[str]:
        done = subprocess.run(self.words(line), env=self.environment(name), capture_output=True, text=True)
        if keep:
            Path(f"out/{keep}").write_text(done.stdout)
        if keep or (done.returncode and not name.startswith("meter")):
            self.note(f"exit {done.returncode}: {keep}: {line} {done.stderr[-400:]!r}")
        return done

    def start(self, name: str, line: str, stdin: Any = subprocess.DEVNULL) -> None:
        with open(f"log/{name}.out", "a") as out, open(f"log/{name}.log", "a") as log:
            environment = self.environment(name)
            self.running[name] = subprocess.Popen(
                self.words(line), env=environment, stdin=stdin, stdout=out, stderr=log
            )

    def stop(self, *names: str) -> None:
        processes = {name: self.running.pop(name) for name in names}
        for name, it in processes.items():
            if it.poll() is not None:
                self.note(f"{name} had ended with {it.returncode}")
            it.terminate()
        for it in processes.values():
            it.wait()

    def await_line(self, name: str, pattern: str) -> str:
        while not (found := re.search(pattern, "".join(Path(f"log/{name}.{it}").read_text() for it in ("out", "log")))):
            time.sleep(0.1)
        return found[1]

    def anchor(self, version: str, it: int) -> None:
        ports = f"--listen 127.0.0.1:760{it} --admin-listen 127.0.0.1:769{it}"
        self.start(f"anchor{it}", f"{version} anchor --key-file anchor{it}.key --data-dir anchor{it} {ports}")

    def node(self, version: str, it: int) -> None:
        self.start(f"node{it}", f"{version} node --config {Path.cwd()}/op{it}/node.toml")
        self.start(f"mirror{it}", f"{version} mirror --config {Path.cwd()}/op{it}/node.toml")

    def service(self, version: str, name: str) -> None:
        options = {
            "gateway": "gateway --tokens tokens.toml --handovers handovers --link-kbit-s 50000 --office http://127.0.0.1:7400",
            "office": "office run --office-key office.key --accept-one-disk --call-after 1",
            "feed": "feed --json --mqtt mqtt://127.0.0.1 --first-interval 2",
            "auditor": "audit --follow --record record",
        }
        if name in self.running:
            self.stop(name)
        self.start(name, f"{version} {options[name]}")
        self.note(f"{name} is {version}")

    def found(self) -> None:
        def init(it: int, version: str) -> str:
            return self.run(
                f"{version}-meter init --dir m/{it} --meter {it} --district {district(it)}", name=f"meter{it}"
            ).stdout

        rows = "meter,district,class,signing_key,exchange_key\n" + "".join(init(*it) for it in self.version.items())
        Path("meters.csv").write_text(rows)
        for it in 1001, 1002:
            Path(f"joining{it}.csv").write_text(init(it, "old"))
            rows += Path(f"joining{it}.csv").read_text()
        Path("register.csv").write_text(rows)
        terms = f"--interval {self.args.interval}s --cutoff {self.args.cutoff}s --window 1s --notice 12"
        own = f"--exchange epoch0 --utility-key utility.key --meters meters.csv --first-close {self.when(0)}"
        self.start("host", f"old ceremony host --url http://127.0.0.1:7500 {own} {terms}")
        url = self.await_line("host", r"(http://127.0.0.1:7500/[0-9a-f]+)")
        for it in OPERATORS:
            home = Path(f"op{it}").resolve()
            for folder in home, home / "keys":
                folder.mkdir(0o700)
            self.run(f"old certificate --host 127.0.0.1 --out {home}/tls")
            self.run(f"old key anchor {home}/keys/anchor.key")
            shutil.copy(home / "keys/anchor.key", f"anchor{it}.key")
            self.anchor("old", it)
            own = f"--dir {home} --name 'Operator {it}' --authority {home}/tls/ca.pem --anchor 127.0.0.1:760{it}"
            urls = f"--url https://127.0.0.1:710{it} --peer-address 127.0.0.1:720{it} --upload-url https://127.0.0.1:820{it}"
            self.start(
                f"join{it}",
                f"old ceremony join {url} {own} {urls} --register {Path.cwd()}/register.csv",
                subprocess.PIPE,
            )
        codes = {it: self.await_line(f"join{it}", r"your code: (.*)\n") for it in OPERATORS}
        others = "".join(f"{it}\n" for it in codes.values())
        side_by_side(
            lambda it: self.running.pop(f"join{it}").communicate(others.replace(f"{codes[it]}\n", "").encode()),
            OPERATORS,
        )
        self.running.pop("host").wait()
        shutil.copy("epoch0/committee.toml", ".")
        Path("authorities.pem").write_text("".join(Path(f"op{it}/tls/ca.pem").read_text() for it in OPERATORS))
        os.environ.update(
            GRIDSUM_COMMITTEE=os.path.abspath("committee.toml"), GRIDSUM_CA=os.path.abspath("authorities.pem")
        )
        for it in OPERATORS:
            append(f"op{it}/node.toml", self.run(f"old token gateway --may-upload --out token{it}").stdout)
            append("tokens.toml", f'{it} = "{Path(f"token{it}").read_text().strip()}"\n')
            self.node("old", it)
        bands = f'first_interval = {FIRST}\ninterval_hours = 3\nevery = "7 days"\nband = [{{ name = "all" }}]\n'
        office = self.run("old key office office.key").stdout
        Path("standing.toml").write_text(f'{office}time_zone = "UTC"\nfirst_day = 2027-03-01\n{bands}')
        Path("tariff.toml").write_text('currency = "EUR"\nimport = { all = 0.30 }\nexport = { all = 0.04 }\n')
        Path("broker.conf").write_text("listener 1883 127.0.0.1\nallow_anonymous true\n")
        self.start("broker", "/usr/sbin/mosquitto -c broker.conf")
        for name in "gateway", "office":
            self.service("old", name)
        for it, (_, way) in METERS.items():
            if way in ROUTES:
                self.meter(it, self.close(-1) - 1)
            else:
                spawn(self.by_script, it)

    def meter(self, it: int, since: int) -> None:
        """Its registers move in each second, and rows that are dated ahead wait for their time."""
        rows, registers, length = ["time,import_wh,export_wh"], [1_000_003 + it, 17], self.args.interval
        for interval, wh in enumerate([100, *self.plain[it], *[0] * 60], start=-1):
            both = [max(wh, 0) + 20, max(-wh, 0) + 20]
            for second in range(1, length + 1):
                at, now = (
                    self.close(interval - 1) + second,
                    [a + b * second // length for a, b in zip(registers, both, strict=True)],
                )
                rows += [f"{at},{now[0]},{now[1]}"] * (at >= since)
            registers = now
        Path(f"m/{it}.csv").write_text("\n".join(rows) + "\n")
        with open(f"m/{it}.csv") as source:
            self.start(
                f"meter{it}", f"{self.version[it]}-meter run --dir m/{it} --csv --json {ROUTES[METERS[it][1]]}", source
            )

    def by_script(self, it: int) -> None:
        for interval in range(LAST + 1):
            self.until(interval, 0.3)
            spawn(self.one_reading, it, interval).join(self.args.interval)

    def one_reading(self, it: int, interval: int) -> None:
        """A direct meter takes the handovers that the head-end left for the polled one before it."""
        way, box = METERS[it][1], f"m/{it}/box{interval}"

        def meter(verb: str, options: str) -> subprocess.CompletedProcess[str]:
            line = f"{self.version[it]}-meter {verb} --dir m/{it} --interval {interval} {options}"
            return self.run(line, name=f"meter{it}")

        wh = f"--wh {self.plain[it][interval]}"
        if way == "submit":
            done = meter("submit", wh)
        else:
            os.mkdir(box)
            handovers = f"m/{it - 3 * (way == 'direct')}/handovers"
            for _ in range(8):
                if way == "polled":
                    meter("request", f"{wh} --handovers {handovers} --out {box}/request")
                    self.run(
                        f"{sys.executable} {self.args.source}/examples/head_end.py coap://{GATEWAY}/r {box}",
                        name=f"meter{it}",
                    )
                    if os.path.exists(f"{box}/handovers"):
                        os.replace(f"{box}/handovers", handovers)
                else:
                    for to in OPERATORS:
                        uri = meter(
                            "request", f"{wh} --handovers {handovers} --operator {to} --out {box}/request"
                        ).stdout
                        self.run(
                            f"coap-client-notls -m post -B 1 -f {box}/request -o {box}/response{to} {uri}",
                            name=f"meter{it}",
                        )
                done = meter("response", " ".join(map(str, Path(box).glob("response*"))))
                if done.returncode < 2:
                    break
            shutil.rmtree(box)
        outcome = {
            "interval": interval,
            "outcome": "saved" if done.returncode == 0 else (done.stdout + done.stderr)[-300:],
        }
        append(f"log/meter{it}.out", json.dumps(outcome) + "\n")

    def rotate(self, version: str) -> None:
        side_by_side(lambda it: self.run(f"{version} ceremony rotate --dir {Path.cwd()}/op{it} --wait 300s"), OPERATORS)
        self.note(f"the {version} rotation has ended")

    def read(self, version: str, label: str, last: int, options: str = "") -> None:
        self.run(
            f"{version} totals --from {self.when(0)} --to {self.when(last)} --csv {options}", f"totals-{label}.csv"
        )

    def audit(self, version: str, label: str, interval: int) -> None:
        receipts = [f"m/{it}/receipts/{interval}.json" for it in (1, 2, 3, 55, 56, 57, *range(115, 124))]
        self.run(f"{version} audit --wait 20 " + " ".join(f"--receipt {it}" for it in receipts), f"audit-{label}")
        self.run(f"{sys.executable} audit.py {interval} " + " ".join(receipts), f"python-audit-{label}")

    def bills(self, version: str, label: str, day: str) -> None:
        self.run(f"{version} office status", f"status-{label}")
        self.run(f"{version} office invoices --tariff tariff.toml --period {day}", f"invoices-{label}.csv")
        self.run(
            f"{version} office invoices --tariff tariff.toml --period {day} --meter 2 --json", f"invoice-{label}.json"
        )
        self.run(f"{version} office reconcile --period {day}", f"reconcile-{label}")

    def upgrade_operator(self, it: int) -> None:
        self.stop(f"node{it}", f"mirror{it}", f"anchor{it}")
        self.anchor("new", it)
        self.node("new", it)

    def before(self) -> None:
        Path("follow.py").write_text(FOLLOW)
        Path("audit.py").write_text(AUDIT)
        self.until(2)
        for it in OPERATORS:
            self.run(f"old calendar approve standing.toml --dir op{it}")
        self.until(FIRST)
        self.run("old calendar propose standing.toml --utility-key utility.key --ahead 7", "calendars-before")
        self.start("historian", "mosquitto_sub -V 5 -c -i historian -x 3600 -q 1 -t gridsum/intervals")
        self.until(6)
        for name in "feed", "auditor":
            self.service("old", name)
        self.start("old-feed", "old feed --json --first-interval 2 --state old-feed --listen 127.0.0.1:7791")
        self.start("old-follow", "old totals --follow --json")
        self.start("old-auditor", "old audit --follow --record old-record --admin-listen 127.0.0.1:7891")
        self.start("old-python", f"{sys.executable} follow.py")
        self.until(13)
        spawn(self.rotate, "old")
        self.until(42)
        self.run("old roster change --enrol joining1001.csv --utility-key utility.key", "roster-before")
        self.run("old export --interval 40 --out 40.bundle", "export-before")
        self.until(50)
        for it in 3, 5:
            self.run(
                f"old backup old{it}.backup --new-key backup{it}.key --config {Path.cwd()}/op{it}/node.toml",
                f"backup{it}",
            )
        self.audit("old", "before", 45)
        self.until(64)
        self.read("old", "before", 60)
        self.run("old history", "history-before")

    def upgrade(self) -> None:
        self.until(69)
        self.run(f"old totals --interval {69 - self.args.cutoff // self.args.interval} --wait 30")
        self.note("the nodes are stopped")
        side_by_side(self.upgrade_operator, OPERATORS)
        self.note("the nodes are new")
        self.until(72)
        for it in OPERATORS:
            os.mkdir(f"backups{it}")
            key = f"--new-key backup{it}.key" * (it not in (3, 5))
            self.run(f"new backup backups{it} {key} --config {Path.cwd()}/op{it}/node.toml")
            self.start(f"backup{it}", f"new backup --follow backups{it} --config {Path.cwd()}/op{it}/node.toml")
        spawn(self.run, "new roster change --enrol joining1002.csv --utility-key utility.key", "roster-after")
        self.until(75, 0.7 * self.args.interval)
        self.service("new", "gateway")
        self.until(78)
        self.bills("old", "before", "2027-03-01")
        self.service("new", "office")
        self.bills("new", "after", "2027-03-01")
        self.until(81)
        for name in "feed", "auditor":
            self.service("new", name)
        for turn in range(3):
            self.until(82 + turn, 0.7 * self.args.interval)
            for it, (age, way) in METERS.items():
                if age == "upgraded" and it // 3 % 3 == turn:
                    self.version[it], since = "new", int(time.time())
                    if way in ROUTES:
                        self.stop(f"meter{it}")
                        self.meter(it, since)
        self.note("the meters are upgraded")

    def after(self) -> None:
        self.until(86)
        self.stop("node3", "mirror3", "backup3")
        for folder in "op3", "run/node3":
            shutil.rmtree(folder)
        self.run("new restore old3.backup --key backup3.key", "restore")
        self.run("new calendar approve standing.toml --dir op3")
        self.node("new", 3)
        self.start("backup3", f"new backup --follow backups3 --config {Path.cwd()}/op3/node.toml")
        self.until(90)
        spawn(self.rotate, "new")
        self.read("new", "after", 60)
        self.run("new history", "history-after")
        self.run("new audit --bundle 40.bundle", "bundle-after")
        self.audit("new", "after", 45)
        self.audit("old", "between", 88)
        self.until(120)
        self.note("two operators stop, so that the restored one is needed")
        self.stop("node1", "node2")
        self.until(123)
        for it in 1, 2:
            self.stop(f"mirror{it}")
            self.node("new", it)
        self.until(LAST + 1, self.args.cutoff + 10)
        for version in "old", "new":
            self.read(version, f"end-{version}", LAST)
            self.audit(version, f"end-{version}", LAST)
            self.run(f"{version} history", f"history-end-{version}")
            self.run(f"{version} export --interval {LAST} --out {version}.bundle", f"export-end-{version}")
        for it in OPERATORS:
            self.read("new", f"operator{it}", LAST, f"--operator {it}")
        self.run("old audit --bundle new.bundle", "bundle-end")
        self.bills("new", "end-first", "2027-03-01")
        self.bills("new", "end-second", "2027-03-08")
        for label in "before", "end-second":
            self.run(
                f"new-meter statement --dir m/2 --invoice out/invoice-{label}.json", f"statement-{label}", "meter2"
            )
        for folder in "record", "old-record":
            self.run(f"new audit --record {folder} --month {self.when(0)[:7]}", folder)
        for backup in Path("backups5").glob("*.backup"):
            self.run(f"new restore {backup} --key backup5.key --root trial", "restore-end")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    for name, what in ("old", "cc2582cd's programs"), ("new", "the new programs"), ("source", "cc2582cd's source"):
        parser.add_argument(
            f"--{name}", type=lambda it: Path(it).resolve(), required=True, help=f"the folder of {what}"
        )
    for name, default in ("interval", 9), ("cutoff", 5), ("seed", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    for folder in "log", "out":
        (args.out / folder).mkdir(parents=True)
    os.chdir(args.out)
    os.umask(0o077)
    for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(PYTHONPATH=f"{args.source}/python/src", NO_COLOR="1")
    play = Play(args)
    try:
        for step in play.found, play.before, play.upgrade, play.after:
            step()
    finally:
        play.stop(*play.running)
        play.note("the end")


if __name__ == "__main__":
    main()
