"""A report with its range proof left out: what an auditor sees of a reading."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Self

from . import group
from .encoding import Reader
from .errors import require
from .hashing import digest
from .roster import MeterClass

# The nonce and the offset are hashed, but mean nothing without an operator's keys.
_HEADER = struct.Struct("<IQQB16x32xB")
_COMMITMENTS_MAX = 4
STUB_BYTES_MAX = _HEADER.size + 32 * _COMMITMENTS_MAX + 32 + 64


@dataclass(frozen=True, slots=True)
class Stub:
    epoch: int
    meter: int
    interval: int
    meter_class: MeterClass
    commitment_count: int
    commitment: bytes
    """`C_0`, which holds the reading plus its class's shift."""
    digest: bytes
    signature: bytes

    @classmethod
    def read_all(cls, data: bytes) -> Iterator[Self]:
        reader = Reader(data, "a report")
        while not reader.done:
            header = reader.take(_HEADER.size)
            epoch, meter, interval, tag, count = _HEADER.unpack(header)
            require(1 <= count <= _COMMITMENTS_MAX, f"a report has {count} commitments")
            commitments, proof_hash, signature = reader.take(32 * count), reader.take(32), reader.take(64)
            signed = digest("report", header, commitments, proof_hash)
            yield cls(epoch, meter, interval, MeterClass.from_tag(tag), count, commitments[:32], signed, signature)

    @property
    def id(self) -> bytes:
        return digest("report id", self.digest, self.signature)

    def verify_signature(self, signing_key: bytes, keyset: bytes) -> None:
        require(signing_key != group.IDENTITY, "the meter's key is the identity, for which anyone can sign")
        nonce, response = group.point(self.signature[:32]), group.scalar(self.signature[32:])
        challenge = group.hash_to_scalar("signature", nonce, signing_key, keyset, self.digest)
        expected = group.add(nonce, group.times(challenge, group.point(signing_key)))
        require(group.times_base(response) == expected, "the listed report was not signed by the meter")
