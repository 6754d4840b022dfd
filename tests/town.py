"""Seven operators, and whatever a test starts beside them, as the programs that users run."""

import os
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from pathlib import Path

from ports import reserve_port
from programs import PROGRAMS, hold_ceremony, run, started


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
        return run(*command(line), cwd=self.folder, timeout=None)

    def start(self, name: str, line: str, text: str = "") -> subprocess.Popen[str]:
        env = os.environ | {"RUNTIME_DIRECTORY": f"run/{name}"}
        with (self.folder / f"{name}.log").open("w") as log:
            streams = {"stdin": subprocess.PIPE, "stdout": log, "stderr": log}
            process = self.stack.enter_context(started(*command(line), cwd=self.folder, env=env, **streams))
        print(text, end="", file=process.stdin, flush=True)
        return process

    def ceremony(self, exchange: str, terms: str) -> None:
        cards = {i: {"--url": f"http://{self.addresses[i]}", "--peer-address": self.addresses[7 + i]} for i in range(7)}
        hold_ceremony(self.run, exchange, cards, terms)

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
