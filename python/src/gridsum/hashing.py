"""Tagged hashes and Merkle trees."""

from collections.abc import Iterable
from operator import add

from blake3 import blake3

from .errors import require


def digest(tag: str, *message: bytes, size: int = 32, series: int = 1) -> bytes:
    """The wire format's `hash`, or with a size of 64 its `wide`. The tag is given without `gridsum/SERIES `."""
    return blake3(b"".join((f"gridsum/{series} {tag}\0".encode(), *message))).digest(size)


def digests(tag: str, messages: Iterable[bytes]) -> list[bytes]:
    """The digest of each, at half the cost."""
    prefix = b"gridsum/1 " + tag.encode() + b"\x00"
    return [blake3(prefix + message).digest() for message in messages]


def merkle_root(leaves: Iterable[bytes]) -> bytes:
    level = list(leaves)
    while len(level) > 1:
        odd_one = level[len(level) & ~1 :]
        level = digests("node", map(add, level[::2], level[1::2])) + odd_one
    return level[0] if level else bytes(32)


def climb(node: bytes, index: int, count: int, path: Iterable[bytes]) -> bytes:
    """The root of a tree of `count` leaves that has `node` at `index`."""
    require(index < count, "a Merkle path starts outside its tree")
    siblings = list(path)
    while count > 1:
        if index % 2 or index + 1 < count:
            require(bool(siblings), "a Merkle path is too short")
            sibling = siblings.pop(0)
            node = digest("node", sibling, node) if index % 2 else digest("node", node, sibling)
        index, count = index // 2, (count + 1) // 2
    require(not siblings, "a Merkle path is too long")
    return node
