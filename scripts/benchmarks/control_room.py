"""Times the feed's outputs, and the page, on made-up totals from the real read API.

Run it with the Python of .tools/venv. BIN names the folder of the programs (default: target/release).
PAGE names a folder to time in place of the page that they have.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir
from itertools import islice
from pathlib import Path
from typing import IO

import requests
from playwright.sync_api import sync_playwright
from ports import reserve_port
from programs import started
from pymodbus.client import ModbusTcpClient

BIN = Path(os.environ.get("BIN", Path(__file__).parents[2] / "target/release")).resolve()
TRUST = ["--committee=committee.toml", "--allow-lab-keys", "--areas=areas.csv"]
INTERVAL_S = 6

Start = Callable[..., IO[str]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["feed", "page"])
    parser.add_argument("--districts", type=int, default=34_000)
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    names = [f"District {number:0{max(3, len(str(options.districts)))}}" for number in range(1, options.districts + 1)]
    with tempfile.TemporaryDirectory() as folder, chdir(folder), ExitStack() as stack:

        def start(*command: str | Path) -> IO[str]:
            process = stack.enter_context(started(*command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
            assert process.stdout
            return process.stdout

        rows = (f"{name},Feeder {at // 8},Substation {at // 64},Region {at // 4096}\n" for at, name in enumerate(names))
        Path("areas.csv").write_text("district,feeder,substation,region\n" + "".join(rows))
        past = [f"--districts={len(names)}", f"--interval-s={INTERVAL_S if options.what == 'feed' else 900}"]
        start(BIN / "gridsum-lab", "past", "--out=committee.toml", "--days=30", *past).readline()
        for name, times in (time_feed if options.what == "feed" else time_page)(start, names, options.runs).items():
            print(f"{name}: median {statistics.median(times):.3f} s, worst {max(times):.3f} s")


def time_feed(start: Start, names: list[str], runs: int) -> dict[str, list[float]]:
    """From the cutoff, at which the totals are made and signed, until a client has the last district's figure."""
    schedule = tomllib.loads(Path("committee.toml").read_text())["terms"]["schedule"]
    broker, modbus, metrics = reserve_port(), reserve_port(), reserve_port()
    Path("broker.conf").write_text(f"listener {broker} 127.0.0.1\nallow_anonymous true\n")
    start("/usr/sbin/mosquitto", "-c", "broker.conf")
    feed = [str(BIN / "gridsum"), "feed", *TRUST, "--points=points.csv"]
    subprocess.run([*feed, "--write-points"], check=True)
    unit, address, *_ = Path("points.csv").read_text().splitlines()[-1].split(",")
    start(*feed, f"--mqtt=mqtt://127.0.0.1:{broker}", f"--modbus=127.0.0.1:{modbus}", f"--listen=127.0.0.1:{metrics}")
    time.sleep(INTERVAL_S)

    def by_mqtt() -> Iterator[int]:
        for line in start("mosquitto_sub", "-h", "127.0.0.1", "-p", str(broker), "-t", f"gridsum/district/{names[-1]}"):
            yield json.loads(line)["interval"]

    def by_modbus() -> Iterator[int]:
        master, last = ModbusTcpClient("127.0.0.1", port=modbus), None
        while True:
            *_, high, low = master.read_input_registers(int(address), count=8, device_id=int(unit)).registers
            if last != (last := high << 16 | low):
                yield last
            time.sleep(0.005)

    def by_a_scrape() -> Iterator[int]:
        for interval in by_modbus():
            answer = requests.get(f"http://127.0.0.1:{metrics}/metrics", timeout=60)
            assert f"gridsum_feed_interval {interval}\n".encode() in answer.content
            yield interval

    def delays(intervals: Iterator[int]) -> list[float]:
        first_cutoff_s = (schedule["first_close_ms"] + schedule["cutoff_ms"]) / 1000
        return [time.time() - first_cutoff_s - each * INTERVAL_S for each in islice(intervals, 1, runs + 1)]

    outputs = {"Modbus": by_modbus(), "a whole scrape": by_a_scrape(), "MQTT": by_mqtt()}
    with ThreadPoolExecutor() as pool:
        return dict(zip(outputs, pool.map(delays, outputs.values()), strict=True))


def time_page(start: Start, names: list[str], runs: int) -> dict[str, list[float]]:
    port = reserve_port()
    subprocess.run([BIN / "gridsum", "page", *TRUST, "--out=page"], check=True)
    if source := os.environ.get("PAGE"):
        shutil.copytree(source, "page", dirs_exist_ok=True)
    start("python3", "-u", "-m", "http.server", "-b", "127.0.0.1", "-p", "HTTP/1.1", "-d", "page", str(port)).readline()
    times: dict[str, list[float]] = {"open": [], "open, and find a district": []}
    with sync_playwright() as playwright:
        for run in range(runs):
            browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
            page, name = browser.new_page(viewport={"width": 1440, "height": 900}), names[-1 - 7 * run]
            page.set_default_timeout(300_000)
            began = time.monotonic()
            page.goto(f"http://127.0.0.1:{port}")
            page.wait_for_function("() => document.querySelector('.system data')")
            times["open"].append(time.monotonic() - began)
            page.get_by_role("searchbox").press_sequentially(name.split()[1])
            is_found = "name => document.querySelector('.district:has(data) h2')?.textContent.startsWith(name)"
            page.wait_for_function(is_found, arg=name)
            times["open, and find a district"].append(time.monotonic() - began)
            browser.close()
            # The made-up history that the page has asked for is still being signed.
            time.sleep(len(names) / 4000)
    return times
