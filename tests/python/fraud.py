"""The vectors' interval in the hands of a committee and a utility that will sign anything."""

import struct

from gridsum import Client, Receipt, lists
from gridsum.encoding import VERSION, option, sequence, string, u8, u32, u64
from gridsum.hashing import digest
from gridsum.stub import RUN_MARK, Stub
from support import Cabal, Network, vector


class Interval:
    """To be altered and then signed afresh. Its number is 5."""

    def __init__(self, **terms):
        data = vector("publication")
        self.cabal = Cabal(**terms)
        self.statements = data["publication"]["statements"]
        self.harbour, self.valley, self.system = self.statements
        entries = [bytes.fromhex(entry) for entry in data["entries"]]
        self.lists = [entries[:51], entries[51:]]
        self.stubs = [bytes.fromhex(stub) for stub in data["stubs"]]
        self.roster = vector("roster")["digest"]
        self.amendments = Amendments(self.cabal)

    def alter_report(self, offset):
        stub = bytearray(self.stubs[0])
        stub[offset] ^= 1
        self.stubs[0] = bytes(stub)
        self.lists[0][0] = self.lists[0][0][:8] + next(Stub.read_all(RUN_MARK + self.stubs[0])).id

    def relist(self, index, meter):
        self.lists[0][index] = struct.pack("<Q", meter) + self.lists[0][index][8:]

    def bodies(self):
        for statement, entries in zip((self.harbour, self.valley), self.lists, strict=True):
            statement["list"] = [{"count": len(entries), "root": lists.root(b"".join(entries)).hex()}]
        return {
            "/v1/intervals/5": self.cabal.publish(self.statements, roster=self.roster),
            "/v1/intervals/5/entries": b"".join(self.lists[0] + self.lists[1]),
            "/v1/intervals/5/stubs": RUN_MARK + b"".join(self.stubs),
            f"/v1/rosters/{vector('roster')['digest']}": bytes.fromhex(vector("roster")["bytes"]),
        } | {f"/v1/adoptions/{number}": body for number, body in enumerate(self.amendments.adoptions)}

    def audit(self, receipts=(), stub_servers=7):
        bodies, committee = self.bodies(), self.cabal.committee
        pruned = committee.urls()[stub_servers:]
        network = Network(lambda url, path, _: None if url in pruned and path.endswith("stubs") else bodies.get(path))
        return Client(committee, session=network).audit(5, receipts=map(Receipt.parse, receipts))


class Amendments:
    """A history in bytes, with one amendment adopted in each interval from 0."""

    def __init__(self, cabal):
        self.cabal = cabal
        self.place = u64(0) + cabal.fingerprint
        self.adoptions = []

    def change(self, remove=(), enrol=(), by=None, backers=(1, 2, 3, 4, 5), backed_in=None, adopters=5, tag=0):
        """`enrol` has pairs of a district's name and a row. With `tag` 4, they overlap those that they replace."""
        rows = sequence(string(name) + sequence([row.encode()]) for name, row in enrol)
        change = u8(tag) + sequence(map(u64, remove)) + rows
        signature = (by or self.cabal.utility).sign(digest("amendment", self.place, change)).signature
        return self._adopt(change, b"\x01" + signature, backers, backed_in, adopters)

    def end_overlap(self):
        return self._adopt(u8(3), b"\x00", range(1, 6), None, 5)

    def carry(self, meter, signed_for=None):
        """Removes a meter, by a signature for another place: the first, unless one is given."""
        signed = (signed_for or u64(0) + self.cabal.fingerprint) + u8(0) + sequence([u64(meter)]) + sequence([])
        signature = self.cabal.utility.sign(digest("amendment", signed)).signature
        return self._adopt(u8(6) + signed, b"\x01" + signature, range(1, 6), None, 5)

    def hand_over(self, successor, interval):
        amendment = digest("amendment", self.place, b"\x01", successor.committee.terms.encode())
        change = b"\x01" + successor.committee.encode()
        return self._adopt(change, b"\x00", range(1, 6), None, 5, (interval, amendment))

    def _adopt(self, change, warrant, backers, backed_in, adopters, named=None):
        number, amendment = named or (len(self.adoptions), digest("amendment", self.place, change))
        summary = self.cabal.fingerprint + u32(0) + u64(number) + bytes(32) + option(amendment) + bytes(36)
        proof = summary + _encode(self.cabal.endorse(digest("summary", summary), adopters))
        motion = u64(number if backed_in is None else backed_in) + self.place + amendment
        backed = digest("motion", self.cabal.fingerprint, motion, b"\x00")
        backings = (u8(each) + b"\x00" + self.cabal.keys[each - 1].sign(backed).signature for each in backers)
        self.adoptions.append(
            u8(VERSION) + proof + motion + sequence(backings) + sequence([self.place + change + warrant])
        )
        self.place = u64(number + 1) + amendment
        return self


def _encode(endorsements):
    return sequence(u8(each["operator"]) + bytes.fromhex(each["signature"]) for each in endorsements)
