"""The story of the case `bills`: real meters state a week to an office that is killed, and then restored.

The first restore has lost the journal too, so the meters must send again. At the second no meter is running.
"""

import contextlib
import json
import sqlite3
import time

from calendars import STANDING
from network import OFFICE, PORT, run
from stage import Program

# Each interval stands for three hours.
WEEK = range(2, 58)
DATABASE, JOURNAL = "office.sqlite", "volume/office.journal"
# Seconds after the week's end. Each meter asks once in four intervals, so these strike while statements come.
KILLS = (3.5, 6.5, 9.5, 12.5, 15.5, 18.5)
RESTORE = 36
REPLAY_S_MAX = 20


def open_office(deployment, weeks=1):
    """Publishes a calendar for each week. Returns the office's public key, as a line of TOML, and its process."""
    stage, folder = deployment.stage, deployment.folder
    database, journal = folder / DATABASE, folder / JOURNAL
    journal.parent.mkdir()
    key = deployment.gridsum("key", "office", "office.key")
    stage.sleep_until(0)
    for week in range(weeks):
        terms = STANDING.format(1 + 7 * week, 7 + 7 * week, WEEK[0] + len(WEEK) * week, "flat")
        (folder / "standing.toml").write_text(key + terms)
        with deployment.chore("publishing a calendar"):
            for operator in range(1, 8):
                deployment.gridsum("calendar", "approve", "standing.toml", "--dir", f"machines/{operator}")
            options = ["--utility-key", "utility.key", "--ahead", 7 * weeks, "--committee", deployment.committee]
            deployment.gridsum("calendar", "propose", "standing.toml", *options)
    command = [stage.gridsum, "office", "run", "--committee", deployment.committee, "--database", database]
    command += ["--office-key", folder / "office.key", "--call-after", 0, "--listen", f"0.0.0.0:{PORT}"]
    command += ["--journal", journal, "--accept-one-disk", "--begin-journal"]
    office = stage.gateways[OFFICE] = Program(stage, OFFICE, "office", command)
    office.start()
    return key, office


def bill_a_week(deployment):
    stage, case, folder = deployment.stage, deployment.case, deployment.folder
    database, backup = folder / DATABASE, folder / "backup.sqlite"
    journal = folder / JOURNAL
    key, office = open_office(deployment)

    def stored():
        with contextlib.closing(sqlite3.connect(database)) as connection:
            return connection.execute("SELECT meter, import_kwh, export_kwh FROM statements").fetchall()

    def restore():
        for path in folder.glob("office.sqlite*"):
            path.unlink()
        run("install", "-m", 600, backup, database)

    end = case.close_of(WEEK[-1])
    stage.sleep_until(end - 10)
    with contextlib.closing(sqlite3.connect(database)) as connection:
        connection.execute("VACUUM INTO ?", [str(backup)])
    for moment in (*KILLS, RESTORE):
        stage.sleep_until(end + moment)
        office.end()
        stage.diary.note("office-killed", rows=stored())
        if moment == RESTORE:
            restore()
            journal.unlink()
            deployment.gridsum("office", "new-journal", journal, "--database", database)
        office.start()
    for thread in deployment.threads:
        thread.join()
    office.end()
    rows = stored()
    stage.diary.note("office-killed", rows=rows)
    restore()
    office.start()
    deadline = time.monotonic() + REPLAY_S_MAX
    while len(stored()) < len(rows) and time.monotonic() < deadline:
        time.sleep(0.1)
    held = {}
    for home in folder.glob("meters/*"):
        with deployment.chore(f"a statement of meter {home.name}"):
            held[home.name] = json.loads(run(stage.meter, "statement", "--dir", home, "--json"))
    signing_key = key.split('"')[1][64:]
    stage.diary.note("billed", key=signing_key, week=list(WEEK), held=held, rows=stored())
