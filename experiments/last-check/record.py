#!/usr/bin/env python3
"""Writes down what clients send and get back while nodes, anchors and gateways fail. README.md says how to run it."""

import argparse
import contextlib
import heapq
import http.client
import json
import multiprocessing
import os
import random
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import Any

import proofs
from proofs import Event, wire
from sites import ANCHORS, CLIENTS, GATEWAYS, OPERATORS, PORT, UPLOAD_PORT, Sites, address, run, side_by_side, spawn

# isort: split
import reference_meter

INTERVAL_S, CUTOFF_S, LEAD_S, PATIENCE_S = 25, 15, 55, 130
# How the meters that this script plays send, and how often. `three` sends once, and dies.
WAYS = {"note": 25, "receipt": 25, "all": 10, "three": 4, "late": 2, "twice": 2, "parcel": 18, "upload": 14}
THROUGH = [word for it in GATEWAYS for word in ("--gateway", f"http://{address(it)}:7300")]
# How the real programs do. `old` is the program of an earlier version.
REAL_WAYS = {
    "submit": ["submit"],
    "submit-gateway": ["submit", *THROUGH],
    "submit-http": ["submit", *THROUGH, "--transport", "http"],
    "old": ["submit"],
    "old-gateway": ["submit", *THROUGH],
    "run": ["run"],
    "run-gateway": ["run", *THROUGH],
    "mailbox": ["run", "--mailbox"],
}
REAL_EACH = 6
# Each is a kind, how many nodes it strikes, and how many anchors. Nodes' own anchors go first.
EPISODES = [
    *(("power", nodes, anchors) for nodes, anchors in [(7, 7), (7, 0), (5, 5), (3, 0), (2, 2), (0, 7), (7, 7)]),
    *(("kill", nodes, anchors) for nodes, anchors in [(2, 0), (7, 0), (4, 2), (0, 2)]),
    *(("pause", nodes, anchors) for nodes, anchors in [(2, 0), (7, 0), (0, 7)]),
    *(("cut", nodes, anchors) for nodes, anchors in [(2, 0), (0, 3)]),
    *(("wipe", nodes, anchors) for nodes, anchors in [(2, 0), (1, 1), (0, 7)]),
    ("split", 3, 0),
    ("split", 2, 0),
    ("restore", 2, 0),
]


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def fetch(host: int, port: int, path: str, body: bytes | None = None, token: str = "") -> tuple[int, bytes]:
    """A response that breaks off gives what had come."""
    link, status, got = http.client.HTTPConnection(address(host), port, timeout=6 if body else 2), 0, b""
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(link):
        headers = {"content-type": "application/octet-stream"} | ({"authorization": f"Bearer {token}"} if token else {})
        link.request("POST" if body else "GET", path, body, headers if body else {})
        response = link.getresponse()
        while more := response.read1():
            got, status = got + more, response.status if body else 0
        status = response.status
    return status, got


def seed_of(meter: int) -> bytes:
    return wire.digest("last check", wire.u64(meter))


def deal(task: tuple[list[bytes], int, int, int]) -> tuple[bytes, list[bytes]]:
    keys, meter, interval, wh = task
    dealer = reference_meter.Meter(
        seed_of(meter), meter, 2, wire.digest("keyset", wire.u32(0), wire.listed(keys)), keys
    )
    pads = list(zip(dealer.pads, reference_meter.coalitions(2), strict=True))
    tickets = [wire.digest("ticket key", *(pad for pad, who in pads if it not in who))[:16] for it in OPERATORS]
    return dealer.report(0, interval, 1, wh + 2**15)[0], tickets


