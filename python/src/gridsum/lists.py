"""Inclusion lists: which report was counted for each meter."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from .encoding import U32, Bytes32, Many, Reader, Record, sequence, u32
from .errors import require
from .hashing import climb, digest, merkle_root
from .totals import Part

_ENTRY = struct.Struct("<Q32s")
ENTRY_BYTES = _ENTRY.size
_PAGE_ENTRIES = 256
_PAGE_BYTES = _PAGE_ENTRIES * ENTRY_BYTES


class Listed(NamedTuple):
    meter: int
    report: bytes


class Counts(Record):
    """How many entries each district has in one worker's list."""

    counts: Many[U32]
    path: Many[Bytes32]

    def verified(self, whole: Part) -> Sequence[int]:
        """`whole` is that worker's part in the system's statement."""
        leaves = -(-whole.count // _PAGE_ENTRIES)
        top = climb(_counts_leaf(self.counts), max(leaves - 1, 0), leaves, self.path)
        require(top == whole.root, "the counts are not those that were signed")
        return self.counts


def split(entries: bytes, counts: Sequence[int], signed: Part | Sequence[Part]) -> list[list[Listed]]:
    """Cuts one worker's entries into each district's, and verifies them against the signed part or parts."""
    reader = Reader(entries, "the list")
    pieces = [reader.take(count * ENTRY_BYTES) for count in counts]
    reader.finish()
    if isinstance(signed, Part):
        leaves = [leaf for piece in pieces for leaf in _leaves(piece)]
        is_signed = merkle_root([*leaves, _counts_leaf(counts)]) == signed.root
    else:
        is_signed = [(it.count, it.root) for it in signed] == list(zip(counts, map(root, pieces), strict=True))
    require(is_signed, "the list is not the one that was signed")
    return [[Listed(*entry) for entry in _ENTRY.iter_unpack(piece)] for piece in pieces]


def root(entries: bytes) -> bytes:
    return merkle_root(_leaves(entries))


def _leaves(entries: bytes) -> list[bytes]:
    pages = (entries[start : start + _PAGE_BYTES] for start in range(0, len(entries), _PAGE_BYTES))
    return [digest("page", u32(len(page) // ENTRY_BYTES), page) for page in pages]


def _counts_leaf(counts: Sequence[int]) -> bytes:
    return digest("counts", sequence(map(u32, counts)))
