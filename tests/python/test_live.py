"""Seven real nodes, read as they are, and through a network that changes their answers."""

import io
import json
import logging
import time

import pandas as pd
import pytest
import requests
from gridsum import Client, Committee, Invalid, Stale, Unavailable
from gridsum.epochs import Epochs
from gridsum.stub import RUN_MARK, STUB_BYTES
from support import Cabal, Network, flip

DISTRICT = "Ashford"


@pytest.fixture
def client(committee):
    committee.publication(1)
    return Client(committee.file)


def when_fresh(read):
    """The demo's intervals are so short that a busy machine can leave one overdue, and the client rightly says so."""
    deadline = time.monotonic() + 120
    while True:
        try:
            return read()
        except Stale:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


@pytest.mark.parametrize("query", [{}, {"district": DISTRICT}, {"scope": "system"}, {"scope": "districts"}])
def test_the_table_is_the_nodes_own(committee, client, query):
    table = when_fresh(lambda: client.totals(**query, last=2, estimates=True))
    span = {"from": table.start_utc.min().isoformat(), "to": table.end_utc.max().isoformat()}
    committee.publication(table.interval.max())
    rows = requests.get(f"{committee.urls[0]}/v1/totals.csv", params=query | span, timeout=60).text
    pd.testing.assert_frame_equal(table, pd.read_csv(io.StringIO(rows), dtype=str).astype(table.dtypes))
    signed = when_fresh(lambda: client.totals(**query, start=span["from"], end=span["to"]))
    pd.testing.assert_frame_equal(table.drop(columns=["estimate_wh", "estimate_margin_wh"]), signed)
    assert table.interval.nunique() == 2


def test_the_latest_interval_passes_its_audit(client):
    audit = when_fresh(client.audit)
    assert audit.passed, audit
    assert audit.reports > 500


def test_a_fingerprint_is_enough(committee, client):
    pinned = Client.from_url(committee.urls[0], fingerprint=client.committee.fingerprint.hex())
    assert len(when_fresh(pinned.totals)) > 1
    with pytest.raises(Unavailable, match="fingerprint"):
        Client.from_url(committee.urls[0], fingerprint="00" * 32)
    with pytest.raises(Invalid, match="fingerprint"):
        Client(committee.file, fingerprint="00" * 32)


def in_json(change):
    def tamper(body, _):
        document = json.loads(body)
        change(document)
        return document

    return tamper


def in_statement(change):
    return in_json(lambda publication: change(publication["statements"][0]))


def in_signed(change):
    return in_json(lambda publication: change(publication["signed"]["summary"], publication["signed"]["signatures"]))


def in_proof(change):
    return in_json(lambda rows: change(rows["totals"][0]["proof"]))


def at_byte(offset):
    return lambda body, _: body[:offset] + bytes([body[offset] ^ 1]) + body[offset + 1 :]


def in_sorted_stubs(tamper):
    """Operators serve reports in different orders. Unsorted, each would damage another, and the rest would mend it."""

    def sort(body):
        return b"".join(sorted(body[at : at + STUB_BYTES] for at in range(0, len(body), STUB_BYTES)))

    return lambda body, url: RUN_MARK + tamper(sort(body.removeprefix(RUN_MARK)), url)


def answer_to(old, new):
    """A true answer to another question."""
    return lambda _, url: requests.get(url.replace(old, new), timeout=60).content


def unreachable(*_):
    raise requests.ConnectionError


def keep_four(_, signatures):
    del signatures[4:]


def flip_signature(_, signatures):
    signatures[-1]["signature"] = flip(signatures[-1]["signature"])


def read_interval(client):
    return when_fresh(lambda: client.totals(end=start_of(client, 2))).to_csv()


def read_district(client):
    return when_fresh(lambda: client.totals(DISTRICT, end=start_of(client, 2), last=2)).to_csv()


def read_system(client):
    return when_fresh(lambda: client.totals(scope="system", end=start_of(client, 2), last=2)).to_csv()


def audit(client):
    return when_fresh(client.audit).passed


def start_of(client, interval):
    return pd.Timestamp(client.committee.terms.schedule.start_ms(interval), unit="ms", tz="UTC")


