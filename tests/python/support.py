"""The vectors, a committee whose every key the tests hold, and a network that they can tamper with."""

import io
import json
import struct
from pathlib import Path
from urllib.parse import urlsplit

import requests
from gridsum import Committee, clock, group
from gridsum.committee import Terms
from gridsum.hashing import digest, merkle_root
from gridsum.totals import Statement, Summary
from nacl.signing import SigningKey

VECTORS = Path(__file__).resolve().parents[2] / "docs/vectors"


def vector(name):
    return json.loads((VECTORS / f"{name}.json").read_text(encoding="utf-8"))


def flip(text):
    """Hex with its lowest bit changed."""
    return f"{int(text[:2], 16) ^ 1:02x}{text[2:]}"


class Cabal:
    """Operators and a utility who will sign anything. The vectors' reports are good under their first committee."""

    def __init__(self, name="first", **changes):
        self.keys = [SigningKey(digest("test", name.encode(), bytes([index]))) for index in range(7)]
        self.utility = SigningKey(bytes(32))
        terms = vector("committee")["file"]["terms"] | {"utility": bytes(self.utility.verify_key).hex()} | changes
        for member, key in zip(terms["members"], self.keys, strict=True):
            member["key"] = bytes(key.verify_key).hex()
        self.fingerprint = digest("committee", Terms.parse(terms).encode())
        self.file = {"terms": terms, "signatures": [key.sign(self.fingerprint).signature.hex() for key in self.keys]}

    @property
    def committee(self):
        return Committee.parse(self.file)

    def sign(self, **fields):
        named = {"committee": self.fingerprint.hex(), "epoch": self.file["terms"]["epoch"]}
        summary = vector("publication")["publication"]["signed"]["summary"] | named | fields
        return {"summary": summary, "signatures": self.endorse(Summary.parse(summary).digest, 5)}

    def publish(self, statements, **fields):
        root = merkle_root(Statement.parse(statement).leaf for statement in statements)
        return {"signed": self.sign(root=root.hex(), statements=len(statements), **fields), "statements": statements}

    def receipt(self, meter, report, verdict, signers):
        """For a report of interval 5 that was alone in its upload."""
        leaf = digest("answer leaf", struct.pack("<Q", meter), report)
        tag = ["saved", "late"].index(verdict)
        signed = digest("answer", self.fingerprint, struct.pack("<QB32sBI", 5, 1, leaf, tag, 1))
        verdicts = [each | {"verdict": verdict, "members": 1} for each in self.endorse(signed, signers)]
        placement = {"position": 0, "count": 1, "path": [], "verdicts": verdicts}
        return {"epoch": 0, "meter": meter, "interval": 5, "report": report.hex(), "placements": [placement]}

    def successor(self, **changes):
        keys = [group.times_base(index + 1).hex() for index in range(21)]
        return Cabal("second", **{"epoch": 1, "previous": self.fingerprint.hex(), "coalition_keys": keys} | changes)

    def strangers(self):
        """A successor of which no member is at any of this committee's addresses."""
        members = json.loads(json.dumps(self.file["terms"]["members"]).replace(".example", ".new.example"))
        return self.successor(members=members, schedule=self.file["terms"]["schedule"])

    def hand_over(self, successor, interval):
        amendment = digest("amendment", bytes(8), self.fingerprint, b"\x01", successor.committee.terms.encode())
        return {
            "place": {"sequence": 0, "previous": self.fingerprint.hex()},
            "committee": successor.file,
            "adoption": self.sign(interval=interval, amendment=amendment.hex()),
        }

    def endorse(self, message, signers):
        keys = enumerate(self.keys[:signers], start=1)
        return [{"operator": operator, "signature": key.sign(message).signature.hex()} for operator, key in keys]


def history(signers, statements=None):
    """The answers of operators who have `signers[k]`'s totals for each interval k. Rows are the system's."""
    statements = statements or vector("publication")["publication"]["statements"]
    *leaves, _ = (Statement.parse(statement).leaf for statement in statements)
    bodies, rows = {}, []
    for interval, cabal in signers.items():
        publication = bodies[f"/v1/intervals/{interval}"] = cabal.publish(statements, interval=interval)
        # With two districts, the system's only sibling is their root.
        proof = {"statement": statements[2], "position": 2, "path": [merkle_root(leaves).hex()]}
        rows.append({"proof": proof | {"signed": publication["signed"]}})
    return bodies | {"/v1/signed-totals": {"totals": rows}, "/v1/intervals/latest/total": rows[-1]["proof"]}


def intervals_of(table):
    return list(table.interval.unique())


def set_clock(monkeypatch, closed, after_ms=100_000):
    """Puts the reader's clock after an interval's close. By default its totals are not overdue yet."""
    schedule = vector("committee")["file"]["terms"]["schedule"]
    now_ms = schedule["first_close_ms"] + closed * schedule["interval_ms"] + after_ms
    monkeypatch.setattr(clock, "now_ms", lambda: now_ms)


DENIAL = {"title": "Not Found", "status": 404, "detail": "there is no such thing"}
# As nginx, FastAPI and Spring answer.
STRANGERS_404S = [
    b"<h1>Not Found</h1>",
    b'{"detail": "Not Found"}',
    json.dumps({**DENIAL, "type": "about:blank", "instance": "/v1"}).encode(),
]


class Network(requests.Session):
    """Answers each request with `serve(origin, path, request)`: bytes, JSON, a status with bytes, or None for a 404."""

    def __init__(self, serve):
        super().__init__()
        for scheme in ("http://", "https://"):
            self.mount(scheme, _Served(serve))


class _Served(requests.adapters.BaseAdapter):
    def __init__(self, serve):
        self.serve = serve

    def send(self, request, **_):
        url = urlsplit(request.url)
        body = self.serve(f"{url.scheme}://{url.netloc}", url.path, request)
        response = requests.Response()
        body = (404, DENIAL) if body is None else body
        response.status_code, body = body if isinstance(body, tuple) else (200, body)
        response.raw = io.BytesIO(body if isinstance(body, bytes) else json.dumps(body).encode())
        return response


def serving(bodies):
    """A network on which every operator gives the same answers, by path."""
    return Network(lambda origin, path, request: bodies.get(path))
