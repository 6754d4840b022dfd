"""ristretto255 and its commitments, on libsodium. Nothing here is secret, so nothing needs constant time."""

import os
from collections.abc import Iterable
from contextlib import suppress
from typing import NewType

import rbcl
from rbcl._sodium import lib_path

from .errors import require
from .hashing import digest

# Each import of rbcl unpacks libsodium into a new temporary file, and never removes it.
with suppress(OSError):
    os.unlink(lib_path)

Point = NewType("Point", bytes)
"""An encoding known to be valid. That matters: given an invalid one, rbcl silently answers with the identity."""

ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = Point(bytes(32))
BLINDING_BASE = Point(rbcl.crypto_core_ristretto255_from_hash(digest("blinding base", size=64)))


def point(encoding: bytes) -> Point:
    # RFC 9496 refuses a set top bit, which the libsodium in rbcl ignores.
    valid = len(encoding) == 32 and encoding[31] < 0x80 and rbcl.crypto_core_ristretto255_is_valid_point(encoding)
    require(valid, "a point is not validly encoded")
    return Point(encoding)


def scalar(encoding: bytes) -> int:
    number = int.from_bytes(encoding, "little")
    require(number < ORDER, "a scalar is not below the group's order")
    return number


def hash_to_scalar(tag: str, *message: bytes) -> int:
    return int.from_bytes(digest(tag, *message, size=64), "little") % ORDER


def commit(value: int, blinding: int) -> Point:
    return add(times_base(value), times(blinding, BLINDING_BASE))


def total(points: Iterable[Point]) -> Point:
    result = IDENTITY
    for each in points:
        result = add(result, each)
    return result


def add(left: Point, right: Point) -> Point:
    return Point(rbcl.crypto_core_ristretto255_add(left, right))


def times(factor: int, base: Point) -> Point:
    return Point(rbcl.crypto_scalarmult_ristretto255_allow_scalar_zero(_encode(factor), base))


def times_base(factor: int) -> Point:
    return Point(rbcl.crypto_scalarmult_ristretto255_base_allow_scalar_zero(_encode(factor)))


def _encode(number: int) -> bytes:
    return (number % ORDER).to_bytes(32, "little")
