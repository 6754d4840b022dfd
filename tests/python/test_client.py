"""Times, gaps, epochs and silent operators, against a committee that exists only in memory."""

import threading
import tracemalloc
from functools import partial

import pandas as pd
import pytest
from gridsum import Client, Invalid, Unavailable
from gridsum.encoding import VERSION, sequence, u8, u32, u64
from gridsum.epochs import Epochs, Handover
from support import Cabal, Network, history, intervals_of, serving, set_clock

FIRST = Cabal()
SECOND = FIRST.successor()
# The vectors' interval 0 closes at 08:00, and a handover adopted in interval 5 holds from 17.
DAY = "2027-01-15"


@pytest.fixture
def client(monkeypatch):
    """Makes a client of operators who all give these answers, at a time when their latest is the latest."""

    def connect(bodies):
        latest = bodies.get("/v1/intervals/latest/total")
        set_clock(monkeypatch, latest["signed"]["summary"]["interval"] if latest else 0)
        return Client(FIRST.committee, session=serving(bodies))

    return connect


def test_an_interval_ends_at_its_close(client):
    [row] = client(history({0: FIRST})).totals(scope="system").itertuples()
    assert (row.start_utc, row.end_utc) == (pd.Timestamp(f"{DAY}T07:45Z"), pd.Timestamp(f"{DAY}T08:00Z"))


@pytest.mark.parametrize(
    ("query", "intervals"),
    [
        ({}, [3]),
        ({"last": 9}, [0, 1, 2, 3]),
        ({"start": "1960-01-01T00:00Z", "end": "2200-01-01T00:00Z"}, [0, 1, 2, 3]),
        ({"start": f"{DAY}T09:00+01:00", "end": f"{DAY}T08:30Z"}, [1, 2]),
        ({"start": f"{DAY}T08:00:00.0001Z", "end": f"{DAY}T08:30:00.0001Z"}, [2, 3]),
        ({"end": f"{DAY}T08:30Z"}, [2]),
        ({"start": "2200-01-01T00:00Z"}, []),
        ({"start": "0001-01-01T00:00Z", "end": "9999-12-31T00:00Z"}, [0, 1, 2, 3]),
    ],
)
def test_a_range_selects_intervals_by_their_start(client, query, intervals):
    table = client(history(dict.fromkeys(range(4), FIRST))).totals(**query)
    assert (intervals_of(table), table.net_wh.dtype) == (intervals, "Int64")


def test_an_interval_before_the_first_is_unavailable(client):
    with pytest.raises(Unavailable):
        client({}).audit(-1)


@pytest.mark.parametrize("text", ["011026", "2027-01 18", "01/10/2026"])
def test_a_date_that_would_have_to_be_guessed_is_refused(client, text):
    with pytest.raises(ValueError, match="is not a date"):
        client({}).totals(start=text, tz="UTC")


def test_a_time_needs_a_zone(client):
    with pytest.raises(ValueError, match="no time zone"):
        client({}).totals(start=DAY)


@pytest.mark.parametrize("scope", [None, "system"])
def test_a_gap_is_never_silent(client, scope):
    reader = client(history({0: FIRST, 2: FIRST}))
    with pytest.raises(Unavailable):
        reader.totals(scope=scope, last=3)
    assert intervals_of(reader.totals(scope=scope, last=3, allow_gaps=True)) == [0, 2]


def test_a_silent_operator_is_not_waited_for(monkeypatch):
    set_clock(monkeypatch, 0)
    bodies, first_asked, release = history({0: FIRST}), threading.Lock(), threading.Event()

    def serve(url, path, request):
        if path == "/v1/intervals/0" and first_asked.acquire(blocking=False):
            release.wait()
        return bodies.get(path)

    try:
        assert len(Client(FIRST.committee, session=Network(serve), timeout_s=3600).totals()) == 3
        assert first_asked.locked(), "no operator was silent"
    finally:
        release.set()


def tokens_shown(connect, bodies):
    """Who is shown which token by a client that asks everyone for totals in vain."""
    shown = set()

    def serve(url, path, request):
        if "Authorization" in request.headers:
            shown.add((url, request.headers["Authorization"]))
        return bodies.get(path)

    with pytest.raises(Unavailable):
        connect(session=Network(serve)).totals()
    return shown


def test_a_token_goes_only_to_its_operator():
    shown = tokens_shown(partial(Client, FIRST.committee, tokens={3: "secret"}), {})
    assert shown == {("https://operator3.example", "Bearer secret")}


def test_a_client_made_from_a_url_takes_tokens():
    connect = partial(Client.from_url, "https://any.example", fingerprint=FIRST.fingerprint.hex(), tokens={3: "secret"})
    assert tokens_shown(connect, {"/v1/committee": FIRST.file}) == {("https://operator3.example", "Bearer secret")}