class Recorder:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.pool = args, multiprocessing.Pool(2, os.nice, (10,))
        self.out, self.lock, self.over = (args.out / "record.jsonl").open("w"), threading.Lock(), threading.Event()
        self.reports: list[Event] = []
        self.due: list[tuple[float, int]] = []
        self.published: set[int] = set()
        self.served: set[tuple[int, int]] = set()
        self.sites = Sites(args.programs, self.note)
        self.link = socket.socket(type=socket.SOCK_DGRAM)
        self.link.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
        self.link.bind(("", 0))

    def note(self, what: str, **facts: Any) -> None:
        with self.lock:
            print(json.dumps({"what": what, "at": time.time(), **facts}), file=self.out)

    def close(self, interval: int) -> int:
        return self.zero + INTERVAL_S * interval

    def enrol(self) -> None:
        self.played = range(1, self.args.meters + 1)
        self.real = dict(enumerate([*REAL_WAYS] * REAL_EACH, start=self.args.meters + 1))
        small = ["Annex"] * 35 + ["Lane"] * 30
        self.districts = {
            it: small[it - 1] if it <= len(small) else f"Ward {it % 5}" for it in [*self.played, *self.real]
        }
        rows = []
        for it in self.played:
            secrets = (
                reference_meter.hash_to_scalar(f"meter {use} key", seed_of(it)) for use in ("signing", "exchange")
            )
            keys = ",".join(reference_meter.times_base(secret).hex() for secret in secrets)
            rows.append(f"{it},{self.districts[it]},household,{keys}")
        for it in self.real:
            own = ["--dir", f"meters/{it}", "--meter", it, "--district", self.districts[it]]
            rows.append(run(self.program(it), "init", *own).strip().splitlines()[-1])
        Path("meters.csv").write_text("".join(f"{it}\n" for it in rows))
        header = "meter,district,class,signing_key,exchange_key,status\n"
        Path("register.csv").write_text(header + "".join(f"{it},installed\n" for it in rows))

    def program(self, meter: int) -> str:
        return str((self.args.old if "old" in self.real[meter] else self.args.programs) / "gridsum-meter")

    def make_reports(self) -> None:
        chance = random.Random(f"reports {self.args.seed}")
        keys = [bytes.fromhex(it) for it in self.committee.terms["coalition_keys"]]
        for interval in range(self.args.intervals):
            sleep_until(self.close(interval - 3))
            rows, uploads = [], []
            for meter in self.played:
                way, wh = chance.choices([*WAYS], [*WAYS.values()])[0], chance.randint(-3000, 30000)
                moment = chance.uniform(0, 3 if chance.random() < 0.7 else CUTOFF_S - 0.2)
                moment = CUTOFF_S + chance.uniform(0.3, 2) if way == "late" else moment
                rows += [(meter, way, wh - it, moment) for it in range(1 + (way == "twice"))]
            dealt = self.pool.map(deal, [(keys, meter, interval, wh) for meter, _, wh, _ in rows], 50)
            for (meter, way, wh, moment), (body, tickets) in zip(rows, dealt, strict=True):
                report = {"n": len(self.reports), "meter": meter, "interval": interval, "wh": wh, "way": way}
                report |= {"id": wire.subject_of(body)[2].hex(), "keys": [it.hex() for it in tickets]}
                self.note("report", **report)
                report |= {"body": body, "words": set(), "tries": 0, "order": chance.sample(OPERATORS, 7)}
                self.reports.append(report)
                if way == "upload":
                    uploads.append(report)
                    continue
                with self.lock:
                    heapq.heappush(self.due, (self.close(interval) + moment, report["n"]))
            for at in range(0, len(uploads), 70):
                spawn(self.upload, uploads[at : at + 70], self.close(interval) + chance.uniform(0, CUTOFF_S - 0.5))

    def ticket(self, report: Event, host: int, counter: int, subject: bytes = b"") -> bytes:
        key = bytes.fromhex(report["keys"][self.committee.operators.index(host)])
        return wire.digest("ticket", key, subject or bytes.fromhex(report["id"]), wire.u32(counter))[:8]

    def send(self, report: Event, host: int, form: str) -> None:
        name, counter, option = bytes.fromhex(report["id"]), wire.u32(report["tries"]), b""
        if form == "parcel":
            tickets = b"".join(self.ticket(report, it, 0) for it in self.committee.operators)
            payload = b"\4\2\4\7" + tickets + report["body"]
        elif form == "report":
            payload = b"\4\0" + counter + self.ticket(report, host, report["tries"]) + report["body"]
        elif form == "poll":
            ticket = self.ticket(report, host, report["tries"], wire.digest("poll", wire.u64(report["interval"]), name))
            payload = b"\4\1" + counter + ticket + struct.pack("<QQ", report["interval"], report["meter"]) + name
            payload = payload.ljust(233, b"\0")
        else:
            keys = [bytes.fromhex(it) for it in report["keys"]]
            key = keys.pop(self.committee.operators.index(host))
            head = bytes([4, 12 if form == "note" else 11]) + counter
            head += b"".join(wire.digest("ticket", it, name, series=2)[:4] for it in keys)
            payload = head + wire.digest("relay", key, name, head, series=2)[:8] + report["body"]
            value = wire.digest("custody request", key, name, counter, series=2)[:4] + bytes(8)
            option = bytes([0xE0 | len(value)]) + (65004 - 12 - 269).to_bytes(2) + value
        start = wire.coap_request(os.urandom(2), struct.pack("<IB", report["n"], host), b"")[:-1]
        self.link.sendto(start + option + b"\xff" + payload, (address(host), 7300 if host in GATEWAYS else PORT))
        self.note("sent", n=report["n"], host=host, form=form)

    def try_once(self, report: Event) -> float | None:
        """Returns the wait for the next try. After five tags of custody, the report is not sent again."""
        way, tries, order = report["way"], report["tries"], report["order"]
        is_over = time.time() > self.close(report["interval"]) + CUTOFF_S
        if proofs.outcome(report["words"]) or (way == "three" and tries):
            return None
        report["tries"] += 1
        if len(proofs.saying(report["words"], "custody")) >= 5:
            hosts, form = order * is_over, "poll"
        elif way in ("note", "receipt") and not is_over:
            is_last = time.time() > self.close(report["interval"]) + CUTOFF_S - 2.5
            hosts, form = (order, "report") if is_last else ([order[tries % 7]], way)
        elif way == "parcel" and tries < 12:
            hosts, form = [GATEWAYS[(order[0] + tries) % 2]], "parcel"
        else:
            hosts, form = order[: {"three": 3, "twice": 7 if tries else 4}.get(way, 7)], "report"
        for host in hosts:
            self.send(report, host, form)
        return 4 if is_over else 1.5

    def keep_sending(self) -> None:
        while True:
            with self.lock:
                due = heapq.heappop(self.due) if self.due and self.due[0][0] <= time.time() else None
            if not due:
                time.sleep(0.003)
            elif wait := self.try_once(self.reports[due[1]]):
                with self.lock:
                    heapq.heappush(self.due, (time.time() + wait, due[1]))

    def listen(self) -> None:
        while True:
            token, payload = wire.coap(self.link.recv(2000))
            if len(token) == 5 and len(payload) > 2:
                number, host = struct.unpack("<IB", token)
                self.note("got", n=number, host=host, payload=payload.hex())
                report = self.reports[number]
                report["words"].update(proofs.of_datagram(self.committee, report, host, payload))

    def post(self, reports: list[Event], host: int, token: str) -> tuple[int, bytes]:
        interval = reports[0]["interval"]
        body = struct.pack("<BQ?H", 4, interval, time.time() > self.close(interval) + CUTOFF_S, len(reports))
        body += b"".join(self.ticket(it, host, 0) for it in reports)
        body += b"".join(struct.pack("<H", len(it["body"])) + it["body"] for it in reports)
        return fetch(host, UPLOAD_PORT, "/v1/reports", body, token)

    def upload(self, reports: list[Event], moment: float) -> None:
        def to(host: int) -> None:
            while not all(proofs.outcome(it["words"]) for it in reports):
                began = time.time()
                status, frames = self.post(reports, host, Path(f"token{host}.{CLIENTS}").read_text().strip())
                numbers = [it["n"] for it in reports]
                self.note("upload", host=host, began=began, reports=numbers, status=status, frames=frames.hex())
                for number, word in proofs.of_upload(self.committee, reports, host, frames):
                    self.reports[number]["words"].add(word)
                time.sleep(1)

        sleep_until(moment)
        side_by_side(to, OPERATORS)

    def play_real(self, meter: int) -> None:
        way, chance = self.real[meter], random.Random(f"real {self.args.seed} {meter}")
        os.mkdir(memory := os.path.abspath(f"meters/run{meter}"), 0o700)
        command = ["env", f"RUNTIME_DIRECTORY={memory}", self.program(meter), *REAL_WAYS[way]]
        command += [*[f"meters/{meter}.sock"] * (way == "mailbox"), "--dir", f"meters/{meter}", "--json"]
        out, log = open(f"meters/{meter}.out", "a"), open(f"logs/meter-{meter}-{way}.log", "a")  # noqa: SIM115
        taken, children, daemon = 5_000_000, [], None
        if REAL_WAYS[way][0] == "run":
            sleep_until(self.close(-1) - 1)
            command += ["--csv", "--tolerance", "2"]
            daemon = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=out, stderr=log, text=True)
            print(f"time,import_wh,export_wh\n{self.close(-1) - 1},{taken - 1},0", file=daemon.stdin, flush=True)
            sleep_until(self.close(-1))
            print(f"{self.close(-1)},{taken},0", file=daemon.stdin, flush=True)
        for interval in range(self.args.intervals):
            taken += (wh := chance.randint(1, 30000))
            sleep_until(self.close(interval) + (0 if daemon else chance.uniform(0, 4)))
            self.note("handed", meter=meter, interval=interval, wh=wh, way=way)
            if daemon:
                print(f"{self.close(interval)},{taken},0", file=daemon.stdin, flush=True)
                continue
            children = [it for it in children if it.poll() is None]
            own = ["--interval", str(interval), "--wh", str(wh), "--timeout", str(PATIENCE_S)]
            children.append(subprocess.Popen([*command, *own], stdout=out, stderr=log))
        self.over.wait()

    def poll_mailbox(self, meter: int) -> None:
        def exchange(answers: bytes) -> bytes:
            with socket.socket(socket.AF_UNIX) as link:
                link.connect(f"meters/{meter}.sock")
                link.sendall(answers)
                link.shutdown(socket.SHUT_WR)
                return link.makefile("rb").read()

        gateway = 0
        while not self.over.wait(1):
            with contextlib.suppress(OSError):
                if requests := exchange(b""):
                    status, got = fetch(
                        GATEWAYS[gateway], 7300, "/v1/mailboxes", struct.pack("<H", len(requests)) + requests
                    )
                    self.note(
                        "visit", meter=meter, host=GATEWAYS[gateway], status=status, sizes=[len(requests), len(got)]
                    )
                    if status != 200:
                        gateway = 1 - gateway
                    elif got[2:]:
                        exchange(got[2:])

    def read(self, host: int, interval: int, is_last: bool = False) -> bool:
        for part in "", "/entries":
            began, (status, body) = time.time(), fetch(host, PORT, f"/v1/intervals/{interval}{part}")
            facts = {"host": host, "interval": interval, "part": part, "began": began, "is_last": is_last}
            self.note("read", status=status, body=body.hex() * (status == 200), **facts)
            if status != 200:
                return False
            self.published.update([interval] * (host not in self.args.liars))
        self.served.add((host, interval))
        return True

    def keep_reading(self, host: int) -> None:
        while not self.over.wait(0.4):
            closed = range(min(self.args.intervals, int((time.time() - self.zero) // INTERVAL_S) + 1))
            lacking = [it for it in closed if (host, it) not in self.served]
            for interval in (
                lacking[-2:] + lacking[:-2][:1] + random.sample(closed, random.random() < 0.1 * bool(closed))
            ):
                self.read(host, interval)

    def keep_auditing(self) -> None:
        for interval in range(self.args.intervals):
            while interval not in self.published:
                time.sleep(1)
            time.sleep(3)
            receipts = sorted(Path("meters").glob(f"*/receipts/{interval}.json"))
            for programs in (self.args.programs, self.args.old)[interval % 2 :][:1]:
                words = ["--interval", interval] if not receipts or interval % 3 else ["--receipt", receipts[0]]
                began = time.time()
                done = subprocess.run([programs / "gridsum", "audit", *map(str, words)], capture_output=True, text=True)
                self.note(
                    "audit",
                    interval=interval,
                    began=began,
                    code=done.returncode,
                    said=(done.stdout + done.stderr)[-400:],
                )

    def change_tokens(self) -> None:
        """Adds a token to a running node, and revokes it. Each time it tries the token after the three seconds."""
        for turn in range(self.args.intervals):
            sleep_until(self.close(turn) + CUTOFF_S)
            host = [it for it in OPERATORS if it not in self.args.liars][turn % 5]
            lines = run(self.sites.gridsum, "token", "guest", "--may-upload", "--out", f"guest{turn}")
            for is_valid in True, False:
                with self.sites.locks[host]:
                    began, settings = time.time(), Path(f"disk{host}/op/node.toml")
                    text = settings.read_text()
                    settings.with_suffix(".new").write_text(text + lines if is_valid else text.replace(lines, ""))
                    run("sync", settings.with_suffix(".new"))
                    settings.with_suffix(".new").rename(settings)
                    run("sync", settings.parent)
                time.sleep(3)
                report = next(it for it in self.reports if (it["interval"], it["way"]) == (turn, "upload"))
                status = self.post([report], host, Path(f"guest{turn}").read_text().strip())[0]
                self.note("token", host=host, began=began, is_valid=is_valid, status=status)

    def strike_operators(self) -> None:
        """One episode at a time: in a burst, across a cutoff or in the vote. Liars leave less room for lost disks."""
        chance, interval, liars = random.Random(f"faults {self.args.seed}"), 1, self.args.liars
        for kind, nodes, anchors in (it for _ in range(9) for it in chance.sample(EPISODES, len(EPISODES))):
            order = chance.sample([it for it in OPERATORS if it not in liars], 7 - len(liars)) + liars
            nodes = min(nodes, 2 - len(liars)) if nodes <= 2 else nodes
            moment = chance.choice([chance.uniform(1, 3), chance.uniform(1, 3), CUTOFF_S + chance.uniform(-2, 0.4)])
            moment = chance.uniform(1, 3) if (kind, nodes) == ("power", 7) else moment
            hosts = order[:nodes] + [ANCHORS + it for it in order[:anchors]]
            # A power cut that outlasts the cutoff leaves no meter the time to make up for what it lost.
            seconds = CUTOFF_S if kind == "power" and nodes > 2 else chance.choice([0.3, 2, 6, 14])
            if interval >= self.args.intervals - 1 or not hosts:
                continue
            sleep_until(self.close(interval) + moment)
            self.sites.strike(kind, hosts, seconds)
            # The next waits until all is out. After a lost disk, that includes the intervals that were open.
            last = int((time.time() + (10 if kind in ("wipe", "restore") else 0) - self.zero) // INTERVAL_S)
            end = time.time() + PATIENCE_S
            while min(last, self.args.intervals - 1) not in self.published and time.time() < end:
                time.sleep(0.2)
            interval = int((time.time() - self.zero) // INTERVAL_S) + 1

    def strike_gateways(self) -> None:
        chance = random.Random(f"gateways {self.args.seed}")
        for interval in range(1, self.args.intervals - 1):
            sleep_until(self.close(interval) + chance.uniform(0, 6))
            kind = ["kill", "pause", "wipe", "cut"][interval % 4]
            self.sites.strike(kind, [chance.choice(GATEWAYS)], chance.choice([0.3, 3, 12]))

    def play(self) -> None:
        self.enrol()
        self.zero = round(time.time() + LEAD_S)
        self.sites.found(self.zero, INTERVAL_S, CUTOFF_S, self.args.liars)
        self.committee, intervals = self.sites.committee, range(self.args.intervals)
        facts = {"committee": self.sites.file.read_text(), "districts": self.districts, "liars": self.args.liars}
        self.note("plan", closes=[self.close(it) for it in intervals], cutoff_s=CUTOFF_S, seed=self.args.seed, **facts)
        for work in self.make_reports, self.keep_sending, self.listen, self.change_tokens:
            spawn(work)
        for host in OPERATORS:
            spawn(self.keep_reading, host)
        for meter, way in self.real.items():
            spawn(self.play_real, meter)
            if way == "mailbox":
                spawn(self.poll_mailbox, meter)
        auditor = spawn(self.keep_auditing)
        side_by_side(lambda it: it(), [self.strike_operators, self.strike_gateways])
        sleep_until(self.close(intervals[-1]) + CUTOFF_S + 8)
        end = time.time() + PATIENCE_S
        while time.time() < end and (
            auditor.is_alive() or self.due or len(self.outcomes()) < len(self.real) * len(intervals)
        ):
            time.sleep(2)
        for host in set(OPERATORS) - set(self.args.liars):
            for interval in intervals:
                self.read(host, interval, is_last=True)
            self.note("evidence", host=host, body=fetch(host, PORT, "/v1/evidence")[1].decode())
        for (meter, interval), said in self.outcomes().items():
            path = Path(f"meters/{meter}/receipts/{interval}.json")
            receipt = json.loads(path.read_text()) if path.exists() else None
            self.note("claim", meter=meter, interval=interval, outcome=said, receipt=receipt)
        lies = sum(int(it) for path in Path().glob("disk?/op/lies.log") for it in path.read_text().split()[1::3])
        self.note("end", lies=lies, panics=[it.name for it in Path("logs").iterdir() if b"panicked" in it.read_bytes()])
        with self.lock:
            self.out.flush()
            os._exit(0)

    def outcomes(self) -> dict[tuple[int, int], str]:
        lines = (
            (it, json.loads(line)) for it in self.real for line in Path(f"meters/{it}.out").read_text().splitlines()
        )
        return {(meter, it["interval"]): it["outcome"] for meter, it in lines if "outcome" in it}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("out", type=Path, help="a new folder for the record and the logs")
    add("--programs", type=Path, default="target/release", help="the folder of the release programs")
    add("--old", type=Path, help="that of an earlier version, for some meters and audits")
    add("--seed", type=int, default=0)
    add("--meters", type=int, default=2000)
    add("--intervals", type=int, default=40)
    add("--liars", type=int, nargs="*", default=[], help="the operators that lie throughout")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    args.out, args.programs, args.old = (it.resolve() for it in (args.out, args.programs, args.old or args.programs))
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if args.inside:
        os.environ.update(GRIDSUM_LAB_NO_MIRROR="1", GRIDSUM_LAB_NO_ANCHOR="1", NO_COLOR="1")
        for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
            del os.environ[name]
        threading.excepthook = lambda it: (traceback.print_exception(it.exc_value), os._exit(2))
        run("cc", "-O2", "-o", args.inside / "switch", "tests/promises/switch.c")
        os.chdir(args.inside)
        os.symlink(args.out / "logs", "logs")
        Recorder(args).play()
    (args.out / "logs").mkdir(parents=True)
    work = tempfile.mkdtemp(prefix="gridsum-last-check-", dir="/dev/shm")
    try:
        apart = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        return subprocess.run([*apart, sys.executable, *sys.argv, "--inside", work]).returncode
    finally:
        shutil.rmtree(work, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
