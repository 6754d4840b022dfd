"""Districts added up into feeders, substations and regions. The file and the columns are those of docs/reading.md."""

import csv
import io
import logging
import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, groupby
from os import PathLike
from pathlib import Path
from typing import NamedTuple
from unicodedata import normalize
from zoneinfo import ZoneInfo

import pandas as pd

from . import clock
from .committee import Schedule
from .errors import UnknownDistrict
from .periods import Per, add_up, to_ms

_LEVELS = ("region", "area", "substation", "feeder")
# Each area would name the same districts that are in none, so it names only so many.
_UNPLACED_NAMED_MAX = 20
_NAME_BYTES_MAX = 256
# What databases, spreadsheets, R and Python write for no value.
_NO_VALUES = frozenset(
    ["null", "(null)", "<null>", "[null]", "\\n", "na", "<na>", "n/a", "n.a.", "#n/a", "#nv", "nan"]
    + ["none", "nil", "undefined", "-", "--", "?", "#null!", "#ref!", "#value!", "#name?", "#div/0!", "#num!"]
)
# A time in a column that is not read may say when a row begins or ends. The programs have the same rule.
_TIME_WORDS = frozenset(["from", "to", "until", "till", "since", "start", "begin", "end", "date", "time", "valid"])
_REMARKS = ("note", "remark", "comment")
_TIME_ENDINGS = ("date", "time", "until", "from", "validto")
_MONTH = re.compile(r"([ -])(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\1")
_DATE = re.compile(
    r"(\d{4}[-./]\d\d?[-./]\d\d?|\d\d?[-./]\d\d?[-./](\d\d){1,2}|20\d\d[01]\d[0-3]\d)(\Z|[t ]\d)", re.ASCII
)
# A file that has changed more lately may be half written, and yet look sound.
_SETTLING_MS = 1000

log = logging.getLogger("gridsum")

_Area = tuple[str, str]
"""A level and a name."""


_ALWAYS, _NEVER = -(2**63), 2**63 - 1


class _Row(NamedTuple):
    """It holds until its district's next. Its areas are the largest first, and with none the district leaves."""

    from_ms: int
    line: int
    district: str
    areas: tuple[_Area, ...]


