"""A meter's proof that its report was saved, or that it will never count."""

from os import PathLike
from typing import Literal, Self, get_args

from . import ed25519
from .committee import Committee
from .encoding import U8, U32, U64, Bytes32, Many, Record, Signature, u8, u32, u64
from .errors import require
from .hashing import climb, digest
from .text import read_text

Verdict = Literal["saved", "late", "conflict", "invalid"]
_GROUP_SIZE_MAX = 32


class SignedVerdict(Record):
    operator: U8
    verdict: Verdict
    members: U32
    signature: Signature


class Placement(Record):
    """Where the report stood in one upload's group, and what operators said of that group."""

    position: U8
    count: U8
    path: Many[Bytes32]
    verdicts: Many[SignedVerdict]

    def verify(self, leaf: bytes, interval: int, committee: Committee) -> None:
        group = _group(self, leaf, interval, committee)
        for each in self.verdicts:
            committee.verify_signature(each.operator, _signed(group, self.position, each.verdict, each), each.signature)


class Ack(Record):
    operator: U8
    members: U32
    r: Bytes32


class ShortReceipt(Record):
    """A quorum's acks of one group, with their signatures joined."""

    position: U8
    count: U8
    path: Many[Bytes32]
    acks: Many[Ack]
    sum: Bytes32

    def verify(self, leaf: bytes, interval: int, committee: Committee) -> None:
        group, signers = _group(self, leaf, interval, committee), [each.operator for each in self.acks]
        keys = {number: member.key for number, member in enumerate(committee.terms.members, 1)}
        is_quorum = len(signers) == committee.quorum and signers == sorted(keys.keys() & signers)
        require(is_quorum, "the receipt's signers are not exactly a quorum, in rising order")
        signed = [(each.r, keys[each.operator], _signed(group, self.position, "saved", each)) for each in self.acks]
        require(ed25519.verifies_joined(signed, self.sum), "the receipt's joined signature does not verify")


def _group(place: Placement | ShortReceipt, leaf: bytes, interval: int, committee: Committee) -> bytes:
    require(place.count <= _GROUP_SIZE_MAX, "the receipt's group is too large")
    root = climb(leaf, place.position, place.count, place.path)
    return committee.fingerprint + u64(interval) + u8(place.count) + root


def _signed(group: bytes, position: int, verdict: Verdict, by: SignedVerdict | Ack) -> bytes:
    require(bool(by.members >> position & 1), f"operator {by.operator} spoke of other reports")
    return digest("answer", group, u8(get_args(Verdict).index(verdict)), u32(by.members))


class Receipt(Record):
    epoch: U32
    meter: U64
    interval: U64
    report: Bytes32
    placements: Many[Placement]
    short: ShortReceipt | None = None

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a receipt in JSON, as a meter keeps it."""
        return cls.parse(read_text(path))

    def verify(self, committee: Committee) -> Literal["saved", "rejected"]:
        """Says what the receipt proves, or raises `Invalid` if it proves nothing."""
        require(self.epoch == committee.terms.epoch, "the receipt is of another epoch")
        leaf = digest("answer leaf", u64(self.meter), self.report)
        for placement in self.placements:
            placement.verify(leaf, self.interval, committee)
        if self.short:
            self.short.verify(leaf, self.interval, committee)
            return "saved"

        verdicts = [each for placement in self.placements for each in placement.verdicts]
        if len({each.operator for each in verdicts if each.verdict == "saved"}) >= committee.quorum:
            return "saved"
        rejecters = {each.operator for each in verdicts if each.verdict != "saved"}
        require(len(rejecters) > committee.faults, "too few operators signed the receipt")
        return "rejected"
