"""What a user calls."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from os import PathLike, fspath
from typing import Literal, Self

import pandas as pd
import requests

from . import cover
from .audit import Audit, Auditor
from .committee import Committee
from .epochs import Epochs
from .errors import Invalid, Unavailable, require
from .receipt import Receipt
from .source import COMMITTEE_BYTES_MAX, Source
from .stub import Stub
from .table import Time, tabulate, to_ms
from .totals import Statement
from .transport import Request, Transport

File = str | PathLike[str]
Tokens = Mapping[int, str] | Mapping[str, str] | Mapping[int | str, str]


class Client:
    """Reads from a committee, and believes only what verifies against the committee file or a successor of it.

    An operator that is down, slow or lying costs time: another is asked, and a lie is logged to `gridsum`.
    Use one client from one thread at a time.
    """

    def __init__(
        self,
        committee: Committee | File,
        *,
        fingerprint: str | None = None,
        ca: File | None = None,
        tokens: Tokens | None = None,
        timeout_s: float = 30,
        session: requests.Session | None = None,
    ) -> None:
        """
        Args:
            committee: the committee file that you trust. It verifies its own epoch and later ones.
            fingerprint: if given, the file must have this fingerprint.
            ca: a PEM file of the authorities behind the operators' certificates, if those are private.
            tokens: for operators that demand one, by number in this committee file or by public key in hex.
            timeout_s: how long an operator may stay silent before it is given up.
            session: for proxies and the like.
        """
        self.committee = committee if isinstance(committee, Committee) else Committee.load(committee)
        if fingerprint is not None:
            _pinned(self.committee, fingerprint)
        epochs = Epochs(self.committee)
        by_key = {_key_of(operator, self.committee): token for operator, token in (tokens or {}).items()}

        def token_for(url: str) -> str | None:
            key = epochs.operator_at(url)
            return None if key is None else by_key.get(key)

        self._source = Source(epochs, Transport(_trusting(ca, session), token_for, timeout_s))

    @classmethod
    def from_url(
        cls,
        url: str,
        *,
        fingerprint: str,
        epoch: int | None = None,
        ca: File | None = None,
        tokens: Tokens | None = None,
        timeout_s: float = 30,
        session: requests.Session | None = None,
    ) -> Self:
        """Takes the committee file from any node. Get the fingerprint by another channel: all trust rests on it.

        Give the `epoch` that the fingerprint is of, and this outlasts handovers. The default is the current one.
        """
        transport = Transport(_trusting(ca, session), lambda _: None, timeout_s)
        request = Request("/v1/committee" if epoch is None else f"/v1/committee?epoch={epoch}", COMMITTEE_BYTES_MAX)
        committee = transport.first([url], request, lambda body: _pinned(Committee.parse(body), fingerprint))
        return cls(committee, ca=ca, tokens=tokens, timeout_s=timeout_s, session=session)

    def totals(
        self,
        district: str | None = None,
        *,
        scope: Literal["system", "districts"] | None = None,
        start: Time | None = None,
        end: Time | None = None,
        last: int | None = None,
        allow_gaps: bool = False,
    ) -> pd.DataFrame:
        """Signed totals, oldest first. With no arguments: every district's and the system's, for the latest interval.

        `net_wh` is energy taken from the grid less energy fed in, and is missing where `refusal` says why.
        The system's row has no `district`, and is not always the sum of the districts'.

        Args:
            district: only this district.
            scope: only the system, or only the districts.
            start: intervals that start at or after this time, which must have a time zone.
            end: intervals that start before this time. Those that are neither out nor overdue are left out.
            last: the last so many intervals of that range. The default is 1 without `start`, and else all.
            allow_gaps: leave out intervals for which no operator gives a verified total, unless that is all of them.

        Raises:
            Invalid: the committee signed totals that break the rule of which sums are opened.
            Stale: the range runs up to now, and which interval is the latest could not be established.
            Unavailable: no operator gave a verified total for one of the intervals.
        """
        if scope not in (None, "system", "districts") or (scope and district is not None):
            raise ValueError("give a district, or a scope of 'system' or 'districts', but not both")
        intervals = self._intervals(start, end, last)
        rows: Iterable[tuple[int, Statement]]
        if district is not None or scope == "system":
            rows = sorted(self._source.statements(district, intervals, allow_gaps=allow_gaps).items())
            for interval, statement in rows:
                self._verify_cover(interval, [statement], whole=False)
        else:
            rows = self._all_statements(intervals, allow_gaps)
        if scope == "districts":
            rows = (row for row in rows if row[1].district is not None)
        table = tabulate(self.committee.terms.schedule, rows)
        if intervals and table.empty:
            raise Unavailable("no operator gave any of these totals; ask without `allow_gaps` to see why")
        return table

    def audit(self, interval: int | None = None, *, receipts: Iterable[Receipt | File] = ()) -> Audit:
        """Checks that an interval's totals are the sums of its listed reports. This would catch even all operators.

        Args:
            interval: by default that of the first receipt, or without one the latest.
            receipts: each must verify, and be on the list exactly if it says "saved".

        Raises:
            Stale: the latest interval, the epoch or the end of the history could not be established.
            Unavailable: the audit could not be done. The interval is not published yet, pruned, or out of reach.
        """
        source, loaded = self._source, [_receipt(each) for each in receipts]
        source.follow_epochs()
        if interval is None:
            interval = loaded[0].interval if loaded else source.latest()
        committee = source.in_charge(interval)
        publication, history = source.publication(interval), source.history(interval)
        roster = source.roster(publication, history)

        auditor = Auditor(committee, publication)
        if auditor.check_shape(history, roster):
            lists = [source.entries(publication, slice_index) for slice_index in range(committee.slices)]
            stubs: dict[bytes, Stub] = {}
            for slice_index, parts in enumerate(lists):
                stubs |= source.stubs(interval, slice_index, chain(*parts))
            auditor.check_totals(roster, lists, stubs)
            auditor.check_receipts(loaded)
        return auditor.conclude()

    def verify_receipt(self, receipt: Receipt | File) -> Literal["saved", "rejected"]:
        """Says what a meter's receipt proves, or raises `Invalid`. Only `audit` compares it with the list."""
        receipt = _receipt(receipt)
        self._source.follow_epochs()
        return receipt.verify(self._source.in_charge(receipt.interval))

    def _intervals(self, start: Time | None, end: Time | None, last: int | None) -> range:
        if last is not None and last < 1:
            raise ValueError("last must be at least 1")
        schedule = self.committee.terms.schedule
        first = 0 if start is None else schedule.first_from(to_ms(start))
        stop = None if end is None else schedule.first_from(to_ms(end))
        self._source.follow_epochs()
        # A range that is wholly due does not depend on what is latest, so history can be read during an outage.
        newest = stop - 1 if stop is not None and self._source.epochs.is_overdue(stop - 1) else self._source.latest()
        # Refused here, a doubtful epoch cannot pass for a gap.
        self._source.in_charge(newest)
        intervals = range(newest + 1)[first:stop]
        if last is None and start is not None:
            return intervals
        return intervals[-(last or 1) :]

    def _all_statements(self, intervals: range, allow_gaps: bool) -> Iterator[tuple[int, Statement]]:
        for interval in intervals:
            try:
                statements = self._source.publication(interval).statements
            except Unavailable:
                if not allow_gaps:
                    raise
            else:
                self._verify_cover(interval, statements, whole=True)
                yield from ((interval, statement) for statement in statements)

    def _verify_cover(self, interval: int, statements: Sequence[Statement], *, whole: bool) -> None:
        """A quorum signed these, so there is no better answer to ask another operator for."""
        terms, place = self._source.in_charge(interval).terms, "the system"
        try:
            for statement in statements:
                place = statement.place
                cover.verify_statement(terms, statement)
            if whole:
                in_order = [each.district is None for each in statements] == [*[False] * (len(statements) - 1), True]
                require(in_order, "the system's total must come last, once")
                cover.verify_system(terms, statements[-1], statements[:-1])
        except Invalid as error:
            raise Invalid(f"the committee signed what it must not in interval {interval}, {place}: {error}") from None


def _pinned(committee: Committee, fingerprint: str) -> Committee:
    actual, epoch = committee.fingerprint.hex(), committee.terms.epoch
    require(
        actual == fingerprint.lower(), f"this committee of epoch {epoch} has fingerprint {actual}, not {fingerprint}"
    )
    return committee


def _key_of(operator: int | str, committee: Committee) -> bytes:
    members = committee.terms.members
    if isinstance(operator, int) and 1 <= operator <= len(members):
        return members[operator - 1].key
    if isinstance(operator, str) and re.fullmatch("[0-9a-fA-F]{64}", operator):
        return bytes.fromhex(operator)
    raise ValueError(f"give each token under its operator's number, 1 to {len(members)}, or its public key in hex")


def _trusting(ca: File | None, session: requests.Session | None) -> requests.Session:
    session = session or requests.Session()
    if ca is not None:
        session.verify = fspath(ca)
    return session


def _receipt(receipt: Receipt | File) -> Receipt:
    return receipt if isinstance(receipt, Receipt) else Receipt.load(receipt)