class Areas:
    """Areas over time. The CSV has `district`, any of `feeder`, `substation`, `area` and `region`, and maybe `from`."""

    def __init__(self, file: str | PathLike[str]) -> None:
        try:
            rows = _read(Path(file).read_text(encoding="utf-8-sig"))
            _check(rows)
        except UnicodeError:
            raise ValueError(f'cannot use {file}: save it as "CSV UTF-8"') from None
        except (ValueError, csv.Error) as error:
            raise ValueError(f"cannot use {file}: {error}") from None
        ordered = sorted({area for row in rows for area in row.areas}, key=lambda it: (_LEVELS.index(it[0]), it[1]))
        numbers = {area: number for number, area in enumerate(ordered)}
        until_ms: dict[str, int] = {}
        members = []
        for row in reversed(rows):
            times = row.from_ms, until_ms.get(row.district, _NEVER)
            until_ms[row.district] = row.from_ms
            parents = [None, *(name for _, name in row.areas)]
            members += [(row.district, numbers[it], up, *times) for it, up in zip(row.areas, parents, strict=False)]
        # Until the last step an area is known by its number, since two levels may share a name.
        self._members = pd.DataFrame(members, columns=["name", "number", "parent", "from_ms", "until_ms"])
        self._members["parent"] = self._members.parent.astype("string").astype("category")
        self._areas = pd.DataFrame(ordered, columns=["level", "district"], dtype="string")

    def totals(self, districts: pd.DataFrame) -> pd.DataFrame:
        """Each area's row for each interval of a table from `Client.totals`."""
        sums, refused = self._sums(districts)
        counted = sums.summed.where(sums.partial_wh.notna(), sums.counted_meters)
        return self._named(sums.assign(counted_meters=counted), refused, "interval")

    def energy(self, districts: pd.DataFrame, schedule: Schedule, per: Per, zone: ZoneInfo) -> pd.DataFrame:
        """A whole sum takes only whole intervals, and a partial one every total that there is."""
        sums, refused = self._sums(districts)
        partial = add_up(sums.assign(net_wh=sums.partial_wh, counted_meters=sums.summed), schedule, per, zone)
        table = add_up(sums, schedule, per, zone).assign(partial_wh=partial.partial_wh, coverage=partial.coverage)
        starts = pd.DatetimeIndex(table.start_utc.unique())
        for each in (refused, sums):
            each["start_utc"] = starts.take(starts.get_indexer(pd.Index(each.start_utc), method="pad"))
        parents = sums[["start_utc", "district", "parent"]].drop_duplicates(["start_utc", "district"], keep="last")
        return self._named(table.merge(parents, how="left", on=["start_utc", "district"]), refused, "start_utc")

    def _with_absent(self, districts: pd.DataFrame) -> pd.DataFrame:
        """One interval's table, with a refused row for each district that is in an area then, and not in the roster."""
        start_ms, members = districts.start_utc.iloc[0].value // 10**6, self._members
        placed = members["name"][(members.from_ms <= start_ms) & (start_ms < members.until_ms)]
        absent = sorted(set(placed) - {normalize("NFC", name) for name in districts.district.dropna()})
        rows = districts.iloc[[0] * len(absent)].assign(
            district=absent, net_wh=None, refusal="low_coverage", counted_meters=0, enrolled_meters=0
        )
        return pd.concat([districts, rows.astype(districts.dtypes.to_dict())], ignore_index=True)

    def _sums(self, districts: pd.DataFrame) -> tuple[pd.DataFrame, pd.DataFrame]:
        """The areas' rows, and a row for each district that one of them lacks.

        A district that is in no area may belong to any, so no area is whole in an interval that has one.
        """
        names = {name: normalize("NFC", name) for name in districts.district.dropna().unique()}
        named = districts.dropna(subset="district").assign(name=lambda it: it.district.map(names).astype(str))
        starts, members = named.start_utc.dt.as_unit("ms").astype("int64").to_numpy(), self._members
        members = members[
            (members.from_ms <= starts.max(initial=_ALWAYS)) & (members.until_ms > starts.min(initial=_NEVER))
        ]
        if names and (unknown := set(members["name"]) - set(names.values())):
            raise UnknownDistrict(min(unknown), names)
        # A day has millions of rows, so only their positions are joined.
        pairs = named[["name"]].assign(row=range(len(named))).merge(members, on="name").drop(columns="name")
        pairs = pairs[(pairs.pop("from_ms") <= starts[pairs["row"]]) & (starts[pairs["row"]] < pairs.pop("until_ms"))]
        parts = (
            named.drop(columns="name").iloc[pairs["row"]].assign(number=pairs.number.array, parent=pairs.parent.array)
        )
        unplaced = named[~pd.RangeIndex(len(named)).isin(pairs["row"]) & (named.enrolled_meters > 0)]
        unplaced = unplaced.sort_values("district").groupby("interval").head(_UNPLACED_NAMED_MAX)
        groups = parts.assign(summed=parts.counted_meters.where(parts.net_wh.notna(), 0)).groupby(
            ["interval", "start_utc", "end_utc", "number"]
        )
        partial_wh, refusal = groups["net_wh"].sum(min_count=1), groups["refusal"].first()
        is_short = refusal.index.get_level_values("interval").isin(unplaced.interval)
        refusal = refusal.mask(refusal.isna() & is_short, "low_coverage")
        figures = pd.DataFrame({"net_wh": partial_wh.where(refusal.isna()), "refusal": refusal})
        sums = figures.join(groups[["counted_meters", "enrolled_meters", "summed"]].sum()).assign(partial_wh=partial_wh)
        sums = sums.assign(parent=groups["parent"].first()).reset_index()
        lacking = [parts[parts.net_wh.isna()], unplaced.merge(sums[["interval", "number"]], on="interval")]
        return sums.rename(columns={"number": "district"}), pd.concat(lacking, ignore_index=True)

    def _named(self, table: pd.DataFrame, refused: pd.DataFrame, time: str) -> pd.DataFrame:
        refused = refused.drop_duplicates([time, "number", "district"]).sort_values("district")
        missing = refused.groupby([time, "number"])["district"].agg("; ".join)
        missing = missing.reindex(pd.MultiIndex.from_frame(table[[time, "district"]])).reset_index(drop=True)
        areas = self._areas.iloc[table.district].reset_index(drop=True)
        return table.drop(columns=["summed", "parent"], errors="ignore").assign(
            district=areas.district,
            level=areas.level,
            parent=table.parent.astype("string"),
            missing=missing.astype("string"),
        )


class WatchedAreas:
    """A file of areas for a reader that goes on, while people switch districts in it."""

    def __init__(self, file: str | PathLike[str]) -> None:
        self._file = Path(file).absolute()
        self._bytes = self._file.read_bytes()
        self._areas = Areas(file)
        self._has_served = False

    def totals(self, districts: pd.DataFrame) -> pd.DataFrame:
        """One interval's areas. It looks at the file first, and while that has a fault the last sound areas hold.

        A file names a new district before the roster has it. So after the first table, that only makes areas partial.
        """
        try:
            found = self._file.read_bytes()
            if found != self._bytes and abs(self._file.stat().st_mtime * 1000 - clock.now_ms()) >= _SETTLING_MS:
                self._areas, self._bytes = Areas(self._file), found
        except (OSError, ValueError) as error:
            log.warning("the last version of the areas holds: %s", error)
        table = self._areas.totals(self._areas._with_absent(districts) if self._has_served else districts)
        self._has_served = True
        return table


