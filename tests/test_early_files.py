"""What the programs of commit 98886d6b stored, opened by today's. data/98886d6b/README.md says how it was made."""

import json
import os
import shutil
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import pytest
from gridsum import Client, Committee, Invalid, Receipt
from gridsum.encoding import Reader
from gridsum.epochs import Handover
from gridsum.hashing import digest
from known_issues import skip_without_namespaces
from programs import GRIDSUM, GRIDSUM_METER, ROOT, attempt, run, started, until
from python.support import Cabal, vector

NOBODY = 65534


@pytest.fixture
def stored(tmp_path):
    with tarfile.open(ROOT / "tests/data/98886d6b/stored.tar.xz") as archive:
        archive.extractall(tmp_path)
    return tmp_path


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def changed_bills(database, folder, *period):
    """The fields of each meter's invoices that are not what they were. Today's have further ones."""
    tariff, before = folder / "tariff.toml", lines((folder / "invoices.jsonl").read_text())
    now = lines(run(GRIDSUM, "office", "invoices", "--database", database, "--tariff", tariff, "--json", *period))
    assert len(before) > 50
    changes = [(old["meter"], {it for it in old if old[it] != new[it]}) for old, new in zip(before, now, strict=True)]
    return [(meter, fields) for meter, fields in changes if fields]


def statements(rows):
    """Each with its figures and its meter's signature, which ends the last column."""
    return sorted((*row[:9], bytes(row[9])[-64:]) for row in rows)


def test_an_office_on_sqlite_has_the_same_statements_and_invoices(stored):
    database = stored / "sqlite/office.sqlite"

    def rows():
        with closing(sqlite3.connect(database)) as connection:
            return statements(connection.execute("SELECT * FROM statements"))

    before = rows()
    # Two meters were out for three hours, which now marks an invoice. The dead one is estimated by today's rule.
    marked = {"estimated", "basis", "at_stake"}
    for _ in range(2):
        changed = changed_bills(database, stored / "sqlite")
        assert changed == [("1002", marked), ("1003", marked), ("1013", {"lines", "total"})]
    assert rows() == before and len(before) > 100
    assert "Hill" in run(GRIDSUM, "office", "reconcile", "--database", database, codes=(1,))


def test_the_journal_restores_statements_that_have_the_early_signature(stored):
    database, backup, journal = (stored / "sqlite" / name for name in ("office.sqlite", "backup", "office.journal"))
    with closing(sqlite3.connect(database)) as connection:
        connection.execute("VACUUM INTO ?", [str(backup)])
    with closing(sqlite3.connect(backup)) as connection, connection:
        connection.execute("DELETE FROM statements")
    run(GRIDSUM, "office", "new-journal", journal, "--database", database)
    export = [GRIDSUM, "office", "export", "--period", "2025-10-20", "--journal", journal, "--database"]
    restored = run(*export, backup)
    assert restored == run(*export, database) and restored.count(",false,statement,") > 100


def test_a_statement_that_was_damaged_before_is_named_and_not_billed(stored):
    database = stored / "sqlite/office.sqlite"
    with closing(sqlite3.connect(database)) as connection, connection:
        ((meter,),) = connection.execute("SELECT MIN(meter) FROM statements")
        connection.execute("UPDATE statements SET statement = substr(statement, 1, 90) WHERE meter = ?", [meter])
    tariff = stored / "sqlite/tariff.toml"
    said = run(GRIDSUM, "office", "invoices", "--database", database, "--tariff", tariff, codes=(3,))
    assert f"meter {meter}" in said and "damaged" in said


def test_an_upgrade_that_fails_changes_nothing(stored):
    database = stored / "sqlite/office.sqlite"
    with closing(sqlite3.connect(database)) as connection, connection:
        connection.execute("UPDATE periods SET calendar = x'00'")
        before = list(connection.iterdump())
    assert "calendar in the database is damaged" in run(GRIDSUM, "office", "status", "--database", database, codes=(3,))
    with closing(sqlite3.connect(database)) as connection:
        assert list(connection.iterdump()) == before


