"""The audit works out sizes and vouching from the amendments, and takes neither on the committee's word."""

import pytest
import requests
from fraud import Amendments, Interval
from gridsum import Client, Invalid, Stale, Unavailable, group
from gridsum.amendments import Adoption
from gridsum.history import History
from gridsum.registry import derive
from gridsum.roster import DISTRICTS_MAX, Enrolment, MeterClass, Roster
from support import Cabal, Network, history, serving, vector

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


def test_the_utility_alone_cannot_move_a_home_among_invented_meters():
    trap = [("Trap", row) for row in (ROWS[1], *map(invented, range(100, 149)))]
    districts = districts_of(Amendments(CABAL).change(enrol=trap))
    assert districts["Harbour"] == FIRST.districts[0]
    assert (len(districts["Trap"].meters), len(districts["Trap"].unvouched), districts["Trap"].size) == (49, 49, 0)
    assert 1 not in districts_of(Amendments(CABAL).change(remove=[1]).change(enrol=trap))["Trap"].meters


def test_the_utility_alone_cannot_shrink_a_district():
    harbour = districts_of(Amendments(CABAL).change(remove=ROWS).change(enrol=[("Harbour", ROWS[1])]))["Harbour"]
    assert (harbour.size, list(harbour.meters), harbour.unvouched) == (52, [1], {1})


@pytest.mark.parametrize("field", ["meter_class", "signing_key", "exchange_key"])
def test_any_change_to_a_row_ends_its_vouching(field):
    other = MeterClass.INDUSTRIAL if field == "meter_class" else group.times_base(1)
    amendments = Amendments(CABAL).change(enrol=[("Harbour", ROWS[1]._replace(**{field: other})), ("Harbour", ROWS[2])])
    assert districts_of(amendments)["Harbour"].unvouched == {1}


def test_a_consent_does_not_cover_a_row_that_was_changed_after_it_was_shown():
    amendments = Amendments(CABAL).change(enrol=[("Harbour", invented(100)), ("Harbour", invented(101))])
    shown = amendments.place
    amendments.change(enrol=[("Harbour", invented(999)._replace(meter=100))])
    harbour = districts_of(amendments.consent(vouch=[("Harbour", 100), ("Harbour", 101)], seen=shown))["Harbour"]
    assert (harbour.size, harbour.unvouched) == (54, {100})


@pytest.mark.parametrize(
    ("complaint", "amend"),
    [
        ("4 operators signed", lambda it: it.consent(release=[1], signers=4)),
        ("not the utility's", lambda it: it.consent(release=[1], signers=0)),
        ("utility did not sign", lambda it: it.change(remove=[1], by=CABAL.keys[0])),
        ("is void", lambda it: it.consent(release=[1]).consent(release=[2], seen=Amendments(CABAL).place)),
        ("does not continue", lambda it: it.change(remove=[1]).change(remove=[2]).adoptions.pop(0)),
        ("no later", lambda it: it.change(remove=[1]).adoptions.append(it.adoptions[0])),
        ("not validly encoded", lambda it: it.change(enrol=[("A", invented(9)._replace(exchange_key=b"\x01" * 32))])),
    ],
)
def test_a_false_adoption_is_refused(complaint, amend):
    amendments = Amendments(CABAL)
    amend(amendments)
    with pytest.raises(Invalid, match=complaint):
        roster_of(amendments)


def with_two_unvouched():
    """The utility removes two of Harbour's 51 counted meters and enrols them again, which leaves 49 to give cover."""
    interval = Interval(notice_intervals=1)
    interval.amendments.change(remove=[1, 2]).change(enrol=[("Harbour", ROWS[1]), ("Harbour", ROWS[2])])
    interval.roster = roster_of(interval.amendments).digest.hex()
    return interval


def test_unvouched_meters_give_no_cover_until_the_operators_consent():
    interval = with_two_unvouched()
    assert interval.audit().findings == ('district "Harbour": it claims 51 vouched meters, and has 49',)
    interval.harbour.update(vouched=49)
    assert "must be refused (too_few_meters)" in interval.audit().findings[0]

    interval.amendments.consent(vouch=[("Harbour", 1)])
    interval.roster = roster_of(interval.amendments).digest.hex()
    for statement in (interval.harbour, interval.system):
        statement.update(vouched=50)
    assert interval.audit().passed


def test_a_committee_cannot_sign_a_roster_that_suits_it():
    interval = with_two_unvouched()
    interval.roster = FIRST.digest.hex()
    assert interval.audit().findings == ("the totals: their roster is not the one that the history makes",)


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


def test_invented_districts_do_not_crowd_out_real_ones():
    junk = [(str(number), ROWS[1]._replace(meter=1000 + number)) for number in range(DISTRICTS_MAX)]
    districts = districts_of(Amendments(CABAL).change(enrol=junk))
    assert (len(districts), districts["Harbour"]) == (DISTRICTS_MAX, FIRST.districts[0])
