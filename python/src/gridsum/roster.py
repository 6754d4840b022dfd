"""Which meters exist, in which district, and under which key."""

import struct
from dataclasses import dataclass
from enum import IntEnum
from itertools import pairwise
from typing import NamedTuple, Self

from .encoding import VERSION, Reader, sequence, string, u32
from .errors import Invalid, require
from .group import IDENTITY
from .hashing import digest

DISTRICTS_MAX = 8192
METERS_MAX = 2**27
NAME_BYTES_MAX = 100

_ENROLMENT = struct.Struct("<QB32s32s")


@dataclass(frozen=True)
class Roster:
    digest: bytes
    districts: tuple["District", ...]

    @classmethod
    def decode(cls, data: bytes) -> Self:
        reader = Reader(data, "the roster")
        require(reader.number(1) == VERSION, "the roster has an unknown version")
        count = reader.number(4)
        require(count <= DISTRICTS_MAX, "the roster has too many districts")
        districts = tuple(District.read(reader) for _ in range(count))
        reader.finish()

        names = (district.name.encode() for district in districts)
        require(all(a < b for a, b in pairwise(names)), "the roster's districts are out of order")
        meters = [meter for district in districts for meter in district.meters]
        require(len(set(meters)) == len(meters), "the roster has a meter in two districts")
        return cls(digest("roster", sequence(district.digest for district in districts)), districts)

    @staticmethod
    def bytes_max(districts: int, meters: int) -> int:
        return 5 + districts * (8 + NAME_BYTES_MAX) + min(meters, METERS_MAX) * _ENROLMENT.size


@dataclass(frozen=True)
class District:
    name: str
    digest: bytes
    meters: dict[int, "Enrolment"]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        name, count = reader.string(), reader.number(4)
        require(1 <= len(name.encode()) <= NAME_BYTES_MAX, "a district's name is empty or too long")
        body = reader.take(count * _ENROLMENT.size)
        rows = list(_ENROLMENT.iter_unpack(body))
        require(all(a[0] < b[0] for a, b in pairwise(rows)), f"the meters of {name!r} are out of order")
        require(all(IDENTITY not in row[2:] for row in rows), f"a key in {name!r} is the identity")
        # Only operators need the exchange key, which comes last.
        meters = {meter: Enrolment(MeterClass.from_tag(tag), key) for meter, tag, key, _ in rows}
        return cls(name, digest("district", string(name), u32(count), body), meters)


class Enrolment(NamedTuple):
    meter_class: "MeterClass"
    signing_key: bytes


class MeterClass(IntEnum):
    HOUSEHOLD = 0
    INDUSTRIAL = 1

    @classmethod
    def from_tag(cls, tag: int) -> Self:
        try:
            return cls(tag)
        except ValueError:
            raise Invalid(f"there is no class of meter {tag}") from None

    @property
    def shift(self) -> int:
        """What a meter adds to its reading, so that the number it commits to is never negative."""
        return 2**15 if self is MeterClass.HOUSEHOLD else 2**31
