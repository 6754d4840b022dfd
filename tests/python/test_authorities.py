"""Whose certificates the client accepts at an operator's address, over real TLS."""

import os
import ssl
import subprocess
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import pytest
from gridsum import Client, Unavailable
from gridsum.authorities import Authorities
from gridsum.epochs import Epochs, Handover
from gridsum.hashing import digest
from programs import GRIDSUM
from support import Cabal, set_clock, vector


@pytest.fixture
def tls(tmp_path, monkeypatch):
    """Three authorities for one host, each in a folder. The last is the system's."""
    for name in ("honest", "rogue", "public"):
        subprocess.run([GRIDSUM, "certificate", "--host", "127.0.0.1", "--out", tmp_path / name], check=True)
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", os.fspath(tmp_path / "public/ca.pem"))
    monkeypatch.setenv("NO_PROXY", "*")
    # The liar's part has no end, and is followed by one that is no certificate.
    junk = "-----BEGIN CERTIFICATE-----\n" * 2 + "AAAA\n-----END CERTIFICATE-----"
    joined = "".join(junk + (tmp_path / name / "ca.pem").read_text() for name in ("honest", "rogue"))
    (tmp_path / "authorities.pem").write_text(joined)
    return tmp_path


def named(folder: Path):
    return digest("authority", ssl.PEM_cert_to_DER_cert((folder / "ca.pem").read_text())).hex()


def tokens_taken(tls, issuer, card):
    """All seven are at one address. Operator 1's card names `card`, and the others' the rogue authority."""
    taken = set()

    class Impostor(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            taken.add(self.headers["Authorization"])
            self.send_response(404)
            self.send_header("Content-Length", "0")
            self.end_headers()

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls / issuer / "certificate.pem", tls / issuer / "key.pem")
    with ThreadingHTTPServer(("127.0.0.1", 0), Impostor) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever, daemon=True).start()
        members = vector("committee")["file"]["terms"]["members"]
        for number, member in enumerate(members, start=1):
            member["workers"][0]["url"] = f"https://127.0.0.1:{server.server_port}/{number}"
            member["authority"] = named(tls / "rogue") if number > 1 else card and named(tls / card)
        client = Client(Cabal(members=members).committee, ca=tls / "authorities.pem", tokens={1: "one", 7: "seven"})
        # The second time, connections to the others are open.
        for _ in range(2):
            with pytest.raises(Unavailable):
                client.totals(start="2027-01-15T08:00Z", end="2027-01-15T08:15Z")
        server.shutdown()
    return taken - {None}


@pytest.mark.parametrize(
    ("issuer", "card", "taken"),
    [
        ("honest", "honest", {"Bearer one"}),
        ("rogue", "honest", {"Bearer seven"}),
        ("public", "honest", set()),
        ("public", None, {"Bearer one"}),
        ("rogue", None, {"Bearer seven"}),
    ],
)
def test_only_the_authority_on_its_card_passes_for_an_operator(tls, monkeypatch, issuer, card, taken):
    set_clock(monkeypatch, 10)
    assert tokens_taken(tls, issuer, card) == taken


def test_a_liars_unfinished_line_takes_nothing_from_the_next_authority_in_the_file(tls):
    whole = b"-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"
    honest, name = (tls / "honest/ca.pem").read_bytes().rstrip(), bytes.fromhex(named(tls / "honest"))
    for cut in range(len(whole)):
        assert Authorities(whole[:cut] + honest + whole[cut:]).only(name).get_ca_certs(), whole[:cut]


def followed(successor):
    first = Cabal()
    epochs = Epochs(first.committee)
    epochs.follow(Handover.parse(first.hand_over(successor, 5)))
    return epochs, first.committee.urls()


@pytest.mark.parametrize(("closed", "is_replaced"), [(16, False), (17, True)])
def test_an_authority_that_was_replaced_is_not_trusted_about_earlier_epochs(monkeypatch, closed, is_replaced):
    set_clock(monkeypatch, closed)
    terms = Cabal().successor().file["terms"]
    terms["members"][1]["authority"] = "11" * 32
    # Under its first name, a cabal keeps its members' keys.
    epochs, old_urls = followed(Cabal(**terms))
    assert epochs.authority_at(old_urls[1]) == (b"\x11" * 32 if is_replaced else digest("authority", b"example"))


def test_the_card_of_one_that_left_gets_no_token_of_the_next_at_its_url(monkeypatch):
    set_clock(monkeypatch, 17)
    epochs, old_urls = followed(Cabal().successor())
    assert epochs.operator_at(old_urls[1]) is None
    assert epochs.operator_at(epochs.current.urls()[1]) == epochs.current.terms.members[1].key


def test_a_url_that_an_operator_with_a_public_certificate_has_given_up_is_not_shown_its_token(monkeypatch):
    terms = Cabal().successor().file["terms"]
    for member in terms["members"][:2]:
        member["workers"][0]["url"] += "/moved"
    epochs, old_urls = followed(Cabal(**terms))
    set_clock(monkeypatch, 16)
    assert all(map(epochs.operator_at, old_urls[:3]))
    set_clock(monkeypatch, 17)
    # Operator 2 is its own authority, so nobody else can answer at its old URL. Operator 3 has not moved.
    assert [epochs.operator_at(url) is not None for url in old_urls[:3]] == [False, True, True]


@pytest.mark.parametrize("has_left", [False, True])
def test_what_an_operator_gave_up_stays_so_once_it_has_left(monkeypatch, has_left):
    terms = Cabal().successor().file["terms"]
    terms["members"][0]["workers"][0]["url"] += "/moved"
    terms["members"][1]["authority"] = "11" * 32
    second = Cabal(**terms)
    epochs, old_urls = followed(second)
    terms = second.successor(epoch=2, coalition_keys=Cabal().file["terms"]["coalition_keys"]).file["terms"]
    for member in terms["members"]:
        member["workers"][0]["url"] += "/next"
    epochs.follow(Handover.parse(second.hand_over(Cabal("third", **terms), 20)))
    set_clock(monkeypatch, 40 if has_left else 25)
    assert (epochs.current is epochs.newest) == has_left
    assert epochs.operator_at(old_urls[0]) is None
    assert epochs.authority_at(old_urls[1]) == b"\x11" * 32
    assert epochs.operator_at(second.committee.urls()[0]) == second.committee.terms.members[0].key
