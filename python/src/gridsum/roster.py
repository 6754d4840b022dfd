"""Which meters exist, in which district, and under which keys."""

import struct
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple, Self

from .encoding import VERSION, Reader, sequence, string
from .errors import Invalid, require
from .group import IDENTITY
from .hashing import digest

DISTRICTS_MAX = 2**17
METERS_MAX = 2**27
NAME_BYTES_MAX = 100

_ENROLMENT = struct.Struct("<QB32s32s")


@dataclass(frozen=True)
class Roster:
    districts: tuple["District", ...]

    @classmethod
    def decode(cls, data: bytes) -> Self:
        reader = Reader(data, "the roster")
        require(reader.number(1) == VERSION, "the roster has an unknown version")
        districts = reader.sequence(District.read)
        reader.finish()

        require(len(districts) <= DISTRICTS_MAX, "the roster has too many districts")
        names = (district.name.encode() for district in districts)
        require(all(a < b for a, b in pairwise(names)), "the roster's districts are out of order")
        meters = [meter for district in districts for meter in district.meters]
        require(len(set(meters)) == len(meters), "the roster has a meter in two districts")
        return cls(districts)

    @staticmethod
    def bytes_max(meters: int) -> int:
        return 5 + DISTRICTS_MAX * (8 + NAME_BYTES_MAX) + min(meters, METERS_MAX) * _ENROLMENT.size

    @cached_property
    def digest(self) -> bytes:
        return digest("roster", sequence(district.digest for district in self.districts))


@dataclass(frozen=True)
class District:
    name: str
    meters: dict[int, "Enrolment"]
    """In rising order."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        name, rows = read_name(reader), reader.sequence(Enrolment.read)
        require(all(a.meter < b.meter for a, b in pairwise(rows)), f"the meters of {name!r} are out of order")
        return cls(name, {row.meter: row for row in rows})

    @property
    def digest(self) -> bytes:
        return digest("district", self.encode())

    def encode(self) -> bytes:
        rows = sequence(row.encode() for row in self.meters.values())
        return string(self.name) + rows


class Enrolment(NamedTuple):
    meter: int
    meter_class: "MeterClass"
    signing_key: bytes
    exchange_key: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        meter, tag, *keys = _ENROLMENT.unpack(reader.take(_ENROLMENT.size))
        require(IDENTITY not in keys, f"a key of meter {meter} is the identity")
        return cls(meter, MeterClass.from_tag(tag), *keys)

    def encode(self) -> bytes:
        return _ENROLMENT.pack(*self)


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


def read_name(reader: Reader) -> str:
    name = reader.string()
    require(1 <= len(name.encode()) <= NAME_BYTES_MAX, "a district's name is empty or too long")
    return name
