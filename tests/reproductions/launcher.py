"""Starts a committee of real processes on a private loopback, for the scripts beside this file.

A script calls `isolate` first and `finish` last. It exits with 1 if its bug shows, with 0 if not, and with 2 if the
set-up failed. Run it with the Python of .tools/venv, as root or with user namespaces. BIN has the programs (default
target/release), and KEEP=1 keeps the working folder.
"""

import atexit
import datetime
import functools
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, NoReturn

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ.get("BIN", "target/release")).resolve()
WORK = Path(os.environ.get("REPRODUCTION_FOLDER", ""))
ALL = range(1, 8)
GATEWAY_PORT = 7300
DISTRICT = "Harbour"

# wire.py, which alone knows the bytes of reports and datagrams, belongs to the check of the promises.
sys.path += [str(HERE.parent / "promises"), str(HERE.parent)]

from programs import Card, Found, attempt, hold_ceremony, within  # noqa: E402

Process = subprocess.Popen[bytes]
_environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
_environment |= {"NO_COLOR": "1", "GRIDSUM_NODE_THREADS": "1"}
_processes: list[Process] = []


def isolate() -> None:
    """Runs the script again in network and mount namespaces of its own, in a temporary folder in memory."""
    if "REPRODUCTION_FOLDER" in os.environ:
        os.chdir(WORK)
        os.mkdir("logs")
        atexit.register(_end_processes)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        sys.excepthook = _set_up_failed
        return
    if not (BIN / "gridsum").exists():
        print(f"{BIN} has no gridsum: set BIN")
        sys.exit(2)
    work = tempfile.mkdtemp(prefix="gridsum-", dir="/dev/shm" if os.path.isdir("/dev/shm") else None)
    unshare = ["unshare", "--net", "--mount", *["--map-root-user"] * (os.geteuid() != 0)]
    script = ["sh", "-c", 'ip link set lo up || exit 2; exec "$@"', "-", sys.executable, "-B", "-u", *sys.argv]
    child = subprocess.Popen([*unshare, *script], env=os.environ | {"REPRODUCTION_FOLDER": work})
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: child.terminate())
    code = child.wait()
    if os.environ.get("KEEP"):
        print("kept:", work)
    else:
        shutil.rmtree(work, ignore_errors=True)
    sys.exit(code)


def finish(bug_showed: bool, message: str) -> NoReturn:
    print(("BUG: " if bug_showed else "no bug: ") + message)
    sys.exit(int(bug_showed))


def _end_processes() -> None:
    for process in _processes:
        process.kill()
        process.wait()


def _set_up_failed(*error: Any) -> NoReturn:
    traceback.print_exception(*error)
    _end_processes()
    os._exit(2)


def _words(line: str) -> list[str]:
    program, *arguments = line.split()
    return [str(BIN / program) if program.startswith("gridsum") else program, *arguments]


def run(line: str, must: bool = True, **env: str) -> subprocess.CompletedProcess[str]:
    done = attempt(*_words(line), env=_environment | env, stdin=subprocess.DEVNULL)
    assert done.returncode == 0 or not must, (line, done.stdout, done.stderr)
    return done


def start(name: str, line: str, **env: str) -> Process:
    """Starts a process that ends with the script, and whose output `log(name)` gives."""
    with (WORK / "logs" / name).open("a") as out:
        process = subprocess.Popen(
            _words(line), env=_environment | env, stdin=subprocess.DEVNULL, stdout=out, stderr=out
        )
    _processes.append(process)
    return process


def log(name: str) -> str:
    return (WORK / "logs" / name).read_text()


def until(what: str, look: Callable[[], Found | None], seconds: float = 60) -> Found:
    found = within(seconds, look)
    assert found is not None, f"gave up waiting until {what}"
    return found


