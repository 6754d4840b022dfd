"""The story of the cases `months*`: the runbooks' changes of the committee and of the roster, in a seeded order.

Meters, gateways, the office, `roster sync`, a feed and an auditor run throughout.
New meters and readers join with the newest committee file. Whatever is missing at the end is a chore that failed.
"""

import datetime
import json
import random
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bills import open_office
from network import run
from real import NEWCOMER, WAYS, Deployment
from stage import Fault

HEADER = "meter,district,class,signing_key,exchange_key,status"
WEEKS = ("2027-03-01", "2027-03-08")
TARIFF = 'currency = "EUR"\n[import]\n"*" = 0.3\n[export]\n"*" = 0.1\n'
# Operators look at the rows that wait once in so many intervals, which is longer than an overlap.
APPROVAL_INTERVALS = 7
PATIENCE_INTERVALS = 30


def play_months(deployment: Deployment) -> None:
    Months(deployment).play()


class Months:
    def __init__(self, deployment: Deployment) -> None:
        self.it: Any = deployment
        self.stage, self.case, self.folder = deployment.stage, deployment.case, deployment.folder
        self.rows = {int(row.split(",")[0]): row for row in (self.folder / "meters.csv").read_text().split()}
        self.billed = set(self.rows)
        # By meter, the line that the utility has dated, and the one that the registers have beside an installed device.
        self.dated: dict[int, str] = {}
        self.registered: dict[int, str] = {}
        self.writing = threading.Lock()
        self.members, self.epoch = list(range(1, 8)), 0
        self.feeds: list[Path] = []

    def play(self) -> None:
        chance = random.Random(f"months {self.it.seed}")
        self.victims = chance.sample(sorted(self.rows)[1:], 4)
        self.write_files()
        self.start("auditor", "audit", "--follow", "--json", "--record", "record", "--committee", self.it.committee)
        open_office(self.it, len(WEEKS))
        self.start_sync()
        self.start_feed(self.it.committee)
        self.stage.spawn(self.keep_approving)
        committee = [self.rotate, self.rotate, self.rotate, self.replace_member]
        roster = [self.swap, self.swap, self.steal_key, self.add_homes, self.remove_home]
        lanes = [[(chance.uniform(0, 5), step) for step in chance.sample(it, len(it))] for it in (committee, roster)]
        for thread in [self.stage.spawn(self.work_through, lane) for lane in lanes]:
            thread.join()
        for thread in self.it.threads:
            thread.join()
        self.expect_nothing_missing()

    def work_through(self, steps: list[tuple[float, Callable[[], None]]]) -> None:
        for pause, step in steps:
            self.stage.sleep_until(self.stage.now() + pause * self.case.interval_s)
            with self.it.chore(f"`{step.__name__}` from interval {self.now()}"):
                step()
                assert self.now() < self.case.intervals, "it outlasted the case"

    def rotate(self) -> None:
        self.begin_epoch(self.it.rotate(self.members, self.epoch + 1))

    def replace_member(self) -> None:
        self.members = [*range(1, 7), NEWCOMER]
        exchange = f"epoch{self.epoch + 1}"
        self.it.ceremony(exchange, self.members, "--after", "machines/1")
        self.it.install(NEWCOMER)
        self.stage.start([NEWCOMER])
        fingerprint = json.loads(self.it.gridsum("ceremony", "finish", "--exchange", exchange, "--json"))["fingerprint"]
        file = f"{exchange}/committee.toml"
        self.it.gridsum("epoch", "approve", file, "--dir", "machines/7", "--fingerprint", fingerprint)
        self.begin_epoch(first := self.it.await_handover(file))
        self.it.watch.follow(NEWCOMER, first)
        self.stage.schedule(Fault("stop", [7], self.stage.now()))

    def begin_epoch(self, first: int | None) -> None:
        assert first is not None, "there was no handover"
        self.epoch += 1
        self.ask("totals", "--interval", first + 1, "--wait", PATIENCE_INTERVALS * self.case.interval_s)
        self.start_feed(self.newest_file())

    def swap(self) -> None:
        meter, visit = self.victims.pop(), self.now() + APPROVAL_INTERVALS + 2 * self.case.notice + 1
        row = self.it.make_key(meter, "Harbour", device := f"{meter}-new")
        self.registered[meter], self.dated[meter] = f"{row},planned", f"{row},planned,{self.during(visit)}"
        self.write_files()
        self.it.switch_off(meter, visit - 1)
        self.stage.sleep_until(self.case.close_of(visit - 1))
        self.it.switch_on(meter, visit + 1, device, self.newest_file())
        self.rows[meter] = row
        del self.registered[meter], self.dated[meter]
        self.write_files()

    def steal_key(self) -> None:
        meter = self.victims.pop()
        self.sync.terminate()
        row = self.rows[meter] = self.it.make_key(meter, "Harbour", device := f"{meter}-new")
        self.write_files()
        (self.folder / "changes.csv").write_text(f"{row}\n")
        change = ["--enrol", "changes.csv", "--at-once", "--utility-key", "utility.key"]
        # If the row waits for approval, it must be adopted without another command.
        self.start("theft", "roster", "change", *change, "--committee", self.it.committee).wait()
        first = self.await_row(lambda change: row.split(",")[3] in json.dumps(change))
        self.start_sync()
        self.it.switch_off(meter, first - 1)
        self.it.switch_on(meter, max(first, self.now() + 2), device, self.newest_file())

    def add_homes(self) -> None:
        date, homes = self.now() + APPROVAL_INTERVALS + self.case.notice, range(1002, 1002 + len(WAYS))
        rows = {meter: self.it.make_key(meter, "Harbour") for meter in homes}
        self.registered |= {meter: f"{row},installed" for meter, row in rows.items()}
        self.dated |= {meter: f"{row},,{self.during(date)}" for meter, row in rows.items()}
        self.write_files()
        first = self.await_row(lambda change: any(it["meter"] == str(homes[0]) for it in change.get("enrol", ())))
        file = self.newest_file()
        self.it.changes.append({"holds_from": first, "enrolled": [(it, "Harbour") for it in homes], "removed": []})
        for meter in homes:
            self.it.switch_on(meter, max(first, self.now() + 2), committee=file, ways=WAYS)
        self.expect_by(date, first)

    def remove_home(self) -> None:
        meter, date = self.victims.pop(), self.now() + APPROVAL_INTERVALS + self.case.notice + 2
        row = self.rows[meter]
        self.registered[meter], self.dated[meter] = f"{row},removed", f"{row},removed,{self.during(date)}"
        self.billed.remove(meter)
        self.write_files()
        self.it.switch_off(meter, date - 1)
        first = self.await_row(lambda change: str(meter) in change.get("remove", ()))
        self.it.changes.append({"holds_from": first, "enrolled": [], "removed": [meter]})
        assert first >= date, f"it is dated {date}, and holds from {first}"
        self.expect_by(date, first)

    def expect_by(self, date: int, first: int) -> None:
        """An announcement cannot be foreseen, and takes an interval. So may each liar."""
        liars = sum(len(fault.nodes) for fault in self.case.faults if fault.kind == "lie")
        assert first <= date + 1 + liars, f"it is dated {date}, and holds from {first}"

    def keep_approving(self) -> None:
        while self.stage.sleep_until(self.stage.now() + APPROVAL_INTERVALS * self.case.interval_s):
            for operator in self.members:
                config = ["--config", f"machines/{operator}/node.toml", "--confirmed"]
                if code := json.loads(self.it.gridsum("roster", "review", *config, "--json")).get("fingerprint"):
                    # This fails if the rows have just changed, and the operator then looks again next time.
                    self.start("approvals", "roster", "approve", *config, "--fingerprint", code).wait()

    def expect_nothing_missing(self) -> None:
        with self.it.chore("saving every reading of the meters that run"):
            unsaved = [it for it in self.it.claims if "began" not in it and it["outcome"] != "saved"]
            assert not unsaved, [(it["meter"], it["interval"], it["outcome"]) for it in unsaved[:12]] + [len(unsaved)]
        for path in self.feeds:
            with self.it.chore(f"every interval in {path.stem}"):
                missing = set(self.case.played) - {it["interval"] for it in lines_of(path.read_text())}
                assert not missing, sorted(missing)
        with self.it.chore("an audit of every interval"):
            audits = lines_of((self.folder / "logs/auditor.out").read_text())
            missing = set(self.case.played) - {it["interval"] for it in audits if it["outcome"] == "passed"}
            assert not missing, sorted(missing)
        (self.folder / "tariff.toml").write_text(TARIFF)
        for week in WEEKS:
            with self.it.chore(f"an invoice for every home from {week}"):
                options = ["--tariff", "tariff.toml", "--period", week, "--database", "office.sqlite", "--json"]
                invoiced = {int(it["meter"]) for it in lines_of(self.it.gridsum("office", "invoices", *options))}
                assert self.billed <= invoiced, sorted(self.billed - invoiced)

    def write_files(self) -> None:
        with self.writing:
            gone = {meter for meter, line in self.registered.items() if line.endswith("removed")}
            installed = [f"{row},installed" for meter, row in self.rows.items() if meter not in gone]
            wanted = [f"{HEADER},from", *(f"{row},," for row in self.rows.values()), *self.dated.values()]
            for name, lines in {"register": [HEADER, *installed, *self.registered.values()], "wanted": wanted}.items():
                (self.folder / "draft").write_text("\n".join(lines) + "\n")
                (self.folder / "draft").rename(self.folder / f"{name}.csv")

    def await_row(self, is_it: Callable[[Any], bool]) -> int:
        """The interval from which a change holds."""
        last = self.now() + PATIENCE_INTERVALS
        while not (found := [it for it in lines_of(self.ask("history", "--json")) if is_it(it["change"])]):
            assert self.now() < last and self.stage.sleep_until(self.stage.now() + 1), "its row is not adopted"
        return int(found[0]["holds_from"])

    def start_sync(self) -> None:
        options = ["--follow", "--utility-key", "utility.key", "--committee", self.it.committee]
        self.sync = self.start("sync", "roster", "sync", "wanted.csv", *options)

    def start_feed(self, committee: Path) -> None:
        name, listen = f"feed-{self.epoch}", f"127.0.0.1:{7790 + self.epoch}"
        options = ["--json", "--state", name, "--first-interval", 0, "--listen", listen, "--committee", committee]
        self.start(name, "feed", *options)
        self.feeds.append(self.folder / f"logs/{name}.out")

    def start(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        with (self.folder / f"logs/{name}.out").open("a") as out, (self.folder / f"logs/{name}.log").open("a") as log:
            return subprocess.Popen([self.stage.gridsum, *map(str, words)], cwd=self.folder, stdout=out, stderr=log)

    def ask(self, *words: object) -> str:
        return str(run(self.stage.gridsum, *words, "--committee", self.it.committee))

    def newest_file(self) -> Path:
        path = Path(self.folder / f"committee-{self.stage.now():.3f}.toml")
        path.write_text(self.ask("history", "--newest-committee"))
        return path

    def now(self) -> int:
        """The interval that is under way."""
        return int(self.stage.now() // self.case.interval_s) + 1

    def during(self, interval: int) -> str:
        moment = self.stage.zero + self.case.close_of(interval) - 1
        return datetime.datetime.fromtimestamp(moment, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def lines_of(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines() if line.endswith("}")]
