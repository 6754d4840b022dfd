"""The audit works out the roster from the amendments, and does not take it on the committee's word."""

import pandas as pd
import pytest
import requests
from fraud import Amendments, Interval
from gridsum import Client, Invalid, Stale, Unavailable, group
from gridsum.amendments import Adoption
from gridsum.history import History
from gridsum.registry import derive
from gridsum.roster import DISTRICTS_MAX, Enrolment, MeterClass, Roster
from support import STRANGERS_404S, Cabal, Network, history, serving, set_clock, vector

FIRST = Roster.decode(bytes.fromhex(vector("roster")["bytes"]))
ROWS = FIRST.districts[0].meters
CABAL = Cabal()


def invented(meter):
    return Enrolment(meter, MeterClass.HOUSEHOLD, group.times_base(meter), group.times_base(meter + 1))


def roster_of(amendments):
    chain = History(amendments.cabal.committee)
    for adoption in amendments.adoptions:
        chain.adopt(Adoption.decode(adoption))
    return derive(FIRST, chain.holding(2**32))


def districts_of(amendments):
    return {district.name: district for district in roster_of(amendments).districts}


def restate_the_last_ground(amendments):
    adoption = amendments.change(remove=[1]).adoptions.pop()
    signature = Adoption.decode(adoption).certificate.backings[-1].signature
    amendments.adoptions.append(adoption.replace(b"\x00" + signature, b"\x01" + signature))


def test_rows_are_carried_past_amendments_that_the_operators_made_by_themselves():
    harbour = districts_of(Amendments(CABAL).end_overlap().end_overlap().carry(2).change(remove=[3]))["Harbour"]
    assert set(ROWS) - set(harbour.meters) == {2, 3}


def test_a_row_replaces_its_meters_last_and_a_district_goes_with_its_last_meter():
    rekeyed = invented(999)._replace(meter=2)
    amendments = Amendments(CABAL).change(remove=[3, 53, 54, 55], enrol=[("Hill", ROWS[1]), ("Harbour", rekeyed)])
    districts = districts_of(amendments)
    assert (list(districts), districts["Hill"].meters) == (["Harbour", "Hill"], {1: ROWS[1]})
    assert districts["Harbour"].meters == {2: rekeyed} | {meter: ROWS[meter] for meter in range(4, 53)}


@pytest.mark.parametrize(
    ("complaint", "amend"),
    [
        ("0 operators signed, and 5 must", lambda it: it.change(remove=[1], backers=range(1, 8), adopters=0)),
        ("only 4 operators signed for", lambda it: it.change(remove=[1], backers=(1, 2, 3, 4))),
        ("out of order", lambda it: it.change(remove=[1], backers=(1, 2, 3, 4, 4))),
        ("another change or interval", lambda it: it.change(remove=[1], backed_in=1)),
        ("operator 5", restate_the_last_ground),
        ("utility did not sign", lambda it: it.change(remove=[1], by=CABAL.keys[0])),
        ("does not continue", lambda it: it.change(remove=[1]).change(remove=[2]).adoptions.pop(0)),
        ("does not continue", lambda it: it.change(remove=[1]).end_overlap().carry(2)),
        ("does not continue", lambda it: it.end_overlap().carry(2).carry(2)),
        ("does not continue", lambda it: it.end_overlap().carry(2, signed_for=bytes(40))),
        ("no later", lambda it: it.change(remove=[1]).adoptions.append(it.adoptions[0])),
        ("not validly encoded", lambda it: it.change(enrol=[("A", invented(9)._replace(exchange_key=b"\x01" * 32))])),
    ],
)
def test_a_false_adoption_is_refused(complaint, amend):
    amendments = Amendments(CABAL)
    amend(amendments)
    with pytest.raises(Invalid, match=complaint):
        roster_of(amendments)


@pytest.mark.parametrize(("tag", "has_ended", "passes"), [(4, False, True), (4, True, False), (0, False, False)])
def test_a_report_under_former_keys_or_a_former_class_passes_only_in_an_overlap(tag, has_ended, passes):
    interval = Interval(notice_intervals=1)
    other_class = next(each for each in MeterClass if each != ROWS[3].meter_class)
    rows = [invented(999)._replace(meter=2), ROWS[3]._replace(meter_class=other_class)]
    interval.amendments.change(enrol=[("Harbour", row) for row in rows], tag=tag)
    if has_ended:
        interval.amendments.change(remove=[999])
    interval.roster = roster_of(interval.amendments).digest.hex()
    assert [finding.split(":")[0] for finding in interval.audit().findings] == (
        [] if passes else ["meter 2", "meter 3"]
    )


