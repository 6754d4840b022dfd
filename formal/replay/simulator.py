"""Builds and runs a copy of the simulator in which some mutants of tests/mutants.toml can be switched on.

With none switched on it is the real code, so one build serves both halves of the replay.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
from planting import SWITCH, TARGET, plant

PLANTED_EXAMPLE = "planted_histories"


def build(mutants):
    copy = plant(mutants, "formal", "histories")
    # Asking for the whole workspace gives the dependencies the same features as the tests do.
    command = ["cargo", "build", "--quiet", "--workspace", "--example", PLANTED_EXAMPLE, "--target-dir", TARGET]
    if subprocess.run(command, cwd=copy, env=os.environ | {"CARGO_INCREMENTAL": "0"}).returncode != 0:
        sys.exit(f"the simulator does not build in {copy}; if the real one does, update tests/mutants.toml")


def histories(seeds, options, mutant):
    """Plays the seeds, and yields each with any promise that the judge saw broken, and its histories."""
    command = [TARGET / "debug/examples" / PLANTED_EXAMPLE, *options, *map(str, seeds)]
    output = subprocess.run(command, env=os.environ | {SWITCH: mutant}, stdout=subprocess.PIPE, check=True).stdout
    return zip(seeds, map(json.loads, output.splitlines()), strict=True)
