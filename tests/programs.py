"""Runs real programs for the tests, and waits for what they do. The check in promises/ shares none of this."""

import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
GRIDSUM, GRIDSUM_METER, GRIDSUM_LAB = (PROGRAMS / name for name in ("gridsum", "gridsum-meter", "gridsum-lab"))
PATIENCE_S = 300

Word = str | Path
Card = dict[str, str]
Found = TypeVar("Found")


def attempt(*command: Word, timeout: float | None = PATIENCE_S, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False, **options)


def run(*command: Word, codes: Container[int] = (0,), **options: Any) -> str:
    """What a program prints, with its errors if it fails. It must exit with one of these codes."""
    done = attempt(*command, **options)
    assert done.returncode in codes, f"{command}\n{done.stdout}{done.stderr}"
    return done.stdout if done.returncode == 0 else done.stdout + done.stderr


@contextmanager
def started(*command: Word, ended_by: int = signal.SIGKILL, **options: Any) -> Iterator[subprocess.Popen[str]]:
    """A process that ends with the block."""
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.send_signal(ended_by)
            try:
                process.wait(timeout=60)
            finally:
                process.kill()


@contextmanager
def demo(log: Path, awaited: str, *options: str, seconds: float = PATIENCE_S, **env: str) -> Iterator[str]:
    """The lab's demo. It yields the group of the pattern `awaited`, once the demo has printed that."""
    command: list[Word] = [GRIDSUM_LAB, "demo", "--keep-running", *options]
    with (
        log.open("w") as out,
        started(*command, ended_by=signal.SIGINT, stdout=out, stderr=out, env=os.environ | env) as process,
    ):
        within(seconds, lambda: process.poll() is not None or re.search(awaited, log.read_text()))
        announced = re.search(awaited, log.read_text())
        assert announced, log.read_text()
        yield announced[1]


def within(seconds: float, look: Callable[[], Found], pause_s: float = 0.05) -> Found | None:
    """The first true answer of `look`, or None if there is none in that time."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if found := look():
            return found
        time.sleep(pause_s)
    return None


def until(look: Callable[[], Found | None], seconds: float = PATIENCE_S, pause_s: float = 0.05) -> Found:
    found = within(seconds, look, pause_s)
    assert found is not None, f"it did not come about in {seconds} s"
    return found


def hold_ceremony(run_line: Callable[[str], str], exchange: str, cards: Mapping[int, Card], terms: str) -> None:
    """Operator o has the folder `operator{o}`, these options on its card, meters.csv for a register, and no anchor."""
    for o, card in cards.items():
        options = " ".join(map(" ".join, ({"--name": f"Operator{o}"} | card).items()))
        run_line(f"gridsum ceremony card --exchange {exchange} --dir operator{o} {options}")
    plan = run_line(f"gridsum ceremony plan --exchange {exchange} --utility-key utility.key {terms} --json")
    fingerprint = json.JSONDecoder().raw_decode(plan)[0]["fingerprint"]
    for step in (f"contribute --fingerprint {fingerprint} --register meters.csv", "sign", "finish --no-anchor"):
        for o in cards:
            run_line(f"gridsum ceremony {step} --exchange {exchange} --dir operator{o}")