@contextmanager
def postgres():
    """The URL of a server of its own, which will not run as root."""
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        user = NOBODY if os.geteuid() == 0 else os.geteuid()
        os.chown(folder, user, -1)
        options = {"cwd": folder, "user": user, "check": True, "stdout": subprocess.DEVNULL}
        subprocess.run(
            ["initdb", "-D", "data", "-U", "office", "-A", "trust", "-E", "UTF8", "--no-locale", "-N"], **options
        )
        subprocess.run(["pg_ctl", "-D", "data", "-o", f"-c listen_addresses= -k {folder}", "-w", "start"], **options)
        try:
            yield f"postgres://office@localhost:5432/postgres?host={folder}"
        finally:
            subprocess.run(["pg_ctl", "-D", "data", "-w", "-m", "immediate", "stop"], **options)


@pytest.mark.skipif(not shutil.which("initdb"), reason="needs PostgreSQL")
def test_an_office_on_postgresql_has_the_same_statements_and_invoices(stored):
    figures = "period, meter, from_day, until_day, metered_intervals, believed_intervals, import_kwh, export_kwh"
    query = f"SELECT {figures}, substr(statement, length(statement) - 63) FROM statements ORDER BY 1, 2, 3"
    with postgres() as url:
        run("psql", url, "-v", "ON_ERROR_STOP=1", "-f", stored / "postgres/office.sql")
        before = run("psql", url, "-Atc", query)
        for _ in range(2):
            assert changed_bills(url, stored / "postgres", "--period", "2027-03-01") == []
        assert run("psql", url, "-Atc", query) == before and before.count("\n") > 50


def test_an_export_and_a_receipt_pass_the_audit_through_three_handovers(stored):
    folder, interval = (stored / "committee", (stored / "committee/interval").read_text().strip())
    before, receipt = (
        json.loads((folder / "audit.json").read_text()),
        stored / f"meters/meter100/receipts/{interval}.json",
    )
    for committee in ("committee.toml", "epoch-3.toml"):
        audit = [GRIDSUM, "audit", "--committee", folder / committee, "--bundle", folder / "new-epoch.bundle"]
        now = json.loads(run(*audit, "--json"))
        assert {name: now[name] for name in before} == before
        assert "is on the list" in run(*audit, "--receipt", receipt)
    assert Receipt.load(receipt).verify(Committee.load(folder / "epoch-3.toml")) == "saved"


def test_a_committee_file_has_its_old_fingerprint_and_no_other_terms(stored):
    file, history = (stored / "committee/epoch-3.toml", (stored / "committee/history.txt").read_text())
    fingerprint = Committee.load(file).fingerprint.hex()
    assert f"epoch 3, fingerprint {fingerprint}" in history
    assert fingerprint in run(GRIDSUM_METER, "committee", "--committee", file)
    text = file.read_text()
    for old, new in [
        ("meters_min = 50", "meters_min = 51"),
        ('name = "Operator 2"', f'name = "Operator 2"\nauthority = "{"1" * 64}"'),
    ]:
        file.write_text(text.replace(old, new))
        assert "has not signed" in run(GRIDSUM_METER, "committee", "--committee", file, codes=(3,))
        with pytest.raises(Invalid, match="signature"):
            Committee.load(file)


def test_keys_and_a_homes_statements_open_and_a_node_says_why_it_does_not_start(stored):
    for owner, key, printed in [
        ("utility", "operator/utility.key", "operator/utility.txt"),
        ("office", "postgres/office.key", "postgres/office.txt"),
    ]:
        assert run(GRIDSUM, "key", owner, stored / key) == (stored / printed).read_text()
    before = lines((stored / "meters/statements.jsonl").read_text())
    now = lines(run(GRIDSUM_METER, "statement", "--dir", stored / "meters/meter100", "--all", "--json"))
    assert [{name: new[name] for name in old} for old, new in zip(before, now, strict=True)] == before != []
    assert "hold a new ceremony" in run(GRIDSUM, "node", "--config", stored / "operator/node.toml", codes=(3,))