@pytest.mark.parametrize(
    ("later", "refused"), [(["other"], []), (["same"], ["meter 2"]), (["other", "other"], ["meter 2", "meter 3"])]
)
def test_an_overlap_lasts_its_notice_unless_the_meter_itself_is_named_again(later, refused):
    interval = Interval(notice_intervals=2)
    rows = [("Harbour", invented(997 + meter)._replace(meter=meter)) for meter in (2, 3)]
    interval.amendments.change(enrol=rows, tag=5)
    for each in later:
        interval.amendments.change(remove=[999], enrol=rows[:1] if each == "same" else [])
    interval.roster = roster_of(interval.amendments).digest.hex()
    assert [finding.split(":")[0] for finding in interval.audit().findings] == refused


def test_a_committee_cannot_sign_a_roster_that_suits_it():
    interval = Interval(notice_intervals=1)
    interval.amendments.change(enrol=[("Harbour", invented(100))])
    assert interval.audit().findings == ("the totals: their roster is not the one that the history makes",)

    interval.roster = roster_of(interval.amendments).digest.hex()
    assert 'district "Harbour": it claims 52 enrolled meters, and has 53' in interval.audit().findings
    interval.harbour.update(enrolled=53)
    interval.system.update(enrolled=56)
    assert interval.audit().passed
    assert interval.audit().grounds == tuple((0, operator, "register") for operator in range(1, 6))


@pytest.mark.parametrize("meter_class", MeterClass)
def test_a_margin_is_given_only_where_the_roster_has_no_industrial_meter(meter_class, monkeypatch):
    set_clock(monkeypatch, 100)
    interval = Interval(notice_intervals=1)
    (works,) = (row for row in ROWS.values() if row.meter_class is MeterClass.INDUSTRIAL)
    interval.amendments.change(enrol=[("Harbour", works._replace(meter_class=meter_class))])
    interval.roster = roster_of(interval.amendments).digest.hex()
    for statement in (interval.harbour, interval.system):
        statement["outcome"].update(wh=51 * 500)
    client = Client(interval.cabal.committee, session=serving(interval.bodies()))
    start, end = (pd.Timestamp(client.committee.terms.schedule.start_ms(k), unit="ms", tz="UTC") for k in (5, 6))
    table = client.totals(start=start, end=end, estimates=True, homes_only=True)
    estimated = table[table.estimate_wh.notna()]
    assert "Harbour" in set(estimated.district.dropna())
    assert (estimated.estimate_margin_wh.notna() == (meter_class is MeterClass.HOUSEHOLD)).all()


def test_an_amendment_holds_only_after_its_notice():
    for notice, holds in [(5, True), (6, False)]:
        interval = Interval(notice_intervals=notice)
        interval.amendments.change(remove=[1])
        assert interval.audit().passed != holds


def test_a_later_committee_file_leads_back_to_the_first():
    second = CABAL.successor()
    bodies = history({5: second})
    first_roster = {f"/v1/rosters/{FIRST.digest.hex()}": bytes.fromhex(vector("roster")["bytes"])}

    def audit(first):
        network = serving(bodies | first_roster | {"/v1/committee": first.file})
        return Client(second.committee, session=network).audit(5)

    assert audit(CABAL).findings == ("the totals: the history puts another committee in charge",)
    with pytest.raises(Unavailable, match="not the one before"):
        audit(Cabal(meters_min=60))


def test_the_history_ends_only_where_a_quorum_says_so():
    interval = Interval(notice_intervals=1)
    bodies, committee = interval.bodies(), interval.cabal.committee

    def audit(answering):
        def serve(url, path, _):
            if url not in committee.urls()[:answering]:
                raise requests.ConnectionError
            return bodies.get(path)

        return Client(committee, session=Network(serve)).audit(5)

    assert audit(5).passed
    with pytest.raises(Stale, match="4 operators said that it ends here"):
        audit(4)


@pytest.mark.parametrize("lost", ["/v1/adoptions/", "/v1/epochs/"])
@pytest.mark.parametrize("body", STRANGERS_404S)
def test_proxies_that_have_lost_a_route_deny_no_amendment_and_no_handover(lost, body):
    interval = Interval(notice_intervals=1)
    bodies = interval.bodies()
    network = Network(lambda _url, path, _: (404, body) if lost in path else bodies.get(path))
    with pytest.raises(Stale):
        Client(interval.cabal.committee, session=network).audit(5)


def test_a_history_cannot_make_more_districts_than_the_limit(monkeypatch):
    monkeypatch.setattr("gridsum.registry.DISTRICTS_MAX", limit := DISTRICTS_MAX // 16)
    junk = [(f"J{number}", ROWS[1]._replace(meter=1000 + number)) for number in range(limit)]
    districts = districts_of(Amendments(CABAL).change(enrol=junk))
    assert (len(districts), districts["Harbour"]) == (limit, FIRST.districts[0])
