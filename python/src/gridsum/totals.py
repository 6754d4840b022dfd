"""Signed totals: all of an interval's, or one with its Merkle path."""

from collections.abc import Sequence
from typing import Literal, Self

from pydantic import Field

from .committee import REFUSALS, Committee, Refusal
from .encoding import (
    I64,
    U8,
    U32,
    U64,
    Bytes32,
    Many,
    Reader,
    Record,
    Signature,
    i64,
    option,
    sequence,
    string,
    u32,
    u64,
)
from .errors import require
from .hashing import climb, digest, merkle_root

Row = tuple[str | None, int | None, Refusal | None, int, int]
"""A statement's district, Wh and refusal, then its meters: counted, and enrolled."""

SIGNATURES_MAX = 255
"""An operator's number is one byte."""


class Published(Record):
    status: Literal["published"]
    wh: I64
    blinding: Bytes32

    def encode(self) -> bytes:
        return b"\x00" + i64(self.wh) + self.blinding


class Refused(Record):
    status: Literal["refused"]
    reason: Refusal

    def encode(self) -> bytes:
        return bytes([1, REFUSALS.index(self.reason)])


class Part(Record):
    """One slice of a district's inclusion list, or in the system's statement of all districts' lists."""

    count: U32
    root: Bytes32

    def encode(self) -> bytes:
        return u32(self.count) + self.root


class Statement(Record):
    """One district's total or refusal. Without a district, the system's."""

    district: str | None
    outcome: Published | Refused = Field(discriminator="status")
    counted: U64
    enrolled: U64
    list: Many[Part]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        district = reader.string() if reader.flag() else None
        outcome: dict[str, object]
        if reader.flag():
            outcome = {"status": "refused", "reason": dict(enumerate(REFUSALS)).get(reader.number(1))}
        else:
            wh = int.from_bytes(reader.take(8), "little", signed=True)
            outcome = {"status": "published", "wh": wh, "blinding": reader.hex(32)}
        figures = {"district": district, "outcome": outcome, "counted": reader.u64(), "enrolled": reader.u64()}
        parts = reader.sequence(lambda part: {"count": part.number(4), "root": part.hex(32)})
        return cls.parse({**figures, "list": parts})

    @property
    def leaf(self) -> bytes:
        return digest("statement", self.encode())

    @property
    def place(self) -> str:
        return place_of(self.district)

    @property
    def row(self) -> Row:
        wh, refusal = (self.outcome.wh, None) if isinstance(self.outcome, Published) else (None, self.outcome.reason)
        return self.district, wh, refusal, self.counted, self.enrolled

    def encode(self) -> bytes:
        return (
            option(None if self.district is None else string(self.district))
            + self.outcome.encode()
            + u64(self.counted)
            + u64(self.enrolled)
            + sequence(part.encode() for part in self.list)
        )


def place_of(district: str | None) -> str:
    return "the system" if district is None else f'district "{district}"'


def verify_figures(row: Row, *, counted: int, enrolled: int) -> None:
    names = ("{} counted meters", "{} enrolled meters")
    for name, claimed, actual in zip(names, row[3:], (counted, enrolled), strict=True):
        require(claimed == actual, f"it claims {name.format(claimed)}, and has {actual}")


class Summary(Record):
    committee: Bytes32
    epoch: U32
    interval: U64
    roster: Bytes32
    amendment: Bytes32 | None
    statements: U32
    root: Bytes32

    @property
    def digest(self) -> bytes:
        """What operators sign."""
        heading = self.committee + u32(self.epoch) + u64(self.interval) + self.roster + option(self.amendment)
        return digest("summary", heading, u32(self.statements), self.root)


class Endorsement(Record):
    operator: U8
    signature: Signature

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls.parse({"operator": reader.number(1), "signature": reader.hex(64)})


class SignedSummary(Record):
    summary: Summary
    signatures: Many[Endorsement]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        summary = {
            "committee": reader.hex(32),
            "epoch": reader.number(4),
            "interval": reader.u64(),
            "roster": reader.hex(32),
            "amendment": reader.hex(32) if reader.flag() else None,
            "statements": reader.number(4),
            "root": reader.hex(32),
        }
        return cls.parse({"summary": summary, "signatures": reader.sequence(Endorsement.read, SIGNATURES_MAX)})

    def verify(self, committee: Committee) -> None:
        named = (self.summary.committee, self.summary.epoch)
        require(named == (committee.fingerprint, committee.terms.epoch), "the totals name another committee")
        verify_quorum(committee, self.summary.digest, self.signatures)


def verify_quorum(committee: Committee, message: bytes, signatures: Sequence[Endorsement]) -> None:
    signers = {endorsement.operator for endorsement in signatures}
    require(len(signers) == len(signatures), "an operator's signature is there twice")
    require(len(signers) >= committee.quorum, f"{len(signers)} operators signed, and {committee.quorum} must")
    for endorsement in signatures:
        committee.verify_signature(endorsement.operator, message, endorsement.signature)


class Publication(Record):
    """Every district's statement in the roster's order, and last the system's."""

    signed: SignedSummary
    statements: Many[Statement]

    def verify(self, committee: Committee) -> None:
        self.signed.verify(committee)
        summary = self.signed.summary
        require(len(self.statements) == summary.statements, "statements are missing or spare")
        root = merkle_root(statement.leaf for statement in self.statements)
        require(root == summary.root, "the statements are not those that were signed")


class SignedTotal(Record):
    statement: Statement
    position: U32
    path: Many[Bytes32]
    signed: SignedSummary

    def verify(self, committee: Committee) -> None:
        self.signed.verify(committee)
        summary = self.signed.summary
        root = climb(self.statement.leaf, self.position, summary.statements, self.path)
        require(root == summary.root, "the statement is not one that was signed")
