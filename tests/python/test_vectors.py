"""The vectors that the Rust code writes, read by code that shares nothing with it."""

import struct
from dataclasses import replace

import pytest
from blake3 import blake3
from gridsum import Committee, Invalid, Receipt, group, lists
from gridsum.amendments import Adoption
from gridsum.encoding import VERSION
from gridsum.epochs import Epochs, Handover
from gridsum.hashing import climb, digest
from gridsum.history import History
from gridsum.registry import derive
from gridsum.roster import Roster
from gridsum.stub import RUN_MARK, STUB_BYTES, Stub
from gridsum.totals import Publication, SignedTotal
from reference_meter import split
from support import Cabal, flip, vector

COMMITTEE = Committee.parse(vector("committee")["file"])
FIRST_ROSTER = Roster.decode(bytes.fromhex(vector("roster")["bytes"]))


def test_committee():
    expected = vector("committee")
    assert COMMITTEE.terms.encode().hex() == expected["terms_bytes"]
    assert (COMMITTEE.fingerprint.hex(), COMMITTEE.keyset.hex()) == (expected["fingerprint"], expected["keyset"])


def test_roster():
    expected = vector("roster")
    roster = Roster.decode(bytes.fromhex(expected["bytes"]))
    assert roster.digest.hex() == expected["digest"]
    found = [{"name": each.name, "digest": each.digest.hex(), "meters": len(each.meters)} for each in roster.districts]
    assert found == expected["districts"]


def test_reports():
    for report, keys in zip(vector("report"), vector("meter-keys"), strict=True):
        [stub] = Stub.read_all(RUN_MARK + bytes.fromhex(report["stub_bytes"]))
        assert (stub.digest.hex(), stub.id.hex()) == (report["digest"], report["id"])
        assert (stub.commitment.hex(), stub.meter_class.name.lower()) == (report["commitments"][0], report["class"])
        stub.verify_signature(bytes.fromhex(keys["enrolment"]["signing_key"]), COMMITTEE.keyset)


def test_a_stub_has_only_a_hash_of_what_keys_could_open():
    for report in vector("report"):
        whole, stub = bytes.fromhex(report["bytes"]), bytes.fromhex(report["stub_bytes"])
        secrets = [bytes.fromhex(each) for each in (report["nonce"], *report["commitments"][1:])]
        _, front, *rest = split(whole)
        assert stub[63:95] == digest("hidden", digest("front", front, series=2), *rest, series=2)
        assert len(stub) == STUB_BYTES and not any(secret in stub for secret in secrets)


def test_commitments():
    shares, report = vector("shares"), vector("report")[0]
    assert (group.times_base(1).hex(), group.BLINDING_BASE.hex()) == (shares["G"], shares["H"])
    blinding = group.scalar(bytes.fromhex(shares["opening"]["blinding"]))
    offset = int.from_bytes(bytes.fromhex(report["offset"]), "little")
    assert group.commit(report["wh"] + 2**15 - offset, blinding).hex() == report["commitments"][0]


def test_lists():
    expected = vector("list")
    meters = (struct.pack("<Q", meter) for meter in range(1, 515))
    entries = b"".join(meter + blake3(b"test\x00" + meter).digest() for meter in meters)
    assert lists.root(entries).hex() == expected["part"]["root"]
    leaf, path = bytes.fromhex(expected["leaves"][2]), map(bytes.fromhex, expected["last_page"]["path"])
    assert climb(leaf, 2, 3, path).hex() == expected["part"]["root"]


def test_totals():
    expected = vector("publication")
    publication = Publication.parse(expected["publication"])
    assert [statement.encode().hex() for statement in publication.statements] == expected["statement_bytes"]
    assert publication.signed.summary.digest.hex() == expected["summary_digest"]
    publication.verify(COMMITTEE)
    SignedTotal.parse(expected["total"]).verify(COMMITTEE)


def test_receipt():
    assert Receipt.parse(vector("receipt")["receipt"]).verify(COMMITTEE) == "saved"


def test_handover():
    expected = vector("amendments")
    handover, epochs = Handover.parse(expected["handover"]), Epochs(COMMITTEE)
    assert handover.digest.hex() == expected["amendments"][1]["digest"]
    epochs.follow(handover)
    assert [epochs.in_charge(expected["holds_from"] + step).terms.epoch for step in (-1, 0)] == [0, 1]


def test_adoption():
    expected, history = vector("amendments"), History(COMMITTEE)
    for adoption in expected["adoptions"]:
        history.adopt(Adoption.decode(bytes.fromhex(adoption)))
    holds_from = expected["holds_from"]
    assert [len(history.holding(holds_from - early)) for early in (2, 1)] == [0, 1]
    assert [each.digest.hex() for each in history.holding(holds_from)] == [
        each["digest"] for each in expected["amendments"]
    ]
    assert derive(FIRST_ROSTER, history.holding(holds_from)).digest.hex() == expected["roster"]
    assert history.epochs.in_charge(holds_from).terms.epoch == 1


def test_overlaps_and_announcements():
    expected, history = vector("announcements"), History(COMMITTEE)
    for each in expected["adoptions"]:
        history.adopt(adoption := Adoption.decode(bytes.fromhex(each["bytes"])))
        assert adoption.amendments[0].digest.hex() == each["digest"]
    assert [k for k in range(40) if history.holding_formerly(k) == []] == expected["former_rows_count_in"]
    first = expected["earliest_first_interval"]
    assert [history.epochs.in_charge(first + step).terms.epoch for step in (-1, 0)] == [0, 1]
    with pytest.raises(Invalid, match="another amendment"):
        Epochs(COMMITTEE).follow(Handover.parse(expected["announcement"]))


