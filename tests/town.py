"""Seven operators, and whatever a test starts beside them, as the programs that users run."""

import os
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from ports import reserve_port

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
PATIENCE_S = 300


def command(line: str) -> list[str | Path]:
    program, *words = line.split()
    return [sys.executable, "-B", program, *words] if program.endswith(".py") else [PROGRAMS / program, *words]


class Town:
    """Runs the programs in one folder."""

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.folder, self.stack = folder, stack
        # Uploads are taken 1,000 above the port for peers.
        ports = [reserve_port() for _ in range(7)] + [reserve_port([0, 1000]) for _ in range(7)]
        self.addresses = [f"127.0.0.1:{port}" for port in ports]

    def run(self, line: str) -> str:
        done = subprocess.run(command(line), cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0, f"{line}\n{done.stdout}{done.stderr}"
        return done.stdout

    def start(self, name: str, line: str, text: str = "") -> subprocess.Popen[str]:
        env = os.environ | {"RUNTIME_DIRECTORY": f"run/{name}"}
        with (self.folder / f"{name}.log").open("w") as log:
            streams = {"stdin": subprocess.PIPE, "stdout": log, "stderr": log, "text": True}
            process = self.stack.enter_context(subprocess.Popen(command(line), cwd=self.folder, env=env, **streams))
        self.stack.callback(process.kill)
        print(text, end="", file=process.stdin, flush=True)
        return process

    def until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < deadline, f"it never came about; the logs are in {self.folder}"
            time.sleep(0.2)

    def ceremony(self, exchange: str, plan: str) -> None:
        for i in range(7):
            addresses = f"--url http://{self.addresses[i]} --peer-address {self.addresses[7 + i]}"
            self.run(f"gridsum ceremony card --dir operator{i} --exchange {exchange} --name Operator{i} {addresses}")
        planned = self.run(f"gridsum ceremony plan --exchange {exchange} --utility-key utility.key {plan}")
        fingerprint = planned.split("fingerprint ")[1].split()[0]
        for step in (f"contribute --register meters.csv --fingerprint {fingerprint}", "sign", "finish --no-anchor"):
            for i in range(7):
                self.run(f"gridsum ceremony {step} --dir operator{i} --exchange {exchange}")

    def start_operators(self) -> None:
        """Each lets a gateway upload with the tokens in `tokens.toml`."""
        members = tomllib.loads((self.folder / "epoch0/committee.toml").read_text())["terms"]["members"]
        keys = {it["name"]: it["key"] for it in members}
        for i in range(7):
            with (self.folder / f"operator{i}" / "node.toml").open("a") as config:
                config.write("threads = 1\n" + self.run(f"gridsum token gateway --may-upload --out token{i}"))
            with (self.folder / "tokens.toml").open("a") as tokens:
                tokens.write(f'{keys[f"Operator{i}"]} = "{(self.folder / f"token{i}").read_text().strip()}"\n')
            self.start(f"operator{i}", f"gridsum node --config operator{i}/node.toml")
            self.start(f"mirror{i}", f"gridsum mirror --config operator{i}/node.toml")
