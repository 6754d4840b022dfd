"""The public part of a report: enough to audit a reading, and too little for any keys to open it."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Self

from . import group
from .encoding import Reader
from .errors import require
from .hashing import digest
from .roster import MeterClass

_PUBLIC = struct.Struct("<IQQB32s")
STUB_BYTES = _PUBLIC.size + 32 + 64


@dataclass(frozen=True, slots=True)
class Stub:
    epoch: int
    meter: int
    interval: int
    meter_class: MeterClass
    commitment: bytes
    """`C_0`, which holds the reading plus its class's shift."""
    digest: bytes
    signature: bytes

    @classmethod
    def read_all(cls, data: bytes) -> Iterator[Self]:
        reader = Reader(data, "a report")
        while not reader.done:
            public, hidden, signature = reader.take(_PUBLIC.size), reader.take(32), reader.take(64)
            epoch, meter, interval, tag, commitment = _PUBLIC.unpack(public)
            signed = digest("report", public, hidden)
            yield cls(epoch, meter, interval, MeterClass.from_tag(tag), commitment, signed, signature)

    @property
    def id(self) -> bytes:
        return digest("report id", self.digest, self.signature)

    def verify_signature(self, signing_key: bytes, keyset: bytes) -> None:
        require(signing_key != group.IDENTITY, "the meter's key is the identity, for which anyone can sign")
        nonce, response = group.point(self.signature[:32]), group.scalar(self.signature[32:])
        challenge = group.hash_to_scalar("signature", nonce, signing_key, keyset, self.digest)
        expected = group.add(nonce, group.times(challenge, group.point(signing_key)))
        require(group.times_base(response) == expected, "the listed report was not signed by the meter")
