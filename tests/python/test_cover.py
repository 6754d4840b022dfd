"""Which sums may be opened: the rule itself, and a whole committee that breaks it."""

import pytest
from fraud import Interval
from gridsum import Client, Invalid, bulk, cover
from gridsum.totals import Statement
from support import Cabal, history, serving, set_clock, vector

COVER = vector("cover")
TERMS = Cabal(meters_min=COVER["meters_min"], coverage_min_percent=COVER["coverage_min_percent"]).committee.terms
PUBLISHED = {"status": "published", "wh": 0, "blinding": "00" * 32}


def statement(name, figures, refusal):
    outcome = {"status": "refused", "reason": refusal} if refusal else PUBLISHED
    return Statement.parse(figures | {"district": name, "outcome": outcome, "list": []}).row


@pytest.mark.parametrize("case", COVER["cases"])
def test_the_vectors_outcomes_pass_and_no_others(case):
    districts = [statement(str(index), each, each["refusal"]) for index, each in enumerate(case["districts"])]
    system = statement(None, case["system"], case["system"]["refusal"])
    cover.verify_alone(TERMS, [*districts, system])
    covered = cover.verify_system(TERMS, system, districts)
    assert [each in covered for each in districts] == [each["in_system_total"] for each in case["districts"]]

    outcomes = {None, "too_few_meters", "low_coverage"}
    for figures in case["districts"]:
        # One statement cannot show whether its district has disowned meters.
        for wrong in outcomes - {figures["refusal"]} if figures["refusal"] != "disowned" else ():
            with pytest.raises(Invalid):
                cover.verify_alone(TERMS, [statement("A", figures, wrong)])
    for wrong in outcomes - {case["system"]["refusal"]}:
        with pytest.raises(Invalid):
            cover.verify_system(TERMS, statement(None, case["system"], wrong), districts)


def test_only_a_district_may_be_refused_for_disowned_meters():
    def verify(counted):
        districts = [statement("A", {"counted": counted, "enrolled": 1400}, "disowned")]
        cover.verify_alone(TERMS, districts)
        cover.verify_system(TERMS, statement(None, {"counted": 0, "enrolled": 1400}, "low_coverage"), districts)

    assert COVER["version"] == cover.RULE_VERSION
    verify(1259)
    verify(1400)
    with pytest.raises(Invalid):
        cover.verify_alone(TERMS, [statement(None, {"counted": 0, "enrolled": 100}, "disowned")])


def test_a_refusal_for_disowned_meters_is_read_alike_in_json_and_in_bulk():
    outcome = {"status": "refused", "reason": "disowned"}
    it = Statement.parse({"district": "A", "outcome": outcome, "counted": 50, "enrolled": 150, "list": []})
    assert it.outcome.encode() == b"\x01\x02"
    assert bulk._statements(it.encode(), 0, 1) == ([it.row], [it.encode()])


def both(interval, **figures):
    interval.harbour.update(figures)
    interval.system.update(figures)


@pytest.mark.parametrize(
    ("complaint", "scope", "fraud"),
    [
        (r"Harbour.*must be refused \(too_few_meters", None, lambda it: both(it, counted=1)),
        (r"Harbour.*must be refused \(low_coverage", None, lambda it: it.harbour.update(enrolled=205)),
        (r"Harbour.*must be refused \(low_coverage", "districts", lambda it: it.harbour.update(enrolled=205)),
        ("Dal.*must be refused", None, lambda it: it.valley.update(outcome=PUBLISHED)),
        ("system: it claims 54 counted", None, lambda it: it.system.update(counted=54)),
        ("system.*too few meters", "system", lambda it: it.system.update(counted=49)),
        ("cannot be true", "system", lambda it: it.system.update(counted=56)),
        ("cannot be true", None, lambda it: it.harbour.update(counted=53)),
    ],
)
def test_a_reader_refuses_totals_that_break_the_rule_by_their_own_figures(monkeypatch, complaint, scope, fraud):
    set_clock(monkeypatch, 5)
    interval = Interval()
    fraud(interval)
    client = Client(interval.cabal.committee, session=serving(history({5: interval.cabal}, interval.statements)))
    with pytest.raises(Invalid, match=complaint):
        client.totals(scope=scope, allow_gaps=True)
