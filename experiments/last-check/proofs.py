"""What a response proves to the client that got it. The recorder stops by this, and the judge works it out again."""

import contextlib
import os
import struct
import sys
from collections.abc import Iterator
from typing import Any

sys.dont_write_bytecode = True
sys.path += [os.path.abspath(it) for it in ("tests/promises", "tests/python", "python/src")]

import wire  # noqa: E402

Event = dict[str, Any]
# An operator, and what it has said of a report: a verdict that it signed, or "custody".
Word = tuple[int, str]


def of_datagram(committee: Any, report: Event, host: int, payload: bytes) -> Iterator[Word]:
    name = bytes.fromhex(report["id"])
    with contextlib.suppress(wire.Invalid, IndexError, struct.error):
        if payload[1] == wire.CUSTODY:
            for seat, tag in wire.custody_note(payload).items():
                with contextlib.suppress(wire.Invalid):
                    wire.custody_outlook(tag, bytes.fromhex(report["keys"][seat - 1]), name)
                    yield committee.operators[seat - 1], "custody"
        placements = []
        if payload[1] == 0 and host in committee.operators:
            placements = [wire.verdict_placement(payload, committee.operators.index(host) + 1)]
        elif payload[1] in (3, 8):
            placements = wire.receipt(payload)[1] if payload[1] == 3 else [wire.short_receipt(payload)]
        for it in placements:
            yield from committee.signers(report["meter"], report["interval"], name, it)


def of_upload(committee: Any, reports: list[Event], host: int, frames: bytes) -> Iterator[tuple[int, Word]]:
    """Each signed verdict in the response, with its report's number."""
    cursor, key = wire.Cursor(frames), committee.keys[committee.operators.index(host)]
    with contextlib.suppress(wire.Invalid):
        while frame := cursor.take(cursor.number(1)):
            index, members, is_notice, verdict = struct.unpack_from("<HIBB", frame)
            group = reports[32 * index : 32 * index + 32]
            root = wire.root(wire.digest("answer leaf", wire.u64(it["meter"]), bytes.fromhex(it["id"])) for it in group)
            head = committee.fingerprint + wire.u64(reports[0]["interval"]) + wire.u8(len(group)) + root
            signed = wire.digest("answer", head, wire.u8(verdict), wire.u32(members))
            if not is_notice and wire.verifies(key, signed, frame[8:]):
                word = host, wire.VERDICTS[verdict]
                yield from ((it["n"], word) for at, it in enumerate(group) if members >> at & 1)


def saying(words: set[Word], *said: str) -> set[int]:
    return {operator for operator, word in list(words) if word in said}


def outcome(words: set[Word]) -> str | None:
    if len(saying(words, "saved")) >= 5:
        return "saved"
    return "rejected" if len(saying(words, *wire.VERDICTS[1:])) >= 3 else None
