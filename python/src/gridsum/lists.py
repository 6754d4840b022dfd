"""Inclusion lists: which report was counted for each meter."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from .encoding import Reader, u32
from .errors import require
from .hashing import digest, merkle_root
from .totals import Part

_ENTRY = struct.Struct("<Q32s")
ENTRY_BYTES = _ENTRY.size
_PAGE_BYTES = 256 * ENTRY_BYTES


class Listed(NamedTuple):
    meter: int
    report: bytes


def split(entries: bytes, parts: Sequence[Part]) -> list[list[Listed]]:
    """Cuts one worker's entries into each district's, and verifies those against the signed parts."""
    reader = Reader(entries, "the list")
    pieces = [reader.take(part.count * ENTRY_BYTES) for part in parts]
    reader.finish()
    for piece, part in zip(pieces, parts, strict=True):
        require(root(piece) == part.root, "the list is not the one that was signed")
    return [[Listed(*entry) for entry in _ENTRY.iter_unpack(piece)] for piece in pieces]


def root(entries: bytes) -> bytes:
    pages = (entries[start : start + _PAGE_BYTES] for start in range(0, len(entries), _PAGE_BYTES))
    return merkle_root(digest("page", u32(len(page) // ENTRY_BYTES), page) for page in pages)
