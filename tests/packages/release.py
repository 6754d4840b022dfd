"""The release under test: the one in $GRIDSUM_DIST, or else one made of the programs that Cargo has built."""

import functools
import os
import subprocess
import tempfile
import tomllib
from pathlib import Path

from machines import ROOT

VERSION = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
PROGRAMS = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
SCRATCH = tempfile.TemporaryDirectory()


@functools.cache
def release():
    given = os.environ.get("GRIDSUM_DIST")
    return Path(given) if given else package(Path(SCRATCH.name))


def package(out, **options):
    subprocess.run([ROOT / "scripts/package", "--programs", PROGRAMS, "--out", out], check=True, **options)
    return out


def compatibility(version):
    """A version's peer protocol, wire format and data folder, by the changelog."""
    row = next(line for line in (ROOT / "CHANGELOG.md").read_text().splitlines() if line.startswith(f"| {version} |"))
    return [cell.strip() for cell in row.split("|")[2:-1]]