def test_rosters():
    history = History(COMMITTEE)
    for step in vector("rosters")["steps"]:
        adoption = Adoption.decode(bytes.fromhex(step["adoption_bytes"]))
        history.adopt(adoption)
        roster = derive(FIRST_ROSTER, history.holding(2**32))
        found = [{"name": each.name, "meters": list(each.meters)} for each in roster.districts]
        assert (found, roster.digest.hex()) == (step["districts"], step["roster"])


@pytest.mark.parametrize("encoding", [group.BLINDING_BASE[:31] + bytes([group.BLINDING_BASE[31] | 0x80]), b"\x01" * 32])
def test_points_that_the_rfc_refuses_are_refused(encoding):
    with pytest.raises(Invalid):
        group.point(encoding)


@pytest.mark.parametrize(
    ("complaint", "tamper"),
    [
        ("signature does not verify", lambda file: file["terms"]["members"][0]["workers"][0].update(url="http://x")),
        ("signature does not verify", lambda file: file["signatures"].reverse()),
        ("every member must sign", lambda file: file["signatures"].pop()),
        ("malformed", lambda file: file["terms"].update(unsigned=1)),
        ("of version 1", lambda file: file.update(Cabal(version=1).file)),
        ("not below cutoff_ms", lambda file: file["terms"]["schedule"].update(window_ms=60_000)),
        ("below 50", lambda file: file.update(Cabal(meters_min=49).file)),
        ("a key of its own", lambda file: file.update(Cabal(coalition_keys=["00" * 32] * 21).file)),
        ("weak", lambda file: file["terms"]["members"][0]["workers"][0].update(link_key="00" * 32)),
    ],
)
def test_a_tampered_committee_file_is_refused(complaint, tamper):
    file = vector("committee")["file"]
    tamper(file)
    with pytest.raises(Invalid, match=complaint):
        Committee.parse(file)


@pytest.mark.parametrize(
    ("complaint", "tamper"),
    [
        ("does not verify", lambda receipt, _: receipt.update(meter=2)),
        ("does not verify", lambda receipt, _: receipt.update(interval=6)),
        ("does not verify", lambda receipt, _: receipt.update(report=flip(receipt["report"]))),
        ("another epoch", lambda receipt, _: receipt.update(epoch=1)),
        ("does not verify", lambda _, verdicts: verdicts[0].update(verdict="late")),
        ("other reports", lambda _, verdicts: verdicts[0].update(members=4)),
        ("too few", lambda _, verdicts: verdicts.pop()),
        ("too few", lambda _, verdicts: verdicts[0].update(verdicts[1])),
    ],
)
def test_a_tampered_receipt_is_refused(complaint, tamper):
    receipt = vector("receipt")["receipt"]
    tamper(receipt, receipt["placements"][0]["verdicts"])
    with pytest.raises(Invalid, match=complaint):
        Receipt.parse(receipt).verify(COMMITTEE)


def test_a_short_receipt_proves_that_its_report_is_saved():
    for each in vector("short-receipt"):
        assert Receipt.parse(each["receipt"]).verify(COMMITTEE) == "saved"


@pytest.mark.parametrize(
    ("complaint", "tamper"),
    [
        ("does not verify", lambda receipt, _: receipt.update(meter=2)),
        ("does not verify", lambda receipt, _: receipt.update(interval=6)),
        ("does not verify", lambda _, short: short.update(sum="01" + "00" * 31)),
        (
            "does not verify",
            lambda _, short: short.update(sum=plus_the_order(short["sum"])),
        ),
        (
            "does not verify",
            lambda _, short: short["acks"][0].update(r=short["acks"][1]["r"]),
        ),
        ("does not verify", lambda _, short: short["acks"][0].update(r="00" * 32)),
        ("does not verify", lambda _, short: short["acks"][0].update(members=1)),
        ("does not verify", lambda _, short: short["acks"][4].update(operator=6)),
        ("other reports", lambda _, short: short["acks"][0].update(members=4)),
        ("a quorum", lambda _, short: short["acks"].pop()),
        ("a quorum", lambda _, short: short["acks"][0].update(short["acks"][1])),
        ("a quorum", lambda _, short: short["acks"][4].update(operator=8)),
    ],
)
def test_a_tampered_short_receipt_is_refused(complaint, tamper):
    receipt = vector("short-receipt")[0]["receipt"]
    tamper(receipt, receipt["short"])
    with pytest.raises(Invalid, match=complaint):
        Receipt.parse(receipt).verify(COMMITTEE)


def plus_the_order(scalar):
    return (int.from_bytes(bytes.fromhex(scalar), "little") + group.ORDER).to_bytes(32, "little").hex()


def test_nobody_signs_for_the_identity():
    [stub] = Stub.read_all(RUN_MARK + bytes(STUB_BYTES))
    forged = replace(stub, signature=group.times_base(1) + (1).to_bytes(32, "little"))
    with pytest.raises(Invalid, match="identity"):
        forged.verify_signature(group.IDENTITY, COMMITTEE.keyset)


@pytest.mark.parametrize("keys", [(group.IDENTITY, group.BLINDING_BASE), (group.BLINDING_BASE, group.IDENTITY)])
def test_a_roster_cannot_enrol_the_identity(keys):
    with pytest.raises(Invalid, match="identity"):
        Roster.decode(struct.pack("<BIIcIQB32s32s", VERSION, 1, 1, b"a", 1, 7, 0, *keys))
