"""A long history in the nodes' data folders: totals that count no meter, signed with the lab's keys."""

import collections
import csv
import tomllib
from typing import Any

import wire
from blake3 import blake3
from nacl.signing import SigningKey
from wire import listed, optional, text, u8, u32, u64

# Nodes open what this format stored, for good.
FORMAT = 3
CHECKSUM_BYTES = 32


def statement(district: str | None, enrolled: int) -> bytes:
    parts = [u32(0) + wire.part_root([])] * (district is not None)
    refusal = b"\1" + u8(wire.REFUSALS.index("too_few_meters"))
    return optional(district and text(district)) + refusal + u64(0) + u64(enrolled) + listed(parts)


def write(stage: Any, intervals: range) -> None:
    """Gives every node these intervals' totals. Each must have played interval 0, and be stopped."""
    homes = [machine.data.parent for machine in stage.machines.values()]
    committee = wire.Committee(tomllib.loads((homes[0] / "committee.toml").read_text()))
    keys = [SigningKey(bytes.fromhex(tomllib.loads((it / "operator.key").read_text())["signing"])) for it in homes]
    with (stage.folder / "scenario/meters.csv").open() as file:
        sizes = collections.Counter(row["district"] for row in csv.DictReader(file))
    statements = [statement(*it) for it in (*sorted(sizes.items()), (None, sizes.total()))]
    tail = optional(None) + u32(len(statements)) + wire.root(wire.digest("statement", it) for it in statements)
    # A round's marker has the head that every file of the store has, and then only a checksum and a format.
    head = (homes[0] / f"data/store/rounds/{0:016x}").read_bytes()[: -CHECKSUM_BYTES - 1]
    for interval in intervals:
        summary = committee.fingerprint + u32(0) + u64(interval) + bytes.fromhex(committee.terms["first_roster"]) + tail
        signed = wire.digest("summary", summary)
        signatures = (u8(seat) + key.sign(signed).signature for seat, key in enumerate(keys[: wire.QUORUM], 1))
        totals = u8(FORMAT) + summary + listed(signatures) + listed(statements)
        for home in homes:
            (home / f"data/store/totals/{interval:016x}").write_bytes(head + blake3(totals).digest() + totals)
