#!/usr/bin/env python3
"""Times reading a month of 400 districts, as an analyst would. Run it with a Python that has the gridsum package.

usage: experiments/month_of_totals.py [FOLDER_OF_PROGRAMS]
"""

import datetime
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pandas as pd

import gridsum

REPEATS = 3
programs = Path(sys.argv[1] if len(sys.argv) > 1 else "target/release")
end = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)
start, end = (f"{day}T00:00Z" for day in (end - datetime.timedelta(days=31), end))

with tempfile.TemporaryDirectory() as folder:
    file = Path(folder, "committee.toml")
    with subprocess.Popen([programs / "gridsum-lab", "past", "--out", file], stdout=subprocess.PIPE, text=True) as past:
        url = past.stdout.readline().split()[-1]
        command = [programs / "gridsum", "totals", "--committee", file, "--allow-lab-keys", "--csv"]
        command += ["--from", start, "--to", end, "--per", "day", "--tz", "UTC"]
        reads = {
            "Python, totals": lambda: gridsum.Client(file).totals(start=start, end=end),
            "Python, energy": lambda: gridsum.Client(file).energy(start=start, end=end, tz="UTC"),
            "the command, by day": lambda: subprocess.check_output(command).splitlines()[1:],
            "read_csv, unverified": lambda: pd.read_csv(f"{url}/v1/totals.csv?from={start}&to={end}"),
        }
        try:
            for name, read in reads.items():
                seconds = []
                for _ in range(REPEATS):
                    began, rows = time.perf_counter(), len(read())
                    seconds.append(f"{time.perf_counter() - began:.1f}")
                print(f"{name}: {rows} rows in {', '.join(seconds)} s, at load {os.getloadavg()[0]:.0f}", flush=True)
        finally:
            past.terminate()
