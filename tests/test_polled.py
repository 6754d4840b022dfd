"""Meters with no network, which a head-end polls by DLMS/COSEM, against seven real nodes, a gateway and an office."""

import csv
import json
import random
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from itertools import combinations
from pathlib import Path

from ports import reserve_port
from programs import PATIENCE_S, ROOT, until
from town import Town

sys.path.append(str(ROOT / "examples"))
from dlms_head_end import post, visit  # noqa: E402

#: The head-end posts nothing for the first meter, gives the next five false answers at times, and serves 200.
STARVED, CHEATED, SERVED = range(1), range(1, 6), range(6, 206)
#: An interval lasts a second, and stands for three hours.
WEEK, CUTOFF_S, NOTICE = 56, 28, 30


def wh(meter: int, interval: int) -> int:
    return (500 << meter if meter in CHEATED else 21 * meter) + interval


class Liar:
    def __init__(self, gateway: str) -> None:
        self.gateway, self.random = gateway, random.Random(1)
        self.requests: list[bytes] = []
        self.answers = [b"\0"]

    def changed(self, mailbox: bytes) -> bytes:
        place = self.random.randrange(len(mailbox))
        return mailbox[:place] + bytes([mailbox[place] ^ 1 << self.random.randrange(8)]) + mailbox[place + 1 :]

    def replay(self, mailboxes: list[bytes]) -> list[bytes]:
        """Carries all, beside old and changed requests. It adds any meter's old answers to the true ones."""
        self.requests += mailboxes
        extra = self.random.choices(self.requests, k=3) + [
            self.changed(self.random.choice(mailboxes)) for _ in range(3)
        ]
        answers = post(self.gateway, extra + mailboxes)[len(extra) :]
        self.answers += answers
        return [it + self.random.choice(self.answers)[1:] for it in answers]

    def cheat(self, mailboxes: list[bytes]) -> list[bytes]:
        return [self.changed(it) if self.random.random() < 1 / 3 else it for it in self.replay(mailboxes)]

    def starve(self, mailboxes: list[bytes]) -> list[bytes]:
        return self.random.choices(self.answers, k=len(mailboxes))


def test_a_polled_fleet_gives_exact_totals_and_invoices_across_a_rotation_though_its_head_end_lies(
    tmp_path: Path,
) -> None:
    with ExitStack() as stack:
        town = Town(tmp_path, stack)
        fleet = range(SERVED.stop)
        rows = [town.run(f"gridsum-meter init --dir meter{m} --meter {m} --district Harbour") for m in fleet]
        (tmp_path / "meters.csv").write_text("".join(rows))
        first_close = int(time.time()) + 5
        start = datetime.fromtimestamp(first_close, UTC).isoformat()
        timetable = f"--interval 1s --cutoff {CUTOFF_S}s --window 1s --notice {NOTICE} --first-close {start}"
        town.ceremony("epoch0", f"--meters meters.csv {timetable}")
        town.start_operators()
        trust = "--committee epoch0/committee.toml"
        office, gateway, nobody = (f"127.0.0.1:{reserve_port()}" for _ in range(3))
        calendar = town.run("gridsum key office office.key")
        options = "--office-key office.key --call-after 1 --accept-one-disk"
        town.start("office", f"gridsum office run {trust} --listen {office} {options}")
        options = f"--tokens tokens.toml --office http://{office}"
        town.start("gateway", f"gridsum gateway {trust} --listen {gateway} {options}")
        run = f"gridsum-meter run {trust} --csv --tolerance 1 --billing"
        running = [town.start(f"meter{m}", f"{run} --dir meter{m} --mailbox {m}.sock") for m in fleet]
        port = reserve_port(fleet)
        town.start("dlms", f"{ROOT}/examples/dlms_meter.py {port} " + " ".join(f"{m}.sock" for m in fleet))
        until(lambda: all((tmp_path / f"{m}.sock").exists() for m in fleet), pause_s=0.2)
        # A new office does not start once a calendar is published.
        until(lambda: "listening on" in (tmp_path / "office.log").read_text(), pause_s=0.2)

        # The new committee takes over about a cutoff and a notice from now, which is within the week.
        town.ceremony("epoch1", "--after epoch0")
        first = int(time.time()) - first_close + 2
        week = range(first + CUTOFF_S, first + CUTOFF_S + WEEK)
        for m, process in zip(fleet, running, strict=True):
            used = [sum(wh(m, it) for it in range(first, k + 1)) for k in range(first - 1, week.stop + 2)]
            # One Wh flows each way at first, which shows that the registers count finely.
            samples = (f"{first_close + k},{it + (it > 0)},{int(it > 0)}\n" for k, it in enumerate(used, first - 1))
            print("time,import_wh,export_wh\n", *samples, sep="", end="", file=process.stdin, flush=True)

        liar, is_over = Liar(f"http://{gateway}"), threading.Event()

        def poll(meters: range, carry: Callable[[list[bytes]], list[bytes]]) -> None:
            # A reading comes in every round here, so a visit would never end by itself.
            while not is_over.wait(1):
                visit([nobody, *(f"127.0.0.1:{port + m}" for m in meters)], carry, 4)

        pool, groups = stack.enter_context(ThreadPoolExecutor(3)), (STARVED, CHEATED, SERVED)
        polls = [pool.submit(poll, *it) for it in zip(groups, (liar.starve, liar.cheat, liar.replay), strict=True)]
        stack.callback(is_over.set)
        days = f'time_zone = "UTC"\nfirst_day = 2027-03-01\nlast_day = 2027-03-07\nfirst_interval = {week.start}\n'
        (tmp_path / "week.toml").write_text(calendar + days + 'interval_hours = 3\nband = [{ name = "flat" }]\n')
        for i in range(7):
            town.run(f"gridsum calendar approve week.toml --dir operator{i}")
        town.run(f"gridsum calendar propose week.toml {trust} --utility-key utility.key --ahead 35 --wait {PATIENCE_S}")

        epochs = set()
        for k in week:
            (total,) = json.loads(
                town.run(f"gridsum totals {trust} --interval {k} --district Harbour --wait {PATIENCE_S} --json")
            )["totals"]
            # False answers may cost a reading, as silence would. The rest is exactly some cheated meters' own.
            rest = total["net_wh"] - sum(wh(m, k) for m in SERVED)
            some = combinations(CHEATED, total["counted_meters"] - len(SERVED))
            assert rest in [sum(wh(m, k) for m in it) for it in some], (k, total)
            until(lambda k=k: all((tmp_path / f"meter{m}/receipts/{k}.json").exists() for m in SERVED), pause_s=0.2)
            epochs.add(json.loads((tmp_path / f"meter{SERVED[0]}/receipts/{k}.json").read_text())["epoch"])
        assert epochs == {0, 1} and not list(tmp_path.glob("meter0/receipts/*.json"))

        (tmp_path / "tariff.toml").write_text('currency = "EUR"\nimport = { flat = 0.30 }\nexport = { "*" = 0 }\n')

        def billed() -> dict[int, int]:
            invoices = csv.DictReader(
                town.run("gridsum office invoices --tariff tariff.toml --period 2027-03-01").splitlines()
            )
            stated = (it for it in invoices if it["basis"] in ("statement", "spread") and it["kind"] == "import")
            return {int(it["meter"]): int(it["kwh"]) for it in stated}

        until(lambda: any(it.done() for it in polls) or billed().keys() >= set(SERVED), pause_s=0.2)
        assert [it.exception() for it in polls if it.done()] == []
        assert billed().items() <= {m: (sum(wh(m, k) for k in week) + 500) // 1000 for m in fleet[1:]}.items()
