"""The vector of custody, as it reads by docs/wire-format.md alone."""

import json
from pathlib import Path

import pytest
from promises import wire

VECTORS = Path(__file__).parent.parent / "docs/vectors"


def test_the_request_and_the_note_of_custody_are_as_documented():
    tickets, datagrams = (json.loads((VECTORS / f"{name}.json").read_text()) for name in ("tickets", "datagrams"))
    keys, report = [bytes.fromhex(it["key"]) for it in tickets["operators"]], bytes.fromhex(tickets["id"])
    (vector,) = (it for it in datagrams["exchanges"] if it["kind"] == "envelope for custody")
    request, response = bytes.fromhex(vector["request"]), wire.coap(bytes.fromhex(vector["response"]))[1]

    ticket = wire.digest("custody request", keys[0], report, wire.u32(vector["counter"]), series=2)[:4]
    assert (len(request), request[14:16], request[17:21]) == (465, (65004 - 12 - 269).to_bytes(2, "big"), ticket)
    assert wire.subject_of(wire.request(wire.coap(request)[1])[0])[2] == report

    tags = wire.custody_note(response)
    assert response[1] == wire.CUSTODY
    assert {seat: wire.custody_outlook(tag, keys[seat - 1], report) for seat, tag in tags.items()} == {
        seat: (9 * seat, seat == 3, seat == 4, 20 + seat) for seat in (1, 3, 4, 5, 7)
    }
    with pytest.raises(wire.Invalid):
        wire.custody_outlook(b"\0" + tags[1][1:], keys[0], report)
