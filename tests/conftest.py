"""A live committee and a browser, for the tests that need one."""

import os
import re
import shutil
import subprocess
import time
import tomllib
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
import requests
from playwright.sync_api import expect, sync_playwright
from programs import GRIDSUM_LAB, PATIENCE_S, demo, started

PAST_GAP = 150
# Browsers trust 127.0.0.1 as they do https. Under another name it is plain http, as on a control room's network.
LAN_HOST = "control-room.test"
expect.set_options(timeout=PATIENCE_S * 1000)
# Every committee here is the demo's.
os.environ["GRIDSUM_ALLOW_LAB_KEYS"] = "1"


@dataclass
class Committee:
    """Seven real nodes that publish an interval every few seconds."""

    file: Path
    urls: list[str]
    page: str

    def publication(self, interval):
        """The first operator's totals of an interval, once all serve them: a client takes "latest" from any five."""
        deadline = time.monotonic() + PATIENCE_S

        def served_by(url):
            while True:
                response = requests.get(f"{url}/v1/intervals/{interval}?wait_ms=30000", timeout=60)
                if response.status_code != 404 or time.monotonic() > deadline:
                    response.raise_for_status()
                    return response.json()

        publications = [served_by(url) for url in self.urls]
        return publications[0]


@pytest.fixture(scope="session")
def committee(tmp_path_factory):
    """A demo that tests share, and so must not disrupt."""
    with run_demo(tmp_path_factory.mktemp("demo")) as live:
        yield live


@pytest.fixture(scope="session")
def past(tmp_path_factory):
    """Over a year of made-up totals. District 001 is too small, 002 has outages, and one early interval is missing."""
    with run_past(tmp_path_factory.mktemp("past"), "--districts=4", f"--gap={PAST_GAP}") as (served, _):
        yield served


@contextmanager
def run_past(folder, *options):
    """Made-up totals from the real read API, and the process that serves them as all seven operators."""
    file = folder / "committee.toml"
    with started(GRIDSUM_LAB, "past", "--out", file, *options, stdout=subprocess.PIPE) as server:
        url = server.stdout.readline().split()[-1]
        yield Committee(file, [url], url), server


@contextmanager
def run_demo(folder):
    """The demo, once it has published interval 0."""
    log = folder / "demo.log"
    with demo(log, r"source (\S+)\s", "--no-bills", "--meters", "600") as settings:
        file = Path(settings).with_name("committee.toml")
        members = tomllib.loads(file.read_text())["terms"]["members"]
        page = re.search(r"Control room: (\S+)", log.read_text())[1]
        live = Committee(file, [member["workers"][0]["url"] for member in members], page)
        live.publication(0)
        yield live


@pytest.fixture(scope="module")
def browser():
    installed = filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"]))
    program = os.environ.get("CHROMIUM") or next(installed, None)
    assert program, "install Chromium, as scripts/test --all does, or name it in $CHROMIUM"
    with sync_playwright() as playwright:
        # Chromium's sandbox cannot run as root.
        arguments = [f"--host-resolver-rules=MAP {LAN_HOST} 127.0.0.1"]
        yield playwright.chromium.launch(executable_path=program, chromium_sandbox=os.geteuid() != 0, args=arguments)


@pytest.fixture
def page(browser):
    page, errors = browser.new_page(viewport={"width": 1440, "height": 900}), []
    page.set_default_timeout(PATIENCE_S * 1000)
    page.on("pageerror", lambda error: errors.append(error))
    yield page
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert not errors
