"""Times what users call, by the command, the API, Python and the page, and checks each answer.

    roster      a made-up network: its districts, a ceremony of four, and the commands that read the whole roster
    history     thirty days of made-up totals, from the real read API
    interval    one interval of four real operators: its audit, export and lists, and the silent meters

Run it with the Python of .tools/venv. BIN names the folder of the programs (default: target/release).
It needs Linux, and ports 7400 to 8500 of 127.0.0.1. See journal/timing-every-feature.md.
"""

import argparse
import csv
import io
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, chdir, contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TypeVar

import gridsum
import pandas as pd
import requests
from playwright.sync_api import sync_playwright
from programs import started

BIN = Path(os.environ.get("BIN", Path(__file__).parents[2] / "target/release")).resolve()
OPERATORS = range(4)
# Only each operator's first worker runs, so that one machine can hold a committee with a long roster.
WORKERS = 64
PATIENCE_S = 1800
T = TypeVar("T")
Mark = tuple[float, int]
cleanup = ExitStack()


def main() -> None:
    parts = {"roster": time_roster, "history": time_history, "interval": time_interval}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=parts)
    parser.add_argument("size", type=int, help="how many meters, or for history districts")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    random.seed(args.seed)
    os.environ.update(GRIDSUM_ALLOW_LAB_KEYS="1", GRIDSUM_COMMITTEE="committee.toml", TZ="UTC")
    with tempfile.TemporaryDirectory() as folder, chdir(folder), cleanup:
        parts[args.part](args.size)


def time_roster(meters: int) -> None:
    keys = write_network(meters)
    command("districts, the first", "districts network.csv --first --out plan")
    assert count_rows("plan/districts.csv") == meters
    command("districts, with the roster", "districts network.csv --roster plan/districts.csv --out again")
    subprocess.run(["cmp", "plan/districts.csv", "again/districts.csv"], check=True)
    shutil.rmtree("again")
    os.remove("network.csv")
    hold_ceremony()
    with timed("four first workers start"):
        start_nodes()
    command("roster show", "roster show").rename("wanted.csv")
    assert count_rows("wanted.csv") == meters
    with open("wanted.csv") as rows:
        row = f"N1,{next(csv.DictReader(rows))['district']},household,{keys[0]}\n"
    Path("row.csv").write_text(row)
    with open("wanted.csv", "a") as wanted:
        wanted.write(row)
    for name, words in {"change": "change --enrol row.csv", "sync": "sync wanted.csv"}.items():
        command(f"roster {name} of one row, a dry run", f"roster {words} --utility-key utility.key --dry-run")
        assert "1 added, 0 removed, 0 moved" in Path("command.log").read_text() + Path("command.out").read_text()
    command("history", "history")
    command("status", "status", codes=(0, 1))
    command("backup", "backup node.backup --config node0/node.toml --new-key backup.key")
    os.rename("node0", "lost")
    command("restore", "restore node.backup --key backup.key")
    subprocess.run(["cmp", "lost/roster.bin", "node0/roster.bin"], check=True)


