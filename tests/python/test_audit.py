"""All seven operators sign something false about the vectors' interval, and the audit says what."""

import pytest
from fraud import Interval
from gridsum import Unavailable
from support import flip

# Where a stub's fields start.
EPOCH, INTERVAL, CLASS, COMMITMENT, OFFSET, HIDDEN, RESPONSE = 0, 12, 20, 21, 53, 63, 127


def test_the_true_interval_passes():
    audit = Interval().audit()
    assert (audit.passed, audit.reports, audit.signers) == (True, 54, (1, 2, 3, 4, 5))


def add_one(statement):
    statement["outcome"]["wh"] += 1


def drop_a_meter(interval):
    interval.lists[0].pop()
    interval.stubs.pop(50)
    for statement in (interval.harbour, interval.system):
        statement.update(counted=50)


REFUSED = {"status": "refused", "reason": "low_coverage"}
FRAUDS = [
    ('district "Harbour": the listed reports\' commitments do not add up', lambda it: add_one(it.harbour)),
    ("the system: the listed reports' commitments do not add up", lambda it: add_one(it.system)),
    ("do not add up", lambda it: it.harbour["outcome"].update(blinding=flip(it.harbour["outcome"]["blinding"]))),
    ("not below the group's order", lambda it: it.harbour["outcome"].update(blinding="ff" * 32)),
    ("do not add up", drop_a_meter),
    ("claims 52 counted", lambda it: it.harbour.update(counted=52)),
    ("claims 51 enrolled", lambda it: it.harbour.update(enrolled=51)),
    ("the system: it claims 54 counted", lambda it: it.system.update(counted=54)),
    ('"Harbour": it is refused, but must be published', lambda it: it.harbour.update(outcome=REFUSED)),
    ("the system: it is refused, but must be published", lambda it: it.system.update(outcome=REFUSED)),
    ("it is published, but must be refused", lambda it: it.valley.update(outcome=it.harbour["outcome"])),
    ("must be too_few_meters", lambda it: it.valley.update(outcome=REFUSED)),
    ("not one for each district", lambda it: it.statements.remove(it.valley)),
    ("repeats a meter", lambda it: it.lists[0].insert(0, it.lists[0][0])),
    ("out of order", lambda it: it.lists[0].reverse()),
    ("meter 9999: it is not enrolled", lambda it: it.relist(-1, 9999)),
    ('not enrolled in "Harbour"', lambda it: it.lists[0].append(it.lists[1].pop())),
    ("another meter's", lambda it: it.lists[0].__setitem__(0, it.lists[0][0][:8] + it.lists[0][1][8:])),
    ("meter 1: the listed report does not exist", lambda it: it.stubs.pop(0)),
    ("meter 1: the listed report is of another epoch", lambda it: it.alter_report(EPOCH)),
    ("meter 1: the listed report is of another interval", lambda it: it.alter_report(INTERVAL)),
    ("meter 1: the listed report is of another class", lambda it: it.alter_report(CLASS)),
    ("meter 1: the listed report was not signed", lambda it: it.alter_report(COMMITMENT)),
    ("meter 1: the listed report was not signed", lambda it: it.alter_report(OFFSET)),
    ("meter 1: the listed report was not signed", lambda it: it.alter_report(HIDDEN)),
    ("meter 1: the listed report was not signed", lambda it: it.alter_report(RESPONSE)),
]


@pytest.mark.parametrize(("finding", "fraud"), FRAUDS)
def test_a_signed_fraud_is_found(finding, fraud):
    interval = Interval()
    fraud(interval)
    audit = interval.audit()
    assert not audit
    assert finding in audit.findings[0]


def test_low_coverage_must_be_refused():
    assert "must be refused (low_coverage)" in Interval(coverage_min_percent=99).audit().findings[0]


@pytest.mark.parametrize("reason", ["too_few_meters", "low_coverage"])
def test_a_system_that_covers_nothing_is_refused_with_the_right_reason(reason):
    interval = Interval(meters_min=60)
    interval.harbour.update(outcome=interval.valley["outcome"])
    interval.system.update(outcome={"status": "refused", "reason": reason}, counted=0)
    assert interval.audit().passed == (reason == "too_few_meters")


def test_two_operators_cannot_make_a_report_seem_missing():
    interval = Interval()
    interval.stubs.pop()
    with pytest.raises(Unavailable, match="lack 1 of the listed reports"):
        interval.audit(stub_servers=2)
    assert not interval.audit(stub_servers=3)


@pytest.mark.parametrize(
    ("listed", "verdict", "signers", "finding"),
    [
        (True, "saved", 5, None),
        (False, "late", 3, None),
        (False, "saved", 5, "the report was saved, but is not on the list"),
        (True, "late", 3, "the report was rejected, but is on the list"),
        (False, "late", 2, "too few operators signed the receipt"),
    ],
)
def test_receipts_must_agree_with_the_list(listed, verdict, signers, finding):
    interval = Interval()
    report = interval.lists[0][0][8:] if listed else bytes(32)
    audit = interval.audit([interval.cabal.receipt(1, report, verdict, signers)])
    assert audit.findings == ((f"the receipt of meter 1: {finding}",) if finding else ())
