"""The wire format is enough to write a meter from, and its rules on randomness are needed."""

from pathlib import Path

import pytest
from blake3 import blake3
from gridsum import Committee, group
from gridsum.hashing import digest
from reference_meter import Meter, coalitions, failed_check, split, stub, unpack
from support import vector

COMMITTEE = Committee.parse(vector("committee")["file"])
METERS = [
    Meter(bytes.fromhex(keys["seed"]), number, COMMITTEE.faults, COMMITTEE.keyset, COMMITTEE.terms.coalition_keys)
    for number, keys in enumerate(vector("meter-keys"), 1)
]
ENROLLED = {meter.number: (tag, meter) for tag, meter in enumerate(METERS)}
REFUSED = vector("refused")


@pytest.mark.parametrize("tag", [0, 1], ids=["household", "industrial"])
def test_a_meter_written_from_the_document_reproduces_every_value_of_the_vectors(tag):
    expected = vector("report")[tag]
    report, steps = METERS[tag].report(0, expected["interval"], tag + 1, expected["wh"] + 2 ** (15 + 16 * tag))
    assert steps == vector("prover")[tag]
    assert report.hex() == expected["bytes"]
    assert [failed_check(report, 0, expected["interval"], ENROLLED, i) for i in range(1, 8)] == [None] * 7


@pytest.mark.parametrize("f", [1, 2, 3])
def test_it_reproduces_the_reports_for_each_size_of_committee(f):
    text = (Path(__file__).parents[2] / "docs/vectors/reports.txt").read_text()
    expected, keyset = dict(line.rsplit(" ", 1) for line in text.splitlines()), b"\1" * 32
    secrets = (blake3(b"coalition secret\0" + keyset + bytes(members)).digest(64) for members in coalitions(f))
    keys = [group.times_base(int.from_bytes(secret, "little")) for secret in secrets]
    for digits, v in (1, 0), (1, 33_188), (2, 2_147_999_999):
        name, (report, _) = f"{3 * f + 1} {digits} {v}", Meter(b"\2" * 32, 1, f, keyset, keys).report(3, 9, digits, v)
        assert (report.hex(), stub(report).hex()) == (expected[f"report {name}"], expected[f"stub {name}"])


@pytest.mark.parametrize("case", REFUSED["refused"], ids=lambda case: case["fault"])
def test_each_refused_report_fails_the_check_that_it_names(case):
    assert failed_check(bytes.fromhex(case["bytes"]), 0, REFUSED["interval"], ENROLLED) == case["check"]


def test_the_report_that_they_were_made_from_passes():
    assert failed_check(bytes.fromhex(REFUSED["accepted"]), 0, REFUSED["interval"], ENROLLED) is None


def test_stale_masks_pass_every_check_and_give_away_what_the_specified_ones_hide(monkeypatch):
    def difference_of_offsets():
        reports = [METERS[0].report(0, 5, 1, wh + 2**15)[0] for wh in (3000, 212)]
        assert [failed_check(it, 0, 5, ENROLLED) for it in reports] == [None, None]
        first, second = (unpack(split(it)[2], 8)[0] for it in reports)
        return first - second

    assert abs(difference_of_offsets()) > 2**32
    # A vendor's mistake: a nonce that is secret, but does not cover the reading.
    monkeypatch.setattr(Meter, "nonce", lambda meter, header, _: digest("nonce", meter.seed, header)[:16])
    assert difference_of_offsets() == 3000 - 212
