"""One district over many intervals, in binary: its statement with its proof, or proof that there is none."""

from collections.abc import Iterator

from .encoding import VERSION, Reader
from .epochs import Epochs
from .errors import require
from .hashing import climb
from .totals import SIGNATURES_MAX, Endorsement, SignedSummary, Statement

EXCERPT_BYTES_MAX = 2**13
EXCERPT_BYTES_USUAL = 1024


def verified(body: bytes, district: str, epochs: Epochs) -> Iterator[tuple[int, Statement | None]]:
    """Each excerpt's interval, and the district's statement if that interval has one."""
    reader = Reader(body, "the run of excerpts")
    require(reader.number(1) == VERSION, "the run of excerpts has another version")
    while not reader.done:
        interval, roster = reader.u64(), reader.hex(32)
        amendment, count = reader.hex(32) if reader.flag() else None, reader.number(4)
        signatures, position = reader.sequence(Endorsement.read, SIGNATURES_MAX), reader.number(4)
        shown = reader.sequence(lambda each: (Statement.read(each), each.sequence(lambda it: it.take(32))), 2)
        roots = {climb(statement.leaf, at, count, path) for at, (statement, path) in enumerate(shown, position)}
        require(len(roots) == 1, "the statements are not those that were signed")
        committee = epochs.in_charge(interval)
        named = {"committee": committee.fingerprint.hex(), "epoch": committee.terms.epoch, "interval": interval}
        summary = named | {"roster": roster, "amendment": amendment, "statements": count, "root": roots.pop().hex()}
        SignedSummary.parse({"summary": summary, "signatures": signatures}).verify(committee)
        sides = [_side(statement.district, district) for statement, _ in shown]
        require(sides in ([0], [-1, 1]) or (sides, position) == ([1], 0), "a total is another district's")
        yield interval, shown[0][0] if sides == [0] else None


def _side(name: str | None, district: str) -> int:
    """-1 if a statement comes before the district's place, and 1 if after. The system's is last."""
    return 1 if name is None else (name > district) - (name < district)
