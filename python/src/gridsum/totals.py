"""Signed totals: all of an interval's, or one with its Merkle path."""

from typing import Literal

from pydantic import Field

from .committee import Committee, Refusal
from .encoding import I64, U8, U32, U64, Bytes32, Record, Signature, i64, option, sequence, string, u32, u64
from .errors import require
from .hashing import climb, digest, merkle_root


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
        return b"\x01\x00" if self.reason == "too_few_meters" else b"\x01\x01"


class Part(Record):
    """One slice of a district's inclusion list."""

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
    list: tuple[Part, ...]

    @property
    def leaf(self) -> bytes:
        return digest("statement", self.encode())

    def encode(self) -> bytes:
        return (
            option(None if self.district is None else string(self.district))
            + self.outcome.encode()
            + u64(self.counted)
            + u64(self.enrolled)
            + sequence(part.encode() for part in self.list)
        )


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


class SignedSummary(Record):
    summary: Summary
    signatures: tuple[Endorsement, ...]

    def verify(self, committee: Committee) -> None:
        named = (self.summary.committee, self.summary.epoch)
        require(named == (committee.fingerprint, committee.terms.epoch), "the totals name another committee")
        signers = {endorsement.operator for endorsement in self.signatures}
        require(len(signers) == len(self.signatures), "an operator's signature is there twice")
        require(len(signers) >= committee.quorum, f"{len(signers)} operators signed, and {committee.quorum} must")
        message = self.summary.digest
        for endorsement in self.signatures:
            committee.verify_signature(endorsement.operator, message, endorsement.signature)


class Publication(Record):
    """Every district's statement in the roster's order, and last the system's."""

    signed: SignedSummary
    statements: tuple[Statement, ...]

    def verify(self, committee: Committee) -> None:
        self.signed.verify(committee)
        summary = self.signed.summary
        require(len(self.statements) == summary.statements, "statements are missing or spare")
        root = merkle_root(statement.leaf for statement in self.statements)
        require(root == summary.root, "the statements are not those that were signed")


class SignedTotal(Record):
    statement: Statement
    position: U32
    path: tuple[Bytes32, ...]
    signed: SignedSummary

    def verify(self, committee: Committee) -> None:
        self.signed.verify(committee)
        summary = self.signed.summary
        root = climb(self.statement.leaf, self.position, summary.statements, self.path)
        require(root == summary.root, "the statement is not one that was signed")
