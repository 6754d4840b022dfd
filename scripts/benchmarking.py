"""What the benchmarks have in common."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def add_programs(parser):
    add = parser.add_argument
    add("--gridsum", default=os.environ.get("GRIDSUM_LAB"), help="time this gridsum-lab (default: build it)")
    add("--unit", default=os.environ.get("GRIDSUM_UNIT"), help="the program that times the unit (default: build it)")
    add("--features", default="", help="build with these; gridsum-curve/no-avx512 leaves the AVX2 engine")
    add("--dir", type=Path, default=ROOT / "target", help="scratch space, on a real disk (default: target/)")


def build_lab(args):
    packages = ["-p", "gridsum-lab-cli", "-p", "gridsum-curve"]
    args.gridsum = args.gridsum or build("gridsum-lab", *packages, "--features", args.features)


def build_programs(args):
    build_lab(args)
    args.unit = args.unit or build("unit", "-p", "gridsum-crypto", "--example", "unit")


def build(name, *options):
    """Builds for release, and returns the path of the program of this name."""
    output = run(
        "cargo", "build", "--release", "--locked", "--message-format=json-render-diagnostics", *options, cwd=ROOT
    )
    built = [json.loads(line).get("executable") for line in output.splitlines()]
    return next(path for path in built if path and Path(path).name == name)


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
