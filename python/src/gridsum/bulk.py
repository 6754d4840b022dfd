"""Many intervals' totals in binary.

A month of 400 districts is over a million statements, so none becomes an object here. Each is hashed where it lies, and
only its figures are taken out. Its tags need no checking: bytes that nobody signed do not lead to the root.
"""

import struct
from collections.abc import Callable, Iterator

from .committee import REFUSALS
from .encoding import VERSION, Reader
from .errors import Invalid, require
from .hashing import digests, merkle_root
from .roster import DISTRICTS_MAX, NAME_BYTES_MAX
from .totals import Publication, Row, SignedSummary, Statement

RUN_BYTES = 4 * 2**20
"""A node adds no publication to an answer that is this long."""

_COUNT = struct.Struct("<I")
_PUBLISHED = struct.Struct("<xq32x2QI")
_REFUSED = struct.Struct("<xB2QI")
_PART_BYTES = 36


def run_bytes_max(slices: int) -> int:
    return RUN_BYTES + 4096 + (DISTRICTS_MAX + 1) * (5 + NAME_BYTES_MAX + _PUBLISHED.size + slices * _PART_BYTES)


def publication(body: bytes, verify: Callable[[SignedSummary], None]) -> Publication:
    """The first of a run with all its fields. They become objects only once they are known to be signed."""
    require(next(publications(body, verify), None) is not None, "the run of totals is empty")
    reader = Reader(body, "the run of totals")
    reader.take(1)
    return Publication.parse({"signed": SignedSummary.read(reader), "statements": reader.sequence(Statement.read)})


def publications(body: bytes, verify: Callable[[SignedSummary], None]) -> Iterator[tuple[SignedSummary, list[Row]]]:
    """Each summary, with the rows under its root. It is verified first, so that no liar chooses how many those are."""
    reader = Reader(body, "the run of totals")
    require(reader.number(1) == VERSION, "the run of totals has another version")
    while not reader.done:
        verify(signed := SignedSummary.read(reader))
        require(reader.number(4) == signed.summary.statements, "statements are missing or spare")
        try:
            rows, encodings = _statements(body, reader.offset, signed.summary.statements)
        except (IndexError, struct.error, UnicodeDecodeError):
            raise Invalid("a statement is malformed") from None
        reader.take(sum(map(len, encodings)))
        root = merkle_root(digests("statement", encodings))
        require(root == signed.summary.root, "the statements are not those that were signed")
        yield signed, rows


def _statements(body: bytes, at: int, count: int) -> tuple[list[Row], list[bytes]]:
    rows: list[Row] = []
    encodings = []
    for _ in range(count):
        start, district = at, None
        if body[start]:
            at = start + 5 + _COUNT.unpack_from(body, start + 1)[0]
            district = body[start + 5 : at].decode()
        else:
            at += 1
        if body[at]:
            reason, counted, enrolled, parts = _REFUSED.unpack_from(body, at)
            at += _REFUSED.size + parts * _PART_BYTES
            rows.append((district, None, REFUSALS[reason], counted, enrolled))
        else:
            wh, counted, enrolled, parts = _PUBLISHED.unpack_from(body, at)
            at += _PUBLISHED.size + parts * _PART_BYTES
            rows.append((district, wh, None, counted, enrolled))
        encodings.append(body[start:at])
    return rows, encodings
