"""The firmware against seven real nodes, on this machine's clock."""

import json
import time
from contextlib import ExitStack
from datetime import UTC, datetime

import pytest
from bridge import Board, Outside, provision
from programs import PATIENCE_S
from town import Town
from world import M4

INTERVAL_S = 4
# A total needs 50 meters. The others run on Linux, and each uses 1 Wh in an interval.
OTHERS = 49


class Home(Outside):
    """It exports 321 Wh in each interval."""

    def __init__(self, first_close):
        super().__init__()
        self.start_ms = (first_close - 1000 * INTERVAL_S) * 1000

    def registers(self):
        return 0, 321 * ((self.now_ms() - self.start_ms) // (INTERVAL_S * 1000))


@pytest.fixture
def town(tmp_path):
    with ExitStack() as stack:
        yield Town(tmp_path, stack)


def test_a_reading_is_saved_and_found_by_the_audit_before_and_after_a_handover(town):
    rows = [town.run(f"gridsum-meter init --dir meter{m} --meter {m} --district Harbour") for m in range(OTHERS + 1)]
    (town.folder / "meters.csv").write_text("".join(rows))
    first_close = int(time.time()) + 12
    timetable = f"--interval {INTERVAL_S}s --cutoff 3s --notice 3 --allow-off-grid"
    start = datetime.fromtimestamp(first_close, UTC).isoformat()
    town.ceremony("epoch0", f"--meters meters.csv {timetable} --first-close {start}")
    trust = "--committee epoch0/committee.toml"
    town.run(f"gridsum-meter committee {trust} --out committee.bin")
    town.start_operators()
    samples = (f"{first_close + k * INTERVAL_S},{k + 1},0\n" for k in range(-1, PATIENCE_S // INTERVAL_S))
    registers = "time,import_wh,export_wh\n" + "".join(samples)
    for m in range(1, OTHERS + 1):
        town.start(f"meter{m}", f"gridsum-meter run --dir meter{m} {trust} --csv --tolerance 1", registers)

    factory = provision(town.folder / "meter0", town.folder / "committee.bin")
    deadline = time.monotonic() + PATIENCE_S

    def audit_next_receipt(board, epoch):
        def receipts():
            return [(k, it) for kind, k, it in board.events if kind == "saved" and it[1] == epoch]

        board.run_until(lambda: receipts() or time.monotonic() > deadline)
        assert receipts(), board.events
        interval, receipt = receipts()[0]
        (town.folder / "receipt.bin").write_bytes(receipt)
        audit = json.loads(town.run(f"gridsum audit {trust} --receipt receipt.bin --wait 120 --json"))
        receipts = [(receipt["meter"], receipt["outcome"]) for receipt in audit["receipts"]]
        assert (audit["interval"], receipts) == (interval, [("0", "saved")])
        assert audit["system_net_wh"] == OTHERS - 321

    with Board(M4, town.folder / "memory.bin", factory, Home(first_close)) as board:
        audit_next_receipt(board, epoch=0)
        town.ceremony("epoch1", "--after epoch0")
        audit_next_receipt(board, epoch=1)
        assert ("handover", 1, b"") in board.events