def get(port: int, path: str) -> tuple[int, bytes]:
    """The status and the body. With no answer the status is 0."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://127.0.0.1:{port}{path}", timeout=12) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except (OSError, http.client.HTTPException):
        return 0, b""


@functools.cache
def _shim() -> str:
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", WORK / "faults.so", HERE / "faults.c", "-ldl"], check=True)
    return str(WORK / "faults.so")


def faults(clock_ahead_s: float = 0, syncfs_s: float = 0) -> dict[str, str]:
    """The environment of a process whose wall clock is ahead, or whose syncs of the working folder are slow."""
    settings = {"CLOCK_AHEAD_MS": str(int(1000 * clock_ahead_s)), "SLOW_SYNCFS_MS": str(int(1000 * syncfs_s))}
    return settings | {"LD_PRELOAD": _shim()} if clock_ahead_s or syncfs_s else {}


class Committee:
    """Unmodified nodes and mirrors. Operator o has its files in the folder `operator{o}`, and no anchor."""

    def __init__(self, operators: range, file: str, first_close: float, interval_s: int, cutoff_s: int):
        self.operators, self.first_close, self.interval_s, self.cutoff_s = operators, first_close, interval_s, cutoff_s
        self.nodes: dict[int, Process] = {}
        self.mirrors: dict[int, Process] = {}
        # How far the clocks of the processes that start from now on are ahead. The script goes by that time too.
        self.ahead_s = 0.0
        _environment["GRIDSUM_COMMITTEE"] = os.path.abspath(file)

    def start(self, operators: Iterable[int] | None = None, syncfs_s: float = 0, **env: str) -> None:
        """Starts the nodes, and those of their mirrors that do not run."""
        for o in self.operators if operators is None else operators:
            # This stands for the folder in memory that systemd gives a service.
            memory = WORK / f"run{o}"
            memory.mkdir(exist_ok=True)
            own = {"RUNTIME_DIRECTORY": str(memory), "GRIDSUM_NODE_ADMIN_LISTEN": f"127.0.0.1:{admin_port(o)}"}
            own |= faults(self.ahead_s, syncfs_s) | env
            config = f"--config operator{o}/node.toml"
            self.nodes[o] = start(f"node{o}", f"gridsum node {config}", **own)
            if o not in self.mirrors:
                self.mirrors[o] = start(f"mirror{o}", f"gridsum mirror {config}", **faults(self.ahead_s))

    def await_ready(self, seconds: float = 60) -> None:
        for o in self.operators:
            is_ready = within(seconds, functools.partial(_is_ready, o))
            assert is_ready, f"operator {o} is not ready:\n{log(f'node{o}')[-1500:]}"

    def kill(self, operators: Iterable[int], with_mirrors: bool = False) -> None:
        ending = [it.pop(o) for o in operators for it in [self.nodes, *[self.mirrors] * with_mirrors]]
        for process in ending:
            process.kill()
            process.wait()

    def start_gateway(self, options: str = "") -> Process:
        gateway = start("gateway", f"gridsum gateway --listen 127.0.0.1:{GATEWAY_PORT} {options}")
        until("the gateway is up", lambda: get(GATEWAY_PORT, "/healthz")[0] == 200, 90)
        return gateway

    def total(self, interval: int, district: str | None = DISTRICT) -> tuple[int | None, int] | None:
        """A total as operator 1 serves it, if it does: its Wh, unless it is refused, and its count of meters."""
        status, body = get(port(1), f"/v1/intervals/{interval}")
        if status != 200:
            return None
        statement = next(it for it in json.loads(body)["statements"] if it["district"] == district)
        return statement["outcome"].get("wh"), statement["counted"]

    def now(self) -> float:
        return time.time() + self.ahead_s

    def set_clocks(self, moment: float) -> None:
        self.ahead_s = moment - time.time()

    def close(self, interval: int) -> float:
        return self.first_close + interval * self.interval_s

    def under_way(self, moment: float) -> int:
        """The interval that has started by then, and has not closed."""
        return int((moment - self.first_close) // self.interval_s) + 1

    def sleep_until(self, moment: float, must: bool = True) -> None:
        assert moment > self.now() or not must, f"the script is {self.now() - moment:.1f} s behind its timetable"
        time.sleep(max(0, moment - self.now()))


def port(operator: int) -> int:
    return 20_000 + 10 * operator


def peer_port(operator: int) -> int:
    return port(operator) + 1


def upload_port(operator: int) -> int:
    return port(operator) + 2


def admin_port(operator: int) -> int:
    return port(operator) + 3


def _is_ready(operator: int) -> bool:
    return get(admin_port(operator), "/readyz")[0] == get(port(operator), "/healthz")[0] == 200


def by_ceremony(
    meters: int,
    interval_s: int,
    cutoff_s: int,
    lead_s: int,
    terms: str = "",
    cards: Mapping[int, Card] | None = None,
) -> Committee:
    """Seven operators, made with the public commands. Interval 0 closes `lead_s` after the ceremony begins.

    Meter m has its key in the folder `meter{m}`, and all are in one district. `token{o}` may upload to operator o, and
    tokens.toml has them all. `cards` has the options in which an operator's card differs from the usual.
    """
    rows = [run(f"gridsum-meter init --dir meter{m} --meter {m} --district {DISTRICT}") for m in range(1, meters + 1)]
    Path("meters.csv").write_text("".join(row.stdout for row in rows))
    first_close = int(time.time()) + lead_s
    all_cards = {o: _usual_card(o) | (cards or {}).get(o, {}) for o in ALL}
    first = datetime.datetime.fromtimestamp(first_close, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    terms += (
        f" --meters meters.csv --first-close {first} --allow-off-grid --interval {interval_s}s --cutoff {cutoff_s}s"
    )
    hold_ceremony(lambda line: run(line).stdout, "epoch0", all_cards, terms)
    run("gridsum ceremony finish --exchange epoch0")
    for o in ALL:
        with open(f"operator{o}/node.toml", "a") as settings:
            settings.write(run(f"gridsum token gateway --may-upload --out token{o}").stdout)
    Path("tokens.toml").write_text("".join(f'{o} = "{token(o)}"\n' for o in ALL))
    return Committee(ALL, "epoch0/committee.toml", first_close, interval_s, cutoff_s)


def _usual_card(o: int) -> Card:
    here = "127.0.0.1"
    urls = {"--url": f"http://{here}:{port(o)}", "--upload-url": f"http://{here}:{upload_port(o)}"}
    return urls | {"--peer-address": f"{here}:{peer_port(o)}"}


def token(operator: int) -> str:
    return Path(f"token{operator}").read_text().strip()


def by_lab(operators: int, town: str, interval_s: int, cutoff_s: int, lead_s: int) -> Committee:
    """The lab's keys, for more meters than have folders. `town` has options of `gridsum-lab scenario`.

    The scenario is in the folder `town`, and the lab's state in `state`.
    """
    _environment["GRIDSUM_ALLOW_LAB_KEYS"] = "1"
    members, size = range(1, operators + 1), f"--operators {operators}"
    run(f"gridsum-lab scenario --out town {size} --interval-s {interval_s} --cutoff-s {cutoff_s} {town}")
    hosts = ",".join(f"127.0.0.1:{port(o)}:{peer_port(o)}:{upload_port(o)}" for o in members)
    prepare = f"gridsum-lab lab prepare town --hosts {hosts} --state state {size}"
    # The proofs and the pads take long, so they are made before the time is set.
    run(f"gridsum-lab fleet town --state state {size} --prepare-only")
    for o in members:
        run(f"{prepare} --index {o - 1}")
    first_close = time.time() + lead_s
    for o in members:
        run(f"{prepare} --index {o - 1} --zero-at {int(1000 * first_close)} --dir {WORK}/operator{o} --threads 1")
    return Committee(members, "operator1/committee.toml", first_close, interval_s, cutoff_s)