WHOLE, ROWS = (read_interval, "/v1/intervals/1"), (read_system, "/v1/signed-totals")
EXCERPTS = (read_district, "/v1/excerpts")
# Where the first excerpt has its position, and its district's Wh.
POSITION = 1 + 8 + 32 + 1 + 4 + 4 + 5 * 65
WH = POSITION + 8 + 5 + len(DISTRICT) + 1
UNSIGNED = "that w(as|ere) signed"
TAMPERINGS = {
    "total": (*WHOLE, in_statement(lambda it: it["outcome"].update(wh=it["outcome"]["wh"] + 1)), UNSIGNED),
    "refusal": (
        *WHOLE,
        in_statement(lambda it: it["outcome"].update(status="refused", reason="low_coverage")),
        UNSIGNED,
    ),
    "count": (*WHOLE, in_statement(lambda it: it.update(counted=1)), UNSIGNED),
    "name": (*WHOLE, in_statement(lambda it: it.update(district="Elsewhere")), UNSIGNED),
    "list root": (*WHOLE, in_statement(lambda it: it["list"][0].update(root="00" * 32)), UNSIGNED),
    "overflow": (*WHOLE, in_statement(lambda it: it["outcome"].update(wh=2**64)), "malformed"),
    "district dropped": (*WHOLE, in_json(lambda it: it["statements"].pop(0)), "missing or spare"),
    "four signatures": (*WHOLE, in_signed(keep_four), "4 operators signed"),
    "signer twice": (*WHOLE, in_signed(lambda _, signatures: signatures[0].update(signatures[1])), "twice"),
    "signer unknown": (*WHOLE, in_signed(lambda _, signatures: signatures[0].update(operator=0)), "no operator 0"),
    "signature": (*WHOLE, in_signed(flip_signature), "does not verify"),
    "interval": (*WHOLE, in_signed(lambda summary, _: summary.update(interval=0)), "does not verify"),
    "other committee": (*WHOLE, in_json(lambda it: it.update(Cabal().publish(it["statements"]))), "another committee"),
    "replay": (*WHOLE, answer_to("intervals/1", "intervals/0"), "another interval's"),
    "junk": (*WHOLE, lambda *_: b"[" * 100_000, "malformed"),
    "flood": (*WHOLE, lambda *_: bytes(20_000_000), "too long"),
    "down": (*WHOLE, unreachable, "unreachable"),
    "proven total": (*ROWS, in_proof(lambda it: it["statement"]["outcome"].update(wh=0)), UNSIGNED),
    "path": (*ROWS, in_proof(lambda it: it["path"].pop()), "too short"),
    "position": (*ROWS, in_proof(lambda it: it.update(position=1)), "Merkle path"),
    "other district": (*ROWS, answer_to("?", "?district=Hawbury&"), "another district's"),
    "excerpt's total": (*EXCERPTS, at_byte(WH), "does not verify"),
    "excerpt's position": (*EXCERPTS, at_byte(POSITION), "does not verify"),
    "excerpt's interval": (*EXCERPTS, at_byte(1), "does not verify"),
    "excerpt's district": (*EXCERPTS, answer_to(DISTRICT, "Hawbury"), "another district's"),
    "excerpt of nobody": (*EXCERPTS, answer_to(DISTRICT, DISTRICT + "x"), "another district's"),
    "excerpt dropped": (*EXCERPTS, answer_to("first=0", "first=1"), "none has the total of interval 0"),
    "excerpt cut": (*EXCERPTS, lambda body, _: body[:-1], "cut short"),
    "row dropped": (*ROWS, in_json(lambda it: it["totals"].pop(0)), "none has the total of interval 0"),
    "roster": (audit, "/v1/rosters/", at_byte(40), UNSIGNED),
    "list entry": (audit, "/entries", at_byte(8), UNSIGNED),
    "list cut": (audit, "/entries", lambda body, _: body[:-40], "cut short"),
    "report cut": (audit, "/stubs", in_sorted_stubs(lambda body, _: body[:-1]), "cut short"),
}


def tampering(committee, target, tamper, lies):
    def serve(origin, path, request):
        response = requests.get(request.url, timeout=60)
        if not response.ok:
            return None
        return tamper(response.content, request.url) if target in path and lies(origin) else response.content

    return Client(Committee.load(committee.file), session=Network(serve))


def first_two_asked():
    liars = []

    def lies(origin):
        if origin not in liars and len(liars) < 2:
            liars.append(origin)
        return origin in liars

    return lies


@pytest.mark.parametrize(("read", "target", "tamper", "complaint"), TAMPERINGS.values(), ids=TAMPERINGS)
def test_tampering_is_rejected_and_two_liars_change_nothing(committee, client, read, target, tamper, complaint):
    with pytest.raises(Unavailable, match=complaint):
        read(tampering(committee, target, tamper, lambda origin: True))
    assert read(tampering(committee, target, tamper, first_two_asked())) == read(client)


def test_a_changed_report_is_not_the_listed_one(committee):
    commitment = in_sorted_stubs(at_byte(21))
    [finding] = when_fresh(tampering(committee, "/stubs", commitment, lambda origin: True).audit).findings
    assert "does not exist" in finding
    assert audit(tampering(committee, "/stubs", commitment, first_two_asked()))


def test_an_old_interval_is_not_taken_for_the_latest(committee, client):
    committee.publication(2)
    replay = (committee, "/latest/", answer_to("latest", "0"))
    assert when_fresh(tampering(*replay, first_two_asked()).totals).interval.min() >= 2
    while not Epochs(client.committee).is_overdue(1):
        time.sleep(0.5)
    with pytest.raises(Stale, match="gave interval 0"):
        tampering(*replay, lambda origin: True).totals()


def test_figures_beside_a_proof_are_ignored(committee, client):
    tamper = in_json(lambda rows: rows["totals"][0].update(net_wh=1, interval=7, start_utc="2000-01-01T00:00:00Z"))
    assert read_system(tampering(committee, ROWS[1], tamper, lambda origin: True)) == read_system(client)


def test_a_liar_is_named(committee, client, caplog):
    with caplog.at_level(logging.WARNING, "gridsum"):
        read_interval(tampering(committee, WHOLE[1], in_signed(flip_signature), first_two_asked()))
    assert any(f"{url} gave a wrong answer" in caplog.text for url in committee.urls)
