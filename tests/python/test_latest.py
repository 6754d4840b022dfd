"""A reader that cannot show that its totals are the latest says that they are stale."""

import pandas as pd
import pytest
import requests
from gridsum import Client, Receipt, Stale, Unavailable
from gridsum.committee import Schedule
from support import Cabal, Network, history, intervals_of, set_clock, vector

CABAL = Cabal()


def up_to(latest):
    return history(dict.fromkeys(range(latest + 1), CABAL))


def reader(*operators):
    """Each operator gives its own answers. Those beyond the last are jammed."""
    answers = dict(zip(CABAL.committee.urls(), operators, strict=False))

    def serve(url, path, _):
        if url not in answers:
            raise requests.ConnectionError
        return answers[url].get(path)

    return Client(CABAL.committee, session=Network(serve))


def start_of(interval):
    return pd.Timestamp(CABAL.committee.terms.schedule.start_ms(interval), unit="ms", tz="UTC")


READS = {
    "all": lambda client: client.totals(),
    "system": lambda client: client.totals(scope="system", last=2),
    "since": lambda client: client.totals(start=start_of(0), allow_gaps=True),
    "into the future": lambda client: client.totals(start=start_of(0), end=start_of(99)),
    "audit": lambda client: client.audit(),
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
@pytest.mark.parametrize("liars", [1, 2, 7])
def test_liars_cannot_give_an_old_interval_as_the_latest(monkeypatch, read, liars):
    set_clock(monkeypatch, 9)
    with pytest.raises(Stale, match=r"(?s)stale.*gave interval 1, but the next is overdue"):
        read(reader(*[up_to(1)] * liars))


def test_two_fresh_answers_are_too_few_whatever_the_others_sign(monkeypatch):
    set_clock(monkeypatch, 9)
    new, old = up_to(9), up_to(1)
    with pytest.raises(Stale, match="2 fresh answers, and 3 needed"):
        reader(new, new, *[old] * 5).totals()
    assert intervals_of(reader(new, new, new, *[old] * 4).totals()) == [9]


def test_two_liars_cannot_hide_the_newest_interval_even_before_it_is_overdue(monkeypatch):
    set_clock(monkeypatch, 1)
    old, new = up_to(0), up_to(1)
    for honest in [1, 5] * 10:
        assert intervals_of(reader(old, old, *[new] * honest).totals()) == [1]


@pytest.mark.parametrize(
    ("closed", "after_ms", "fresh"), [(3, -60_001, False), (3, -60_000, True), (4, 120_000, True), (4, 120_001, False)]
)
def test_the_latest_fits_the_clock_to_the_millisecond(monkeypatch, closed, after_ms, fresh):
    set_clock(monkeypatch, closed, after_ms)
    client = reader(*[up_to(3)] * 7)
    if fresh:
        assert intervals_of(client.totals()) == [3]
    else:
        with pytest.raises(Stale):
            client.totals()


def test_a_short_interval_is_overdue_sooner():
    schedule = Schedule(first_close_ms=0, interval_ms=5_000, cutoff_ms=2_000, window_ms=0)
    assert schedule.due_ms(1) == 12_000


def test_the_next_interval_is_overdue_by_its_own_committees_cutoff(monkeypatch):
    later = CABAL.successor(schedule=CABAL.file["terms"]["schedule"] | {"cutoff_ms": 300_000, "window_ms": 0})
    client = reader(*[up_to(16) | {"/v1/epochs/1": CABAL.hand_over(later, 5)}] * 7)
    set_clock(monkeypatch, 17, 360_000)
    assert intervals_of(client.totals()) == [16]
    set_clock(monkeypatch, 17, 360_001)
    with pytest.raises(Stale):
        client.totals()


def test_the_past_can_be_read_during_an_outage_but_is_never_cut_short(monkeypatch):
    set_clock(monkeypatch, 9)
    client = reader(up_to(1))
    assert intervals_of(client.totals(start=start_of(0), end=start_of(2))) == [0, 1]
    with pytest.raises(Unavailable, match="intervals/2"):
        client.totals(start=start_of(0), end=start_of(3))


@pytest.mark.parametrize("query", [{}, {"scope": "system"}, {"allow_gaps": True, "last": 2}])
def test_two_operators_cannot_hide_a_handover(monkeypatch, query):
    """With a notice of 12 intervals, no successor can be in charge of interval 11."""
    set_clock(monkeypatch, 20)
    retired = history(dict.fromkeys((10, 11, 12), CABAL))
    assert reader(retired, retired).totals(end=start_of(12), **query).interval.max() == 11
    with pytest.raises(Stale, match="2 of its operators said that it has no successor"):
        reader(retired, retired).totals(end=start_of(13), **query)
    assert reader(retired, retired, retired).totals(end=start_of(13), **query).interval.max() == 12


def test_an_audit_and_a_receipt_need_a_sure_epoch_too():
    with pytest.raises(Stale):
        reader(up_to(12)).audit(12)
    with pytest.raises(Stale):
        reader().verify_receipt(Receipt.parse(vector("receipt")["receipt"] | {"interval": 12}))