def signed_early(cabal):
    """Its file, had its members signed the early form."""
    terms = cabal.committee.terms
    fingerprint = digest("committee", terms.encode(is_early=True))
    return cabal.file | {"signatures": [key.sign(fingerprint).signature.hex() for key in cabal.keys]}


def members(first_authority=None):
    first, *others = (
        {k: v for k, v in it.items() if k != "authority"} for it in vector("committee")["file"]["terms"]["members"]
    )
    return [first | ({"authority": first_authority} if first_authority else {}), *others]


def test_python_takes_no_step_back_to_the_early_form_and_no_terms_that_could_be_read_as_it():
    old = Cabal()
    new = old.successor(schedule=old.file["terms"]["schedule"], members=members())
    early = Committee.parse(signed_early(new))
    assert early.is_early and Committee.read(Reader(early.encode(), "it")).fingerprint == early.fingerprint
    handover = old.hand_over(new, 5) | {"committee": signed_early(new)}
    adopted = Handover.parse(handover).digest.hex()
    handover["adoption"] = old.sign(interval=5, amendment=adopted)
    with pytest.raises(Invalid, match="earlier form"):
        Handover.parse(handover).verify(old.committee)
    with pytest.raises(Invalid, match="six zeros"):
        Committee.parse(Cabal(members=members("000000" + "1" * 58)).file)


def test_the_pages_verifier_agrees_with_the_early_vectors(page, past, stored):
    names = ["committee", "publication", "amendments", "evidence", "cover"]
    vectors = {name: json.loads((stored / f"vectors/{name}.json").read_text()) for name in names}
    page.goto(f"{past.page}/v1/status")
    assert page.evaluate((ROOT / "tests/page_proofs.js").read_text(), vectors) == []


def test_a_mirror_serves_the_public_folder_to_the_commands_and_to_python(stored):
    """The committee file names its ports, so this takes a network of its own."""
    skip_without_namespaces("-rn")
    run("unshare", "-rn", sys.executable, "-B", __file__, stored)


def read_from_mirrors(stored):
    run("ip", "link", "set", "lo", "up")
    folder, tls = (stored / "committee", run(GRIDSUM, "certificate", "--host", "127.0.0.1", "--out", stored / "tls"))
    # An early card names no authority, so readers trust the system's.
    os.environ["SSL_CERT_FILE"] = os.environ["REQUESTS_CA_BUNDLE"] = str(stored / "tls/ca.pem")
    os.environ["GRIDSUM_COMMITTEE"] = str(folder / "committee.toml")
    interval = (folder / "interval").read_text().strip()
    with ExitStack() as mirrors:
        for port in range(7401, 7417, 2):
            config = stored / f"operator/{port}.toml"
            config.write_text(f'data_dir = "data"\nlisten = "127.0.0.1:{port}"\n{tls}')
            mirrors.enter_context(started(GRIDSUM, "mirror", "--config", config))
            probe = ["curl", "-fs", "--cacert", stored / "tls/ca.pem", f"https://127.0.0.1:{port}/v1/committee"]
            until(lambda probe=probe: attempt(*probe).returncode == 0)
        before = json.loads((folder / "totals.json").read_text())
        assert json.loads(run(GRIDSUM, "totals", "--interval", interval, "--json")) == before
        run(GRIDSUM, "audit", "--interval", interval)
        audit = Client(folder / "committee.toml").audit(
            int(interval), receipts=[stored / f"meters/meter100/receipts/{interval}.json"]
        )
        assert audit.passed


if __name__ == "__main__":
    read_from_mirrors(Path(sys.argv[1]))
