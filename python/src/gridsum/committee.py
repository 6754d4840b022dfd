"""The committee file, from which everything else is verified."""

import tomllib
from functools import cached_property
from math import comb
from os import PathLike
from pathlib import Path
from typing import Literal, Self

from pydantic import ConfigDict, model_validator

from . import ed25519, group
from .encoding import (
    U8,
    U32,
    U64,
    VERSION,
    Bytes32,
    Many,
    Reader,
    Record,
    Signature,
    option,
    sequence,
    string,
    u8,
    u32,
    u64,
)
from .errors import Invalid, require
from .hashing import digest

Refusal = Literal["too_few_meters", "low_coverage", "disowned"]
REFUSALS: tuple[Refusal, ...] = ("too_few_meters", "low_coverage", "disowned")
"""In the order of their tags."""

_CLOSING_MS = 60_000


class _Closed(Record):
    """An unknown field would look as if it had been signed."""

    model_config = ConfigDict(extra="forbid")


class Schedule(_Closed):
    first_close_ms: U64
    interval_ms: U64
    cutoff_ms: U64
    window_ms: U64

    def start_ms(self, interval: int) -> int:
        """An interval's energy flows before its close, so interval 0 starts before `first_close_ms`."""
        return self.first_close_ms + (interval - 1) * self.interval_ms

    def first_from(self, time_ms: int) -> int:
        """The first interval that starts at or after a time."""
        return max(0, -((self.start_ms(0) - time_ms) // self.interval_ms))

    def last_closed(self, time_ms: int) -> int:
        """Negative before the first close."""
        return (time_ms - self.first_close_ms) // self.interval_ms

    def due_ms(self, interval: int) -> int:
        """After this time its totals are overdue. Ask the committee in charge of it: a handover can move the cutoff."""
        return self.start_ms(interval + 1) + self.cutoff_ms + min(_CLOSING_MS, self.interval_ms)

    def encode(self) -> bytes:
        return u64(self.first_close_ms) + u64(self.interval_ms) + u64(self.cutoff_ms) + u64(self.window_ms)


class Worker(_Closed):
    link_key: Bytes32
    peer_address: str
    url: str
    upload_url: str

    def encode(self) -> bytes:
        return self.link_key + string(self.peer_address) + string(self.url) + string(self.upload_url)


class Member(_Closed):
    name: str
    key: Bytes32
    authority: Bytes32 | None = None
    """The hash of the one certificate authority that is trusted at its URLs. Without it, the public ones are."""
    workers: Many[Worker]

    def encode(self, is_early: bool = False) -> bytes:
        workers = sequence(worker.encode() for worker in self.workers)
        return string(self.name) + self.key + (b"" if is_early else option(self.authority)) + workers


class CardUrl(str):
    """A URL that knows whose card it is from. Another card, of another epoch, may have the same text."""

    member: Member

    @classmethod
    def of(cls, member: Member, slice_index: int) -> Self:
        url = cls(member.workers[slice_index].url)
        url.member = member
        return url


class Terms(_Closed):
    version: U8
    epoch: U32
    previous: Bytes32
    utility: Bytes32
    first_roster: Bytes32
    notice_intervals: U64
    meters_min: U32
    coverage_min_percent: U8
    coalition_keys: Many[Bytes32]
    schedule: Schedule
    members: Many[Member]

    def encode(self, is_early: bool = False) -> bytes:
        return (
            u8(self.version)
            + u32(self.epoch)
            + self.previous
            + self.utility
            + self.first_roster
            + u64(self.notice_intervals)
            + u32(self.meters_min)
            + u8(self.coverage_min_percent)
            + sequence(self.coalition_keys)
            + self.schedule.encode()
            + sequence(member.encode(is_early) for member in self.members)
        )


def _counts_workers(after_first_key: bytes) -> bool:
    """These four bytes tell the early form from the present one, so that no fingerprint has two readings."""
    return 1 <= int.from_bytes(after_first_key, "little") <= 64


class Committee(_Closed):
    """A valid committee file: one that breaks a rule, or lacks a signature, cannot be constructed.

    Anyone can make a valid file. Only its fingerprint says that it is the right one.
    """

    signatures: Many[Signature]
    terms: Terms

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a `committee.toml`."""
        try:
            return cls.parse(tomllib.loads(Path(path).read_text(encoding="utf-8-sig")))
        except (tomllib.TOMLDecodeError, UnicodeDecodeError, Invalid) as error:
            raise Invalid(f"{path} is not a valid committee file: {error}") from None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        """The binary form, which an amendment carries."""

        def worker(it: Reader) -> object:
            return {"link_key": it.hex(32), "peer_address": it.string(), "url": it.string(), "upload_url": it.string()}

        is_early = None

        def member(it: Reader) -> object:
            nonlocal is_early
            name, key = it.string(), it.hex(32)
            if is_early is None:
                is_early = _counts_workers(it.peek(4))
            authority = it.hex(32) if not is_early and it.flag() else None
            return {"name": name, "key": key, "authority": authority, "workers": it.sequence(worker)}

        signatures = reader.sequence(lambda it: it.hex(64))
        terms = {
            "version": reader.number(1),
            "epoch": reader.number(4),
            "previous": reader.hex(32),
            "utility": reader.hex(32),
            "first_roster": reader.hex(32),
            "notice_intervals": reader.u64(),
            "meters_min": reader.number(4),
            "coverage_min_percent": reader.number(1),
            "coalition_keys": reader.sequence(lambda it: it.hex(32)),
            "schedule": {name: reader.u64() for name in ("first_close_ms", "interval_ms", "cutoff_ms", "window_ms")},
            "members": reader.sequence(member),
        }
        committee = cls.parse({"signatures": signatures, "terms": terms})
        require(committee.is_early == is_early, "the committee is not in the form that its members signed")
        return committee

    @cached_property
    def is_early(self) -> bool:
        """Whether its members signed the early form of the terms, which has no field for an authority."""
        members = self.terms.members
        if not members or not self.signatures or any(member.authority for member in members):
            return False
        return ed25519.verifies(members[0].key, digest("committee", self.terms.encode(True)), self.signatures[0])

    @property
    def signed_terms(self) -> bytes:
        return self.terms.encode(self.is_early)

    @cached_property
    def fingerprint(self) -> bytes:
        """What operators sign under."""
        return digest("committee", self.signed_terms)

    @cached_property
    def keyset(self) -> bytes:
        """What meters sign under."""
        return digest("keyset", u32(self.terms.epoch), sequence(self.terms.coalition_keys))

    @property
    def faults(self) -> int:
        return (len(self.terms.members) - 1) // 3

    @property
    def quorum(self) -> int:
        return 2 * self.faults + 1

    @property
    def slices(self) -> int:
        return len(self.terms.members[0].workers)

    def slice_of(self, meter: int) -> int:
        return int.from_bytes(digest("slice", u64(meter))[:4], "little") % self.slices

    def urls(self, slice_index: int = 0) -> list[str]:
        """Each operator's worker for one slice."""
        return [CardUrl.of(member, slice_index) for member in self.terms.members]

    def verify_signature(self, operator: int, message: bytes, signature: bytes) -> None:
        require(1 <= operator <= len(self.terms.members), f"there is no operator {operator}")
        key = self.terms.members[operator - 1].key
        require(ed25519.verifies(key, message, signature), f"operator {operator}'s signature does not verify")

    def encode(self) -> bytes:
        return sequence(self.signatures) + self.signed_terms

    @model_validator(mode="after")
    def _verify(self) -> Self:
        self._verify_rules()
        self._verify_keys()
        require(len(self.signatures) == len(self.terms.members), "every member must sign, once")
        for operator, signature in enumerate(self.signatures, start=1):
            self.verify_signature(operator, self.fingerprint, signature)
        return self

    def _verify_rules(self) -> None:
        terms = self.terms
        require(terms.version == VERSION, f"it is of version {terms.version}, and this package reads {VERSION}")
        require(len(terms.members) in (4, 7, 10), "a committee has 4, 7 or 10 members")
        require(terms.meters_min >= 50, "meters_min is below 50")
        require(terms.coverage_min_percent <= 100, "coverage_min_percent is above 100")
        periods = (terms.notice_intervals, terms.schedule.interval_ms, terms.schedule.cutoff_ms)
        require(all(periods), "notice_intervals, interval_ms or cutoff_ms is 0")
        require(terms.schedule.window_ms < terms.schedule.cutoff_ms, "window_ms is not below cutoff_ms")
        alike = all(len(member.workers) == self.slices for member in terms.members)
        require(alike and 1 <= self.slices <= 64, "all members must have the same number of workers, from 1 to 64")
        after_key = option(terms.members[0].authority) + u32(self.slices)
        require(not _counts_workers(after_key[:4]), "operator 1's authority begins with six zeros")

    def _verify_keys(self) -> None:
        members, coalition_keys = self.terms.members, self.terms.coalition_keys
        distinct = {group.point(key) for key in coalition_keys} - {group.IDENTITY}
        expected = comb(len(members), self.faults)
        require(len(coalition_keys) == len(distinct) == expected, "each coalition must have a key of its own")
        keys = [member.key for member in members] + [worker.link_key for each in members for worker in each.workers]
        require(len(set(keys)) == len(keys), "two members or workers share a key")
        require(all(map(ed25519.is_usable, keys)), "a member's or worker's key is invalid or weak")
