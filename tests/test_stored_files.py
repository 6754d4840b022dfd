"""What the programs of commit 1bd5d95f stored, opened by today's. data/1bd5d95f/README.md says how it was made."""

import json
import os
import struct
import subprocess
import sys
import tarfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest
import requests
from gridsum import Client, Committee, Receipt
from known_issues import skip_without_namespaces
from programs import GRIDSUM, GRIDSUM_METER, PATIENCE_S, ROOT, run, started
from test_early_files import changed_bills, lines

COMMITTEE = "epoch0/committee.toml"


@pytest.fixture(autouse=True)
def stored(tmp_path, monkeypatch):
    with tarfile.open(ROOT / "tests/data/1bd5d95f/stored.tar.xz") as archive:
        archive.extractall(tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("GRIDSUM_COMMITTEE", COMMITTEE)
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))


def printed(name):
    return json.loads(Path("printed", name).read_text())


def receipt(meter):
    return Path(f"meter{meter}/receipts/{printed('interval')}.json")


def test_exports_pass_the_audit_and_evidence_still_names_its_culprits():
    for name, *options in [("export", "--evidence", "printed/evidence.json"), ("two-readings",)]:
        before = printed(f"{name}.json")
        now = json.loads(run(GRIDSUM, "audit", "--bundle", f"printed/{name}.bundle", "--json", *options))
        assert {field: now[field] for field in before} == before
    assert {it["kind"] for it in printed("export.json")["evidence"]} == {"fork", "bad_sums", "two_readings"}


def test_python_reads_files_with_a_byte_order_mark(tmp_path):
    marked = tmp_path / "marked"
    marked.write_text(Path(COMMITTEE).read_text(), encoding="utf-8-sig")
    assert Committee.load(marked) == Committee.load(COMMITTEE)
    for encoding in ("utf-8", "utf-16-le", "utf-16-be"):
        marked.write_text("\ufeff" + Path(receipt(1)).read_text(), encoding=encoding)
        assert Receipt.load(marked) == Receipt.load(receipt(1))


@pytest.mark.parametrize("meter", [1, 2], ids=["from a gateway", "from the operators"])
def test_a_receipt_verifies_and_is_on_the_list(meter):
    assert "is on the list" in run(GRIDSUM, "audit", "--bundle", "printed/export.bundle", "--receipt", receipt(meter))
    [newest] = Path("operator1/keys").glob("epoch-1-*.toml")
    assert Receipt.load(receipt(meter)).verify(Committee.load(newest)) == "saved"


def test_receipts_of_two_intervals_are_refused_and_fail_no_audit(tmp_path):
    other = json.loads(Path(receipt(2)).read_text())
    (tmp_path / "other.json").write_text(json.dumps(other | {"interval": other["interval"] + 1}))
    both = receipt(2), tmp_path / "other.json"
    run(GRIDSUM, "audit", "--bundle", "printed/export.bundle", *(f"--receipt={it}" for it in both), codes=(3,))
    with pytest.raises(ValueError, match="several intervals"):
        Client(COMMITTEE).audit(receipts=both)


def test_a_sound_receipt_of_another_interval_fails_no_audit():
    assert printed("two-readings.json")["interval"] != printed("interval")
    command = [GRIDSUM, "audit", "--committee", COMMITTEE, "--bundle", "printed/two-readings.bundle"]
    assert subprocess.run(command, check=False).returncode == 0
    assert subprocess.run([*command, "--receipt", receipt(2)], check=False).returncode == 3
    with pytest.raises(ValueError, match="audit that one"):
        Client(COMMITTEE).audit(printed("two-readings.json")["interval"], receipts=[receipt(2)])


def test_the_office_has_the_same_invoices_and_a_home_has_its_statement():
    for _ in range(2):
        assert changed_bills("utility/office.sqlite", Path("utility"), "--period", "2027-03-01") == []
    assert len(lines(run(GRIDSUM_METER, "statement", "--dir", "meter2", "--all", "--json"))) == 1


def test_the_pages_verifier_agrees_with_the_stored_vectors(page, past):
    vectors = {path.stem: json.loads(path.read_text()) for path in Path("vectors").iterdir()}
    page.goto(f"{past.page}/v1/status")
    assert page.evaluate((ROOT / "tests/page_proofs.js").read_text(), vectors) == []