def _read(text: str) -> list[_Row]:
    """The rows, by time."""
    rows = _rows(text)
    _, headings = next(rows, (1, []))
    header = [re.sub(r"[\W_]", "", cell).lower() for cell in headings]
    levels = [level for level in _LEVELS if level in header]
    if not levels or any(header.count(name) != 1 for name in ("district", *levels)) or header.count("from") > 1:
        raise ValueError("the first row must name `district`, and any of feeder, substation, area and region, once")
    width = max(at for at, cell in enumerate(header, start=1) if cell)
    placed: dict[tuple[str, int], _Row] = {}
    spellings: dict[_Area, str] = {}
    for line, row in rows:
        if len(row) < width or any(row[width:]):
            raise ValueError(f"line {line}: the row has {len(row)} values, and the header {width}")
        for name, heading, cell in zip(header, headings, row, strict=False):
            if name not in ("district", "from", *levels) and _is_time(heading, cell):
                raise ValueError(
                    f"line {line}: column {heading!r} has a time, which is not read. A row holds from its `from` until"
                    " its district's next row. If it is only a remark, begin its heading with `note`"
                )
        cells = dict(zip(header, row, strict=False))
        try:
            from_ms = to_ms(cells["from"], None) if cells.get("from") else _ALWAYS
        except ValueError:
            how = "write `from` as in 2027-03-15T06:00+01:00, or leave it empty"
            raise ValueError(f"line {line}: {cells['from']!r} is no time with an offset; {how}") from None
        if (district := cells["district"], from_ms) in placed:
            raise ValueError(f"line {line}: {district!r} has an area already; to switch it, give a later `from`")
        areas = tuple((level, cells[level]) for level in levels if cells[level])
        for level, name in areas:
            if name.lower() in _NO_VALUES:
                raise ValueError(f"line {line}: {name!r} stands for no value; fill it in, or write the name out")
            if len(name.encode()) > _NAME_BYTES_MAX:
                raise ValueError(f"line {line}: a name has at most {_NAME_BYTES_MAX} bytes")
            if (first := spellings.setdefault((level, "".join(name.lower().split())), name)) != name:
                raise ValueError(f"line {line}: {name!r} and {first!r} differ only by case or spaces")
        if not district or (not areas and from_ms == _ALWAYS):
            raise ValueError(f"line {line}: give a district and an area")
        placed[district, from_ms] = _Row(from_ms, line, district, areas)
    if not any(row.areas for row in placed.values()):
        raise ValueError("it names no district")
    return sorted(placed.values())


def _is_time(heading: str, cell: str) -> bool:
    if not re.search("[0-9]", cell) or (heading := heading.lower()).startswith(_REMARKS):
        return False
    is_of_times = heading.endswith(_TIME_ENDINGS) or _TIME_WORDS.intersection(re.split(r"[\W_]", heading))
    return bool(is_of_times or _DATE.match(_MONTH.sub("-1-", cell.lower())))


def _check(rows: list[_Row]) -> None:
    """An area has one parent at a time. Rows of one moment act together."""
    placed: dict[str, tuple[_Area, ...]] = {}
    members: dict[_Area, set[str]] = defaultdict(set)
    parents: dict[_Area, _Area | None] = {}
    for _, step in groupby(rows, lambda row: row.from_ms):
        for row in (changes := list(step)):
            for area in placed.pop(row.district, ()):
                members[area].remove(row.district)
        for row in changes:
            placed[row.district] = row.areas
            for area, parent in zip(row.areas, (None, *row.areas), strict=False):
                if members[area] and parents[area] != parent:
                    how = "give each its own name, or to switch it, give all its districts a row with the same `from`"
                    raise ValueError(f"line {row.line}: {area[0]} {area[1]!r} is in another area above; {how}")
                parents[area] = parent
                members[area].add(row.district)


def _rows(text: str) -> Iterator[tuple[int, list[str]]]:
    """The rows that are not empty, as a spreadsheet may have saved them, each with its line."""
    separator = re.search(r"[,;\t]", re.sub(r'"[^"]*"', "", text[:4096]))
    delimiter = separator[0] if separator else ","
    lines = io.StringIO(re.sub(r"\Asep=.\n", "\n", text))
    # Only a row that is still within quotation marks asks for more after the last line, which closes the text.
    reader, line = csv.reader(chain(lines, iter(lines.close, None)), delimiter=delimiter), 1
    for row in reader:
        # A remark may have several lines. But one that looks like a row was swallowed between two stray marks.
        further = (rest for cell in row for rest in cell.split("\n")[1:])
        if lines.closed or any(rest.count(delimiter) >= max(len(row), 2) - 1 for rest in further):
            raise ValueError(f"line {line}: a quotation mark is not closed, so the rows after it are in one cell")
        if any(cells := [normalize("NFC", _bare(cell)) for cell in row]):
            yield line, cells
        line = reader.line_num + 1


def _bare(cell: str) -> str:
    """A cell without the blanks around it, or the quotation marks that came after a space."""
    text = re.sub(r"\A[\s\u200b\ufeff]+|[\s\u200b\ufeff]+\Z", "", cell)
    if not cell.startswith('"') and len(text) > 1 and text[0] == text[-1] == '"':
        text = text[1:-1]
    # The apostrophe keeps a spreadsheet from taking a name for a formula.
    return re.sub(r"^'(?=['\s]*[-=+@])", "", text)
