"""Liars that serve a rival handover, or that make the history slow or long."""

import time
from contextlib import nullcontext
from datetime import UTC, datetime

import pytest
import requests
from fraud import Amendments, Interval
from gridsum import Client, Stale, Unavailable
from gridsum.totals import Publication
from gridsum.transport import Request, Transport
from support import Cabal, Network, history, set_clock

FIRST = Cabal()
# The rest of a summary, as `Amendments` has it.
BLANK = {"roster": bytes(32).hex(), "statements": 0, "root": bytes(32).hex()}


def beside_a_rival(is_jammed):
    """Operators 6 and 7 hold the retired keys, and answer first. Their successor is at addresses of their own."""
    true, rival = FIRST.successor(schedule=FIRST.file["terms"]["schedule"]), FIRST.strangers()
    truths, lies = (history({20: it}) | {"/v1/epochs/1": FIRST.hand_over(it, 5)} for it in (true, rival))

    def serve(url, path, _):
        if url not in FIRST.committee.urls()[:5]:
            return lies.get(path)
        time.sleep(0.2)
        if is_jammed:
            raise requests.ConnectionError
        return truths.get(path)

    return Client(FIRST.committee, session=Network(serve)), true


def test_a_rival_handover_that_comes_first_gives_way_to_the_one_that_three_operators_serve(monkeypatch):
    set_clock(monkeypatch, 20)
    client, true = beside_a_rival(is_jammed=False)
    assert len(client.totals()) == 3
    assert client._source.epochs.newest.fingerprint == true.fingerprint


def test_two_liars_and_a_jam_cannot_pass_off_a_rival_handover(monkeypatch):
    set_clock(monkeypatch, 20)
    with pytest.raises(Stale):
        beside_a_rival(is_jammed=True)[0].totals()


@pytest.mark.parametrize("has_later_file", [False, True])
def test_retired_keys_cannot_put_off_the_true_handover_in_a_history(monkeypatch, has_later_file):
    """An audit would then say of honest totals that the history puts another committee in charge."""
    set_clock(monkeypatch, 20)
    true, liars = FIRST.successor(schedule=FIRST.file["terms"]["schedule"]), []
    truth, lie = (Amendments(FIRST).hand_over(true, interval).adoptions[0] for interval in (5, 200))
    handover = FIRST.hand_over(true, 5)
    handover["adoption"] = FIRST.sign(**handover["adoption"]["summary"] | BLANK)
    bodies = {"/v1/epochs/1": handover, "/v1/adoptions/0": truth, "/v1/committee": FIRST.file}

    def serve(url, path, _):
        if path == "/v1/adoptions/0" and not liars:
            liars.append(url)
            return lie
        return bodies.get(path)

    source = Client((true if has_later_file else FIRST).committee, session=Network(serve))._source
    source.follow_epochs()
    assert source.history(20).epochs.in_charge(20).fingerprint == true.fingerprint


def test_nobody_is_asked_for_a_list_that_the_totals_show_to_be_empty():
    interval = Interval()
    interval.lists = [[], []]
    publication = Publication.parse(interval.bodies()["/v1/intervals/5"])
    source = Client(interval.cabal.committee, session=Network(lambda *_: None))._source
    assert source.entries(publication, 0) == [[], []]


def test_a_liars_adoption_is_read_no_further_than_a_few_megabytes(caplog):
    """It would have been read whole, and then called wrong."""
    interval = Interval(notice_intervals=1)
    bodies, liars = interval.bodies(), []

    def serve(url, path, _):
        if path.startswith("/v1/adoptions/") and not liars:
            liars.append(url)
            return bytes(2**24)
        return bodies.get(path)

    assert Client(interval.cabal.committee, session=Network(serve)).audit(5).passed
    assert liars and "wrong answer" not in caplog.text


def test_an_operator_that_has_taken_a_second_in_all_is_asked_last():
    urls, request = FIRST.committee.urls(), Request("/v1/adoptions/0", 100)
    transport, asked = Transport(Network(lambda *_: b"true"), lambda _: None, 30), []
    for _ in range(6):
        asked.append(next(transport.answers(urls, request)).url)
        transport.charge(asked[-1], 0.9)
    assert len(set(asked)) >= 3


@pytest.mark.parametrize(("adopted", "says_the_liar"), [(19, 5), (5, 19)])
def test_a_later_file_verifies_totals_only_of_a_committee_that_is_still_in_charge(monkeypatch, adopted, says_the_liar):
    set_clock(monkeypatch, 20)
    later = FIRST.successor(schedule=FIRST.file["terms"]["schedule"])
    bodies = history({20: FIRST}) | {"/v1/committee": FIRST.file}

    def serve(url, path, _):
        interval = says_the_liar if url in FIRST.committee.urls()[5:] else adopted
        return FIRST.hand_over(later, interval) if path == "/v1/epochs/1" else bodies.get(path)

    with nullcontext() if adopted == 19 else pytest.raises(Stale):
        assert len(Client(later.committee, session=Network(serve)).totals()) == 3


@pytest.mark.parametrize("scope", [None, "system"])
@pytest.mark.parametrize("servers", [2, 3])
def test_a_later_file_calls_nothing_before_its_epoch_wrong_and_loses_nothing_after(monkeypatch, caplog, servers, scope):
    """It believes the old totals that three operators serve. Two may hold the retired keys."""
    set_clock(monkeypatch, 40)
    later, first = FIRST.strangers(), 5 + FIRST.committee.terms.notice_intervals
    files = {"/v1/epochs/1": FIRST.hand_over(later, 5), "/v1/committee": FIRST.file}
    whole, recent = history({first - 1: FIRST, first: later}) | files, history({first: later}) | files

    def serve(url, path, _):
        if url not in later.committee.urls():
            raise requests.ConnectionError
        return (whole if url in later.committee.urls()[:servers] else recent).get(path)

    client, schedule = Client(later.committee, session=Network(serve)), later.committee.terms.schedule
    start, end = (datetime.fromtimestamp(schedule.start_ms(it) / 1000, UTC) for it in (first - 1, first + 1))
    table = client.totals(scope=scope, start=start, end=end, allow_gaps=True)
    assert set(table.interval) == ({first - 1, first} if servers == 3 else {first})
    with nullcontext() if servers == 3 else pytest.raises(Unavailable, match="too few operators"):
        client.totals(scope=scope, start=start, end=end)
    assert "wrong answer" not in caplog.text
