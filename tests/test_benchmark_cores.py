"""The stand-ins of `scripts/benchmark-cores` still speak the node's protocol."""

import os
import subprocess

from ports import reserve_port
from programs import GRIDSUM_LAB, ROOT


def test_one_node_passes_and_acks_every_reading_that_stand_ins_send_it(tmp_path):
    cores, port = len(os.sched_getaffinity(0)) // 2, reserve_port([*range(15), *range(1001, 1014, 2)])
    options = ["--gridsum", GRIDSUM_LAB, "--dir", tmp_path, "--meters", 9_000, "--cores", cores, "--port", port]
    done = subprocess.run([ROOT / "scripts/benchmark-cores", *map(str, options)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "9,000 readings" in done.stdout and " verify\n" in done.stderr
