"""What the benchmarks have in common."""

import argparse
import importlib
import json
import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The benchmarks start their programs as the tests do.
sys.path.append(str(ROOT / "tests"))

from programs import started  # noqa: E402


def modules(folder: str) -> list[str]:
    return sorted(path.stem.replace("_", "-") for path in (ROOT / "scripts" / folder).glob("*.py"))


def run_named(folder: str) -> None:
    """If the first argument names a module of this folder, runs that with the other arguments, and exits."""
    if sys.argv[1:] and sys.argv[1] in modules(folder):
        name = sys.argv.pop(1)
        sys.argv[0] += f" {name}"
        sys.exit(importlib.import_module(f"{folder}.{name.replace('-', '_')}").main())


def add_programs(parser: argparse.ArgumentParser, scratch: str = "target") -> None:
    add = parser.add_argument
    add("--gridsum", default=os.environ.get("GRIDSUM_LAB"), help="time this gridsum-lab (default: build it)")
    add("--features", default="", help="build with these; gridsum-curve/no-avx512 leaves the AVX2 engine")
    add("--dir", type=Path, default=ROOT / scratch, help=f"scratch space, on a real disk (default: {scratch})")


def build_lab(args: argparse.Namespace) -> None:
    packages = ["-p", "gridsum-lab-cli", "-p", "gridsum-curve"]
    args.gridsum = args.gridsum or build("gridsum-lab", *packages, "--features", args.features)
    args.gridsum = os.path.abspath(shutil.which(args.gridsum) or args.gridsum)
    args.dir.mkdir(parents=True, exist_ok=True)


def build(name, *options):
    """Builds for release, and returns the path of the program of this name."""
    output = run(
        "cargo", "build", "--release", "--locked", "--message-format=json-render-diagnostics", *options, cwd=ROOT
    )
    built = [json.loads(line).get("executable") for line in output.splitlines()]
    return next(path for path in built if path and Path(path).name == name)


class Processes(ExitStack):
    """Named processes, whose output goes to a folder. Leaving the block kills them."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self.named: dict[str, subprocess.Popen[str]] = {}

    def start(self, name: str, *command: object) -> subprocess.Popen[str]:
        with (self.folder / f"{name}.out").open("w") as out, (self.folder / f"{name}.log").open("a") as log:
            self.named[name] = self.enter_context(started(*map(str, command), stdout=out, stderr=log))
        return self.named[name]

    def start_node(self, home: Path, *command: object) -> subprocess.Popen[str]:
        """Starts the node that `gridsum-lab lab prepare` has put in a folder, under that folder's name."""
        return self.start(
            home.name, "env", f"RUNTIME_DIRECTORY={home / 'run'}", *command, "--config", home / "node.toml"
        )

    def finish(self, name: str) -> str:
        """Waits for a process, and returns its output."""
        if self.named[name].wait() != 0:
            sys.exit(f"{(self.folder / f'{name}.log').read_text()[-1000:]}\n{name} failed. See {self.folder}.")
        return (self.folder / f"{name}.out").read_text()


def peak_bytes(pid: int | str) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def last_total_ms(record: Path, interval: int = 0) -> int:
    """When a reader had every district's total, from whichever aggregator served it first."""
    first: dict[str | None, int] = {}
    for total in map(json.loads, (record / "totals.jsonl").read_text().splitlines()):
        if total["interval"] == interval:
            first[total["district"]] = min(total["seen_ms"], first.get(total["district"], total["seen_ms"]))
    return max(first.values())


def leave_key_as_a_ceremony_does(folder: Path) -> None:
    """Moves the key of a node that the lab has prepared to where a rotation looks for it."""
    (folder / "keys").mkdir(mode=0o700)
    (folder / "operator.key").rename(folder / "keys/operator.key")
    settings = folder / "node.toml"
    settings.write_text(settings.read_text().replace('"operator.key"', '"keys/operator.key"'))


def table(columns, rows):
    """Each column is a key of the rows and a heading in two lines. One that no row fills is left out."""

    def text(value):
        return f"{value:,}" if isinstance(value, int) else "-" if value is None else str(value)

    filled = [column for column in columns if any(row[column[0]] is not None for row in rows)]
    cells = [[*heading, *(text(row[name]) for row in rows)] for name, *heading in filled]
    cells = [[cell.rjust(max(map(len, column))) for cell in column] for column in cells]
    return "\n".join("  ".join(line) for line in zip(*cells, strict=True))


def processor():
    named = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return named[1] if named else os.uname().machine


def run(*command, cwd=None):
    """Returns the command's output, or ends the benchmark with it."""
    words = [str(word) for word in command]
    done = subprocess.run(words, cwd=cwd, stdout=subprocess.PIPE, text=True, check=False)
    if done.returncode != 0:
        sys.exit(f"{done.stdout}`{' '.join(words)}` exited with {done.returncode}")
    return done.stdout