def test_a_node_refuses_a_folder_with_unfinished_reports_and_changes_nothing():
    def contents():
        return {it: (it.stat().st_mode, it.is_file() and it.read_bytes()) for it in Path("operator7").rglob("*")}

    before = contents()
    said = run(GRIDSUM, "node", "--config", "operator7/node.toml", codes=(3,))
    assert "unfinished reports of format 3, for intervals" in said and contents() == before


def test_a_meter_shows_its_old_receipt_and_signs_nothing_again():
    def submit(interval):
        return run(GRIDSUM_METER, "submit", "--dir", "meter2", "--wh", "40", "--interval", str(interval), codes=(0, 3))

    assert "saved" in submit(printed("interval"))
    assert "before it was upgraded" in submit(printed("interval") + 6)


def test_the_committee_carries_on_from_its_folders():
    """The committee file names its ports, so this takes a network of its own."""
    skip_without_namespaces("-rn")
    run("unshare", "-rn", sys.executable, "-B", __file__)


def carry_on(processes):
    run("ip", "link", "set", "lo", "up")
    behind_s = set_clock(printed("stopped") + 5)

    def start(name, *arguments):
        (memory := Path(f"run-{name}").absolute()).mkdir()
        env = os.environ | {"RUNTIME_DIRECTORY": str(memory)}
        processes.enter_context(started(GRIDSUM, *arguments, "--log", "warn", env=env))

    # No operator is there yet, so the handover is from the gateway's own file.
    files = ["--tokens", "gateway/tokens.toml", "--handovers", "gateway/handovers"]
    start("gateway", "gateway", "--listen", "127.0.0.1:7400", *files)
    assert served("http://127.0.0.1:7400/v1/epochs/1").json()["committee"]["terms"]["epoch"] == 1

    # Operator 7 was left behind, and does as the changelog says.
    for reports in Path("operator7/data/store").glob("spool-*"):
        reports.rename(reports.name)
    operators = range(1, 8)
    for i in operators:
        for command in ("node", "mirror"):
            start(f"{command}{i}", command, "--config", f"operator{i}/node.toml")
    for i in operators:
        served(f"http://127.0.0.1:740{i}/readyz")

    old, client = printed("interval"), Client(COMMITTEE)
    totals = json.loads(run(GRIDSUM, "totals", "--interval", str(old), "--json"))
    # Each operator keeps the first five signatures that it got.
    assert totals | {"signers": []} == printed("totals.json") | {"signers": []}
    assert client.audit(old, receipts=[receipt(1), receipt(2)]).passed
    run(GRIDSUM, "export", "--interval", str(old), "--out", "again.bundle")
    assert "is on the list" in run(GRIDSUM, "audit", "--bundle", "again.bundle", "--receipt", receipt(1))
    for evidence in printed("evidence.json"):
        assert evidence in served(f"http://127.0.0.1:7401/v1/evidence?interval={evidence['interval']}").json()

    schedule = tomllib.loads(Path(COMMITTEE).read_text())["terms"]["schedule"]
    new = int((time.time() - behind_s) * 1000 - schedule["first_close_ms"]) // schedule["interval_ms"] + 4
    reading = ["--dir", "meter1", "--wh", "7", "--interval", str(new)]
    run(GRIDSUM_METER, "submit", *reading, "--gateway", "http://127.0.0.1:7400", "--no-direct")
    assert "is on the list" in run(GRIDSUM, "audit", "--receipt", f"meter1/receipts/{new}.json", "--wait", "120")


def set_clock(time_s):
    """Sets the wall clock of the programs that start from now on. Returns by how many seconds it is behind."""
    behind_s = int(time.time()) - time_s
    run("cc", "-shared", "-fPIC", "-o", "clock.so", ROOT / "crates/bin/gridsum-lab/tests/epochs/wall_clock.c")
    Path("clock").write_bytes(struct.pack("=q", -1000 * behind_s))
    os.environ.update(LD_PRELOAD=os.path.abspath("clock.so"), WALL_CLOCK_FILE=os.path.abspath("clock"))
    return behind_s


def served(url):
    deadline = time.monotonic() + PATIENCE_S / 3
    while True:
        try:
            (response := requests.get(url, timeout=30)).raise_for_status()
            return response
        except requests.RequestException as error:
            assert time.monotonic() < deadline, getattr(error.response, "text", error)
            time.sleep(0.1)


if __name__ == "__main__":
    with ExitStack() as stack:
        carry_on(stack)