@pytest.mark.parametrize(("closed", "expected"), [(15, ["old"]), (16, []), (17, ["new"])])
def test_a_successor_at_the_same_url_is_shown_only_its_own_token(monkeypatch, closed, expected):
    set_clock(monkeypatch, closed)
    connect = partial(Client, FIRST.committee, tokens={3: "old", SECOND.file["terms"]["members"][2]["key"]: "new"})
    shown = tokens_shown(connect, {"/v1/epochs/1": FIRST.hand_over(SECOND, 5)})
    assert shown == {("https://operator3.example", f"Bearer {token}") for token in expected}


def test_a_token_follows_its_operator_to_a_new_url(monkeypatch):
    set_clock(monkeypatch, 17)
    # Under its first name, a cabal keeps its members' keys.
    moved = Cabal(**FIRST.strangers().file["terms"])
    connect = partial(Client, FIRST.committee, tokens={3: "secret"})
    shown = tokens_shown(connect, {"/v1/epochs/1": FIRST.hand_over(moved, 5)})
    assert shown == {("https://operator3.new.example", "Bearer secret")}


@pytest.mark.parametrize("operator", [0, 8, "3"])
def test_a_token_for_nobody_is_refused(operator):
    with pytest.raises(ValueError, match="operator's number"):
        Client(FIRST.committee, tokens={operator: "secret"})


@pytest.mark.parametrize("scope", [None, "system"])
def test_epochs_are_followed(client, scope):
    bodies = history({16: FIRST, 17: SECOND}) | {"/v1/epochs/1": FIRST.hand_over(SECOND, 5)}
    assert intervals_of(client(bodies).totals(scope=scope, last=2)) == [16, 17]


@pytest.mark.parametrize("signers", [{17: FIRST}, {16: SECOND}], ids=["retired", "early"])
def test_only_the_committee_in_charge_is_believed(client, signers):
    with pytest.raises(Unavailable, match="another committee"):
        client(history(signers) | {"/v1/epochs/1": FIRST.hand_over(SECOND, 5)}).totals()


def test_the_next_committee_need_not_be_running_before_its_time(monkeypatch):
    set_clock(monkeypatch, 5)
    bodies = history({5: FIRST}) | {"/v1/epochs/1": FIRST.hand_over(FIRST.strangers(), 5)}
    network = Network(lambda url, path, _: bodies.get(path) if url in FIRST.committee.urls() else None)
    assert intervals_of(Client(FIRST.committee, session=network).totals()) == [5]


SCHEDULE = FIRST.file["terms"]["schedule"]
TRUE_HANDOVER = FIRST.hand_over(SECOND, 5)


@pytest.mark.parametrize(
    ("complaint", "handover"),
    [
        ("adopted another", TRUE_HANDOVER | {"adoption": FIRST.sign()}),
        ("another committee", TRUE_HANDOVER | {"adoption": SECOND.sign()}),
        ("not the next", FIRST.hand_over(FIRST.successor(epoch=2), 5)),
        ("not the next", FIRST.hand_over(FIRST.successor(previous="00" * 32), 5)),
        ("changes notice_intervals", FIRST.hand_over(FIRST.successor(notice_intervals=1), 5)),
        ("changes schedule.interval_ms", FIRST.hand_over(FIRST.successor(schedule=SCHEDULE | {"interval_ms": 1}), 5)),
        ("keeps a coalition key", FIRST.hand_over(Cabal(epoch=1, previous=FIRST.fingerprint.hex()), 5)),
    ],
)
def test_a_false_handover_is_refused(complaint, handover):
    with pytest.raises(Invalid, match=complaint):
        Epochs(FIRST.committee).follow(Handover.parse(handover))


def test_a_missing_file_of_authorities_is_not_taken_for_an_outage():
    with pytest.raises(FileNotFoundError, match=r"absent\.pem"):
        Client.from_url("https://localhost:1", fingerprint="00" * 32, ca="absent.pem")


@pytest.mark.parametrize("many", ["statements", "signatures"])
def test_a_run_that_nobody_signed_is_refused_before_its_items_become_objects(client, many):
    """Each item of a few bytes would become an object of a kilobyte."""
    count, bodies = 10_000, history({2: FIRST})
    summary = FIRST.fingerprint + u32(0) + u64(2) + bytes(32) + u8(0) + u32(count) + bytes(32)
    refused = u8(0) + u8(1) + u8(0) + bytes(20)
    items = u32(0) + sequence([refused] * count) if many == "statements" else sequence([bytes(65)] * count)
    run, signed = u8(VERSION) + summary + items, bodies["/v1/intervals/2"]["signed"]

    def peak_bytes(answer):
        reader = client(bodies | {"/v1/intervals/2": signed, "/v1/publications": answer})
        tracemalloc.start()
        with pytest.raises(Unavailable):
            reader.audit(2)
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return peak

    assert peak_bytes(b"\xff" * len(run)) + 2 * 2**20 > peak_bytes(run)