def write_network(meters: int) -> list[str]:
    """Transformers of very uneven sizes, and meters in no order. They share a thousand pairs of keys."""
    lab("scenario --out town --meters 1000")
    lab("lab utility town --out town")
    keys = [line.split(",", 3)[3] for line in Path("town/roster.csv").read_text().splitlines()[1:]]
    places = [f"TX-{random.getrandbits(40):X},F{at // 9},S{at // 63},R{at // 3150}" for at in range(meters // 55)]
    weights = [random.lognormvariate(0, 1) for _ in places]
    with open("network.csv", "w") as file:
        file.write("meter,transformer,feeder,substation,region,class,signing_key,exchange_key\n")
        for at, place in enumerate(random.choices(places, weights, k=meters)):
            file.write(f"E{at * 6_180_339_887_498_949 % 10**16:016},{place},household,{keys[at % 1000]}\n")
    return keys


def hold_ceremony() -> None:
    close = datetime.fromtimestamp((time.time() // 900 + 8) * 900, UTC)
    terms = f"--operators 4 --utility-key utility.key --meters plan/districts.csv --first-close {close:%FT%TZ}"
    host = start(
        "host", f"gridsum ceremony host --url http://127.0.0.1:8500 --exchange x {terms} --allow-long-handover"
    )
    with timed("ceremony host, until it invites"):
        relay = heard("host", r"ceremony join (\S+)")
    began, joins = mark(), []
    for i in OPERATORS:
        ports = (7400 + 2 * i + 8 * worker for worker in range(WORKERS))
        places = " ".join(
            f"--url http://127.0.0.1:{port} --peer-address 127.0.0.1:{port + 1} "
            f"--upload-url http://127.0.0.1:{port + 520}"
            for port in ports
        )
        options = f"--dir node{i} --name O{i} {places} --register {Path.cwd()}/plan/districts.csv --keys-copied"
        joins.append(start(f"join{i}", f"gridsum ceremony join {relay} {options} --no-anchor --allow-long-handover"))
    codes = [heard(f"join{i}", "your code: (.*)") for i in OPERATORS]
    for i, join in enumerate(joins):
        assert join.stdin
        print(*codes[:i], *codes[i + 1 :], sep="\n", file=join.stdin, flush=True)
    finish("ceremony join, four at once", joins[0], "join0", began)
    finish("ceremony host, from then on", host, "host", began)
    assert not any(join.wait() for join in joins)
    shutil.copy("x/committee.toml", ".")


def time_history(districts: int) -> None:
    start("past", f"gridsum-lab past --out committee.toml --days 40 --districts {districts}")
    url = heard("past", r"Control room: (\S+)")
    names = [f"District {number:0{max(3, len(str(districts)))}}" for number in range(1, districts + 1)]
    rows = (f"{name},F{at // 9},S{at // 63}\n" for at, name in enumerate(names))
    Path("areas.csv").write_text("district,feeder,substation\n" + "".join(rows))
    name, end = random.choice(names[2:]), datetime.now(UTC).date() - timedelta(days=1)
    until, day, month = (f"{end - timedelta(days=days)}T00:00Z" for days in (0, 1, 30))
    cases = [
        ("one interval", f"{end - timedelta(days=1)}T23:45Z", {}),
        ("a day", day, {}),
        ("a day, added up", day, {"per": "day"}),
        ("a day of areas", day, {"areas": "areas.csv"}),
        ("a day of areas, added up", day, {"areas": "areas.csv", "per": "day"}),
        ("30 days of one district", month, {"district": name}),
        ("30 days of one district, added up", month, {"district": name, "per": "day"}),
    ]
    for case, since, options in cases:
        wh = read_everywhere(case, url, {"from": since, "to": until, "tz": "UTC", **options})
    time_page(name, month[:10], f"{end - timedelta(days=1)}", wh)


def read_everywhere(case: str, url: str, query: dict[str, str]) -> int:
    """All who answer must give the same sum. Each time includes making and signing the totals."""
    sums = set()
    if "areas" not in query:
        with timed(f"{case}: API"):
            answer = requests.get(f"{url}/v1/{'energy' if 'per' in query else 'totals'}.csv", query, timeout=PATIENCE_S)
        if answer.status_code == 400:
            print(f"    refused: {answer.json()['detail']}")
        else:
            sums.add(pd.read_csv(io.BytesIO(answer.content)).net_wh.sum())
    options = (f"--{key}={value}" for key, value in query.items())
    sums.add(pd.read_csv(command(f"{case}: command", "totals --csv", *options), usecols=["net_wh"]).net_wh.sum())
    with timed(f"{case}: Python"):
        client = gridsum.Client("committee.toml")
        read = client.energy if "per" in query else client.totals
        table = read(query.get("district"), start=query["from"], end=query["to"], tz="UTC", areas=query.get("areas"))
    assert sums == {table.net_wh.sum()} != {0}, sums
    return int(sums.pop())


def time_page(name: str, first_day: str, last_day: str, month_wh: int) -> None:
    command("page", "page --areas areas.csv --out page")
    server = ["python3", "-m", "http.server", "-b", "127.0.0.1", "-p", "HTTP/1.1", "-d", "page", "8500"]
    cleanup.enter_context(started(*server, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    eventually(lambda: requests.get("http://127.0.0.1:8500", timeout=5).ok)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(1000 * PATIENCE_S)
        with timed("page: open"):
            page.goto("http://127.0.0.1:8500")
            page.wait_for_selector(".system data")
        with timed("page: then the last week of the system"):
            page.wait_for_selector(".days[aria-busy=false]")
        with timed("page: every area against its usual"):
            page.get_by_role("button", name="Table").click()
            page.wait_for_selector("text=Fetching what is usual")
            page.wait_for_selector("text=Fetching what is usual", state="detached")
        with timed("page: 30 days of one district, added up"):
            page.goto(f"http://127.0.0.1:8500/#district={name}&energy=district&first={first_day}&last={last_day}")
            page.wait_for_selector("text=Verified here: 2,880 of 2,880")
        shown = page.eval_on_selector_all(".days data", "days => days.map(day => Number(day.value))")
        assert sum(shown) == month_wh


def time_interval(meters: int) -> None:
    cutoff_s = 6 + meters // 10_000
    timing = f"--interval-s 900 --cutoff-s {cutoff_s} --burst spread --window-s {cutoff_s * 0.6}"
    lab(f"scenario --out town --meters {meters} {timing} --dying 0 --silent 0.02 --seed {random.getrandbits(32)}")
    lab("fleet town --operators 4 --state fleet --prepare-only")
    hosts = ",".join(f"127.0.0.1:{7400 + 2 * i}:{7401 + 2 * i}:{7920 + 2 * i}" for i in OPERATORS)
    prepare = f"lab prepare town --operators 4 --hosts {hosts} --state state --index"
    for i in OPERATORS:
        lab(f"{prepare} {i}")
    zero_ms = 1000 * (int(time.time()) + 10 + meters // 50_000)
    for i in OPERATORS:
        lab(f"{prepare} {i} --zero-at {zero_ms} --dir node{i}")
    shutil.copy("node0/committee.toml", ".")
    start_nodes()
    lab("fleet town --operators 4 --state fleet --committee committee.toml --batched --out record")
    readings = pd.read_csv("town/readings.csv", dtype={0: str})
    finish(None, start("command", "gridsum totals --interval 0 --wait 300"), "command")

    assert pd.read_csv(command("totals", "totals --csv")).counted_meters.iloc[:-1].sum() == len(readings)
    command("audit", "audit --interval 0")
    command("export", "export --interval 0 --out 0.bundle")
    command("audit of the bundle", "audit --bundle 0.bundle")
    command("audit --flapping", "audit --interval 0 --flapping")
    with timed("audit --follow, its first line"):
        auditor = start("auditor", "gridsum audit --follow --record audits --admin-listen 127.0.0.1:8499")
        heard("auditor", "(Interval 0 passed)")
    auditor.kill()
    with timed("audit: Python"):
        assert gridsum.Client("committee.toml").audit(0).passed
    for route in [f"meters/{readings.iloc[-1, 0]}", "coverage", "entries", "stubs"]:
        with timed(f"API, {route.split('/')[0]}"):
            requests.get(f"http://127.0.0.1:7400/v1/intervals/0/{route}", timeout=PATIENCE_S).raise_for_status()
    finish(None, start("command", "gridsum key office office.key"), "command")
    with timed("the office's first start, and its first list"):
        trial = "--accept-one-disk --begin-journal --listen 127.0.0.1:0 --admin-listen 127.0.0.1:8500"
        start("office", f"gridsum office run --office-key office.key {trial}")
        eventually(lambda: start("command", "gridsum office silent").wait() == 0)
    assert count_rows(command("office silent", "office silent --csv")) == meters - len(readings)
    json.loads(command("mesh", f"mesh --meters {meters // 100} --kbit-s 150 --json").read_text())


def start_nodes() -> None:
    for i in OPERATORS:
        for role in ("node", "mirror"):
            start(f"{role}{i}", f"gridsum {role} --config node{i}/node.toml")
    for i in OPERATORS:
        heard(f"node{i}", "(seated)")
    eventually(lambda: start("command", "gridsum history").wait() == 0)


def start(name: str, words: str, *more: str) -> subprocess.Popen[str]:
    program, *options = words.split()
    env = os.environ | {"RUNTIME_DIRECTORY": str(Path.cwd() / "run" / name)}
    with open(f"{name}.out", "w") as out, open(f"{name}.log", "w") as log:
        streams = {"stdin": subprocess.PIPE, "stdout": out, "stderr": log}
        return cleanup.enter_context(started(BIN / program, *options, *more, env=env, **streams))


def finish(
    label: str | None, process: subprocess.Popen[str], name: str, began: Mark = (0, 0), codes: tuple[int, ...] = (0,)
) -> None:
    """Prints the time, and the peak memory as last seen. The kernel's own figure would include this process's."""
    peak = 0
    while process.poll() is None:
        if found := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
            peak = int(found[1]) >> 10
        time.sleep(0.003)
    assert process.returncode in codes, Path(f"{name}.log").read_text()[-2000:]
    if label:
        report(label, began, f"{peak:7} MiB")


def command(label: str, words: str, *more: str, codes: tuple[int, ...] = (0,)) -> Path:
    """Times `gridsum`, and returns the file of its output."""
    began = mark()
    finish(label, start("command", f"gridsum {words}", *more), "command", began, codes)
    return Path("command.out")


def lab(words: str) -> None:
    finish(None, start("lab", f"gridsum-lab {words}"), "lab")


@contextmanager
def timed(label: str) -> Iterator[None]:
    began = mark()
    yield
    report(label, began)


def report(label: str, began: Mark, more: str = "") -> None:
    seconds, sent = (now - then for now, then in zip(mark(), began, strict=True))
    print(f"{label:54}{seconds:8.2f} s{sent / 1e6:9.2f} MB{more}", flush=True)


def mark() -> Mark:
    """The time, and the loopback's bytes. Those mean something only in a network namespace that has nothing else."""
    return time.monotonic(), int(Path("/proc/net/dev").read_text().split(" lo:")[1].split()[0])


def heard(name: str, pattern: str) -> str:
    def look() -> list[str]:
        log = Path(f"{name}.log").read_text()
        assert not re.search("(?m)^error", log), log[-2000:]
        return re.findall(pattern, log + Path(f"{name}.out").read_text())

    return eventually(look)[0]


def eventually(attempt: Callable[[], T]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        try:
            if result := attempt():
                return result
        except requests.ConnectionError:
            pass
        time.sleep(0.02)
    raise TimeoutError


def count_rows(path: str | Path) -> int:
    with open(path, "rb") as file:
        return sum(1 for _ in file) - 1
