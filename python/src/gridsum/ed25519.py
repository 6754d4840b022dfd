"""The signatures of operators and the utility. libsodium's rules are the strict ones that the wire format asks for."""

from nacl.bindings import crypto_core_ed25519_add
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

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
        for _ in range(3):
            key = crypto_core_ed25519_add(key, key)
    except CryptoError:
        return False
    return key != _IDENTITY
