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
_OFFSET_BYTES = 10
STUB_BYTES = _PUBLIC.size + _OFFSET_BYTES + 32 + 64
RUN_MARK = b"\x04\xff\xff\xff"
"""It begins a run of stubs. A run without it is of wire format 3, whose stubs have no offset."""


@dataclass(frozen=True, slots=True)
class Stub:
    epoch: int
    meter: int
    interval: int
    meter_class: MeterClass
    commitment: bytes
    """`C_0`. With `d G` added, it holds the reading plus its class's shift."""
    offset: int
    """`d`."""
    digest: bytes
    signature: bytes

    @classmethod
    def read_all(cls, data: bytes) -> Iterator[Self]:
        """Reads a run of either format."""
        offset_bytes, series = (_OFFSET_BYTES, 2) if data.startswith(RUN_MARK) else (0, 1)
        reader = Reader(data.removeprefix(RUN_MARK), "a report")
        while not reader.done:
            public, offset = reader.take(_PUBLIC.size), reader.take(offset_bytes)
            signed, signature = digest("report", public, offset, reader.take(32), series=series), reader.take(64)
            epoch, meter, interval, tag, commitment = _PUBLIC.unpack(public)
            meter_class, d = MeterClass.from_tag(tag), int.from_bytes(offset, "little")
            yield cls(epoch, meter, interval, meter_class, commitment, d, signed, signature)

    @property
    def id(self) -> bytes:
        return digest("report id", self.digest, self.signature)

    def verify_signature(self, signing_key: bytes, keyset: bytes) -> None:
        require(signing_key != group.IDENTITY, "the meter's key is the identity, for which anyone can sign")
        nonce, response = group.point(self.signature[:32]), group.scalar(self.signature[32:])
        challenge = group.hash_to_scalar("signature", nonce, signing_key, keyset, self.digest)
        expected = group.add(nonce, group.times(challenge, group.point(signing_key)))
        require(group.times_base(response) == expected, "the listed report was not signed by the meter")
