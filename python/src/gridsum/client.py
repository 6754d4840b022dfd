"""What a user calls."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import chain
from os import PathLike
from os.path import isfile
from pathlib import Path
from ssl import SSLContext
from typing import Literal, Self, get_args
from zoneinfo import ZoneInfo

import pandas as pd
import requests

from . import cover
from .areas import Areas, WatchedAreas
from .audit import Audit, Auditor
from .authorities import Authorities
from .committee import Committee
from .epochs import Epochs
from .errors import Invalid, Unavailable, UnknownDistrict, require
from .estimates import with_estimates, with_industry
from .following import follow
from .periods import Per, Time, add_up, around, to_ms, zone_named
from .receipt import Receipt
from .registry import derive
from .source import COMMITTEE_BYTES_MAX, Source
from .stub import Stub
from .table import tabulate
from .totals import Row, place_of
from .transport import Request, Transport

Districts = str | Iterable[str] | None
Scope = Literal["system", "districts"] | None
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
            committee: the committee file that you trust. It verifies no epoch that had ended before its own.
            fingerprint: if given, the file must have this fingerprint.
            ca: a PEM file of the operators' own authorities. Each is trusted only for the operator whose card names it.
            tokens: for operators that demand one, by number in this committee file or by public key in hex.
            timeout_s: how long an operator may stay silent before it is given up.
            session: its proxies, client certificate and headers are used. An `HTTPAdapter` that is mounted on it is
                not, since the client's own limits what an operator can send.
        """
        self.committee = committee if isinstance(committee, Committee) else Committee.load(committee)
        if fingerprint is not None:
            _pinned(self.committee, fingerprint)
        epochs = Epochs(self.committee)
        by_key = {_key_of(operator, self.committee): token for operator, token in (tokens or {}).items()}

        def token_for(url: str) -> str | None:
            key = epochs.operator_at(url)
            return None if key is None else by_key.get(key)

        only = cache(_authorities(ca).only)

        def trust_for(url: str) -> SSLContext | None:
            named = epochs.authority_at(url)
            return None if named is None else only(named)

        self._source = Source(epochs, Transport(session or requests.Session(), token_for, timeout_s, trust_for))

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
        trust = None if ca is None else _authorities(ca).any_or_public()
        transport = Transport(session or requests.Session(), lambda _: None, timeout_s, lambda _: trust)
        request = Request("/v1/committee" if epoch is None else f"/v1/committee?epoch={epoch}", COMMITTEE_BYTES_MAX)
        committee = transport.first([url], request, lambda body: _pinned(Committee.parse(body), fingerprint))
        return cls(committee, ca=ca, tokens=tokens, timeout_s=timeout_s, session=session)

    def totals(
        self,
        district: Districts = None,
        *,
        scope: Scope = None,
        start: Time | None = None,
        end: Time | None = None,
        last: int | None = None,
        tz: str | None = None,
        allow_gaps: bool = False,
        estimates: bool = False,
        homes_only: bool = False,
        areas: Areas | File | None = None,
    ) -> pd.DataFrame:
        """Signed totals, oldest first. With no arguments: every district's and the system's, for the latest interval.

        `net_wh` is energy taken from the grid less energy fed in, and is missing where `refusal` says why.
        The system's row has no `district`, and is not always the sum of the districts'.
        To add rows up, use `energy`: pandas would count a refusal as 0.

        Args:
            district: only this district, or these.
            scope: only the system, or only the districts.
            start: intervals that start at or after this date or time.
            end: intervals that start before it. Those that are neither out nor overdue are left out.
            last: the last so many intervals of that range. The default is 1 without `start`, and else all.
            tz: the time zone of a date, or of a time that has none, as in "Europe/Amsterdam".
            allow_gaps: leave out intervals for which no operator gives a verified total, unless that is all of them.
            estimates: add `estimate_wh`, for all enrolled meters, and `estimate_margin_wh`. Nobody has signed these.
            homes_only: fetch the roster, and give a margin in each row that has no industrial meter.
            areas: a tree of areas, to give in place of districts. One that has a refused district has no `net_wh`:
                `partial_wh` is the sum of the rest, and `missing` names it.

        Raises:
            Invalid: the committee signed totals that break the rule of which sums are opened.
            Stale: the range runs up to now, and which interval is the latest could not be established.
            Unavailable: no operator gave a verified total for one of the intervals.
            UnknownDistrict: a district is in none of them.
        """
        start_ms, end_ms = _times(start, end, None if tz is None else zone_named(tz))
        intervals = self._intervals(start_ms, end_ms, last)
        if tree := _tree(areas, district is not None or bool(scope) or estimates):
            return tree.totals(self._table(None, "districts", intervals, allow_gaps))
        if estimates and scope == "system" and district is None:
            # The system's margin depends on its districts.
            table = self._with_estimates(self._table(None, None, intervals, allow_gaps), homes_only)
            return table[table.district.isna()].reset_index(drop=True)
        table = self._table(district, scope, intervals, allow_gaps)
        return self._with_estimates(table, homes_only) if estimates else table

    def follow(
        self,
        district: Districts = None,
        *,
        scope: Scope = None,
        areas: Areas | File | None = None,
        after: int | None = None,
        patience_s: float | None = None,
    ) -> Iterator[pd.DataFrame]:
        """A table like that of `totals` for the latest interval, and then for each new one, without end.

        An interval that is not published when a later one is out is logged, and comes out of order if it ever is.
        With `after`, later ones wait for it, for 24 intervals or two notices, so that no restart can skip it.

        Args:
            areas: a file is read again when it changes.
            after: begin after this interval, such as the last that you stored before a restart.
            patience_s: raise `Stale` once totals have been stale for so long. By default that is only logged.
        """
        tree = _tree(areas, district is not None or bool(scope))
        # A pipe can be read only once.
        watched = None if areas is None or isinstance(areas, Areas) or not isfile(areas) else WatchedAreas(areas)
        names = district if district is None or isinstance(district, str) else list(district)

        def read(interval: int) -> pd.DataFrame:
            table = self._table(names, scope, range(interval, interval + 1), allow_gaps=False)
            if watched:
                return watched.totals(table)
            return tree.totals(table) if tree else table

        return follow(self._source, read, None if after is None else int(after), patience_s)

    def _with_estimates(self, table: pd.DataFrame, homes_only: bool) -> pd.DataFrame:
        if not homes_only or table.empty:
            return with_estimates(table, False)
        first, last = int(table.interval.min()), int(table.interval.max())
        history = self._source.history(last)
        roster = self._source.roster(self._source.publication(first), history)
        mixed = with_industry(roster, history.holding(last)[len(history.holding(first)) :])
        is_mixed = table.district.isin(mixed) | (table.district.isna() & bool(mixed))
        return with_estimates(table, ~is_mixed)

    def energy(
        self,
        district: Districts = None,
        *,
        tz: str,
        per: Per = "day",
        scope: Scope = None,
        start: Time | None = None,
        end: Time | None = None,
        allow_gaps: bool = False,
        areas: Areas | File | None = None,
    ) -> pd.DataFrame:
        """Signed totals added up by the hour, the day or the month of local time. The arguments are those of `totals`.

        The range is widened to whole periods. Without `start` it is one period: by default, that of the latest totals.
        `net_wh` is missing unless every interval of the period has a total. `partial_wh` is the sum of those that have,
        and `coverage` is the share of the period's readings that are in it.
        """
        if per not in get_args(Per):
            raise ValueError("per must be 'hour', 'day' or 'month'")
        zone, schedule = zone_named(tz), self.committee.terms.schedule
        start_ms, end_ms = _times(start, end, zone)
        if start_ms is not None:
            start_ms = around(per, zone, start_ms)[0]
            end_ms = None if end_ms is None else around(per, zone, end_ms - 1)[1]
        intervals = self._intervals(start_ms, end_ms, None)
        if intervals:
            first_ms, _, _ = around(per, zone, schedule.start_ms(intervals[0]))
            _, after_ms, _ = around(per, zone, schedule.start_ms(intervals[-1]))
            intervals = self._intervals(first_ms, after_ms, None)
        if tree := _tree(areas, district is not None or bool(scope)):
            return tree.energy(self._table(None, "districts", intervals, allow_gaps), schedule, per, zone)
        return add_up(self._table(district, scope, intervals, allow_gaps), schedule, per, zone)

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
        if len({each.interval for each in loaded}) > 1:
            raise ValueError("the receipts are of several intervals; audit each interval by itself")
        if loaded and interval not in (None, loaded[0].interval):
            raise ValueError(f"the receipt is for interval {loaded[0].interval}; audit that one")
        source.follow_epochs()
        if interval is None:
            interval = loaded[0].interval if loaded else source.latest()
        committee = source.in_charge(interval)
        publication, history = source.publication(interval), source.history(interval)
        first = source.first_roster(publication, history)
        roster = derive(first, history.holding(interval))

        auditor = Auditor(committee, publication, history.former_rows(interval, first))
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
        return receipt.verify(self._source.trusted_for(receipt.interval))

    def _intervals(self, start_ms: int | None, end_ms: int | None, last: int | None) -> range:
        if last is not None and last < 1:
            raise ValueError("last must be at least 1")
        schedule = self.committee.terms.schedule
        first = 0 if start_ms is None else schedule.first_from(start_ms)
        stop = None if end_ms is None else schedule.first_from(end_ms)
        self._source.follow_epochs()
        # A range that is wholly due does not depend on what is latest, so history can be read during an outage.
        newest = stop - 1 if stop is not None and self._source.epochs.is_overdue(stop - 1) else self._source.latest()
        # Refused here, a doubtful epoch cannot pass for a gap.
        self._source.in_charge(newest)
        intervals = range(newest + 1)[first:stop]
        if last is None and start_ms is not None:
            return intervals
        return intervals[-(last or 1) :]

    def _table(self, district: Districts, scope: Scope, intervals: range, allow_gaps: bool) -> pd.DataFrame:
        if scope not in (None, "system", "districts") or (scope and district is not None):
            raise ValueError("give a district, or a scope of 'system' or 'districts', but not both")
        names = None if district is None else {district} if isinstance(district, str) else set(district)
        rows: Iterable[tuple[int, list[Row]]]
        if scope == "system" or len(names or ()) == 1:
            rows = self._rows_of_one(min(names) if names else None, intervals, allow_gaps)
        else:
            rows = self._rows_of_many(names, scope, intervals, allow_gaps)
        table = tabulate(self.committee.terms.schedule, rows)
        if intervals and table.empty and names != set():
            raise Unavailable("no operator gave any of these totals; ask without `allow_gaps` to see why")
        return table

    def _rows_of_one(self, name: str | None, intervals: range, allow_gaps: bool) -> list[tuple[int, list[Row]]]:
        """Only if the district is in none of the intervals is one fetched whole, to find the name that was meant."""
        statements = self._source.statements(name, intervals, allow_gaps=allow_gaps)
        found = [(interval, [statement.row]) for interval, statement in sorted(statements.items()) if statement]
        if name is not None and statements and not found:
            return list(self._rows_of_many({name}, None, range(max(statements), max(statements) + 1), allow_gaps))
        for interval, rows in found:
            self._verify_cover(interval, rows, whole=False)
        return found

    def _rows_of_many(
        self, names: set[str] | None, scope: Scope, intervals: range, allow_gaps: bool
    ) -> Iterator[tuple[int, list[Row]]]:
        unseen = set(names or ())
        rows: list[Row] = []
        for interval, rows in self._source.rows(intervals, allow_gaps=allow_gaps):
            self._verify_cover(interval, rows, whole=True)
            if names is None:
                yield interval, rows[:-1] if scope == "districts" else rows
            else:
                named = [row for row in rows if row[0] in names]
                unseen -= {row[0] for row in named}
                yield interval, named
        if unseen and rows:
            raise UnknownDistrict(min(unseen), (row[0] for row in rows if row[0] is not None))

    def _verify_cover(self, interval: int, rows: Sequence[Row], *, whole: bool) -> None:
        """A quorum signed these, so there is no better answer to ask another operator for."""
        terms = self._source.in_charge(interval).terms
        try:
            cover.verify_alone(terms, rows)
            if whole:
                systems = [position for position, row in enumerate(rows) if row[0] is None]
                require(systems == [len(rows) - 1], "its total must come last, once")
                cover.verify_system(terms, rows[-1], rows[:-1])
        except Invalid as error:
            place = place_of(error.district if isinstance(error, cover.Breach) else None)
            raise Invalid(f"the committee signed what it must not in interval {interval}, {place}: {error}") from None


def _tree(areas: Areas | File | None, has_other_choices: bool) -> Areas | None:
    if areas is not None and has_other_choices:
        raise ValueError("`areas` cannot be given with a district, a scope or estimates")
    return areas if areas is None or isinstance(areas, Areas) else Areas(areas)


def _times(start: Time | None, end: Time | None, zone: ZoneInfo | None) -> tuple[int | None, int | None]:
    start_ms, end_ms = (None if time is None else to_ms(time, zone) for time in (start, end))
    if start_ms is not None and end_ms is not None and start_ms >= end_ms:
        raise ValueError("`end` must be after `start`; for one day, it is the day after")
    return start_ms, end_ms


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


def _authorities(ca: File | None) -> Authorities:
    return Authorities() if ca is None else Authorities(Path(ca).read_bytes())


def _receipt(receipt: Receipt | File) -> Receipt:
    return receipt if isinstance(receipt, Receipt) else Receipt.load(receipt)
