"""The signatures of operators and the utility. libsodium's rules are the strict ones that the wire format asks for."""

from collections.abc import Sequence
from functools import reduce
from hashlib import sha512

from blake3 import blake3
from nacl.bindings import (
    crypto_core_ed25519_add,
    crypto_scalarmult_ed25519_base_noclamp,
    crypto_scalarmult_ed25519_noclamp,
)
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .group import ORDER

_IDENTITY = (1).to_bytes(32, "little")


def verifies(key: bytes, digest: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(digest, signature)
    except CryptoError:
        return False
    return True


def is_usable(key: bytes) -> bool:
    """Whether a key decodes, and is not of small order: eight times it is not the identity."""
    try:
        return _times_eight(key) != _IDENTITY
    except CryptoError:
        return False


def verifies_joined(signed: Sequence[tuple[bytes, bytes, bytes]], weighted_sum: bytes) -> bool:
    """Whether half-aggregated signatures hold. Each is given by its `R`, its key and its digest."""
    total = int.from_bytes(weighted_sum, "little")
    if total >= ORDER or any(int.from_bytes(r, "little") % 2**255 >= 2**255 - 19 for r, _, _ in signed):
        return False
    seed, terms = blake3(b"gridsum/2 acks\x00" + b"".join(map(b"".join, signed))).digest(), []
    for index, (r, key, digest) in enumerate(signed):
        weight = int.from_bytes(blake3(b"gridsum/2 ack weight\x00" + seed + bytes([index])).digest(16), "little")
        terms += [(weight, r), (weight * int.from_bytes(sha512(r + key + digest).digest(), "little"), key)]
    try:
        # libsodium multiplies only points of the prime order, so it refuses one that was of small order.
        multiples = [crypto_scalarmult_ed25519_noclamp(_scalar(factor), _times_eight(point)) for factor, point in terms]
        return reduce(crypto_core_ed25519_add, multiples) == crypto_scalarmult_ed25519_base_noclamp(_scalar(8 * total))
    except CryptoError:
        return False


def _times_eight(point: bytes) -> bytes:
    for _ in range(3):
        point = crypto_core_ed25519_add(point, point)
    return point


def _scalar(number: int) -> bytes:
    return (number % ORDER).to_bytes(32, "little")
