"""Districts added up into feeders, substations and regions. The file and the columns are those of docs/reading.md."""

import csv
import io
import re
from collections.abc import Iterator
from itertools import chain
from os import PathLike
from pathlib import Path
from unicodedata import normalize
from zoneinfo import ZoneInfo

import pandas as pd

from .committee import Schedule
from .errors import UnknownDistrict
from .periods import Per, add_up

_LEVELS = ("region", "area", "substation", "feeder")
# Each area would name the same districts that are in none, so it names only so many.
_UNPLACED_NAMED_MAX = 20
_NAME_BYTES_MAX = 256
# What databases, spreadsheets, R and Python write for no value.
_NO_VALUES = frozenset(
    ["null", "(null)", "<null>", "[null]", "\\n", "na", "<na>", "n/a", "n.a.", "#n/a", "#nv", "nan"]
    + ["none", "nil", "undefined", "-", "--", "?", "#null!", "#ref!", "#value!", "#name?", "#div/0!", "#num!"]
)

_Area = tuple[str, str]
"""A level and a name."""


class Areas:
    """A tree of areas, from CSV with the column `district`, and any of `feeder`, `substation`, `area` and `region`."""

    def __init__(self, file: str | PathLike[str]) -> None:
        try:
            members, parents = _read(Path(file).read_text(encoding="utf-8-sig"))
        except UnicodeError:
            raise ValueError(f'cannot use {file}: save it as "CSV UTF-8"') from None
        except (ValueError, csv.Error) as error:
            raise ValueError(f"cannot use {file}: {error}") from None
        ordered = sorted(parents, key=lambda area: (_LEVELS.index(area[0]), area[1]))
        numbers = {area: number for number, area in enumerate(ordered)}
        # Until the last step an area is known by its number, since two levels may share a name.
        self._members = pd.DataFrame([(name, numbers[area]) for name, area in members], columns=["name", "number"])
        rows = [(area[1], area[0], parent[1] if (parent := parents[area]) else None) for area in ordered]
        self._areas = pd.DataFrame(rows, columns=["district", "level", "parent"], dtype="string")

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
        refused["start_utc"] = starts.take(starts.get_indexer(pd.Index(refused.start_utc), method="pad"))
        return self._named(table, refused, "start_utc")

    def _sums(self, districts: pd.DataFrame) -> tuple[pd.DataFrame, pd.DataFrame]:
        """The areas' rows, and a row for each district that one of them lacks.

        A district that is in no area may belong to any, so no area is whole in an interval that has one.
        """
        names = {name: normalize("NFC", name) for name in districts.district.dropna().unique()}
        if names and (unknown := set(self._members["name"]) - set(names.values())):
            raise UnknownDistrict(min(unknown), names)
        named = districts.dropna(subset="district").assign(name=lambda it: it.district.map(names).astype(str))
        parts = named.merge(self._members, on="name")
        unplaced = named[~named["name"].isin(self._members["name"]) & (named.enrolled_meters > 0)]
        unplaced = unplaced.sort_values("district").groupby("interval").head(_UNPLACED_NAMED_MAX)
        groups = parts.assign(summed=parts.counted_meters.where(parts.net_wh.notna(), 0)).groupby(
            ["interval", "start_utc", "end_utc", "number"]
        )
        partial_wh, refusal = groups["net_wh"].sum(min_count=1), groups["refusal"].first()
        is_short = refusal.index.get_level_values("interval").isin(unplaced.interval)
        refusal = refusal.mask(refusal.isna() & is_short, "low_coverage")
        figures = pd.DataFrame({"net_wh": partial_wh.where(refusal.isna()), "refusal": refusal})
        sums = figures.join(groups[["counted_meters", "enrolled_meters", "summed"]].sum()).assign(partial_wh=partial_wh)
        sums = sums.reset_index()
        lacking = [parts[parts.net_wh.isna()], unplaced.merge(sums[["interval", "number"]], on="interval")]
        return sums.rename(columns={"number": "district"}), pd.concat(lacking, ignore_index=True)

    def _named(self, table: pd.DataFrame, refused: pd.DataFrame, time: str) -> pd.DataFrame:
        refused = refused.drop_duplicates([time, "number", "district"]).sort_values("district")
        missing = refused.groupby([time, "number"])["district"].agg("; ".join)
        missing = missing.reindex(pd.MultiIndex.from_frame(table[[time, "district"]])).reset_index(drop=True)
        areas = self._areas.iloc[table.district].reset_index(drop=True)
        return table.drop(columns="summed", errors="ignore").assign(
            district=areas.district, level=areas.level, parent=areas.parent, missing=missing.astype("string")
        )


def _read(text: str) -> tuple[list[tuple[str, _Area]], dict[_Area, _Area | None]]:
    """Each district with each of its areas, and each area's parent."""
    rows = _rows(text)
    _, header = next(rows, (1, []))
    header = [re.sub(r"[\W_]", "", cell).lower() for cell in header]
    levels = [level for level in _LEVELS if level in header]
    if not levels or any(header.count(name) != 1 for name in ("district", *levels)):
        raise ValueError("the first row must name `district`, and any of feeder, substation, area and region, once")
    width = max(at for at, cell in enumerate(header, start=1) if cell)
    members: list[tuple[str, _Area]] = []
    parents: dict[_Area, _Area | None] = {}
    spellings: dict[_Area, str] = {}
    seen = set()
    for line, row in rows:
        if len(row) < width or any(row[width:]):
            raise ValueError(f"line {line}: the row has {len(row)} values, and the header {width}")
        cells, parent = dict(zip(header, row, strict=False)), None
        if (district := cells["district"]) in seen:
            raise ValueError(f"line {line}: {district!r} has an area already")
        seen.add(district)
        for area in ((level, cells[level]) for level in levels if cells[level]):
            level, name = area
            if name.lower() in _NO_VALUES:
                raise ValueError(f"line {line}: {name!r} stands for no value; fill it in, or write the name out")
            if len(name.encode()) > _NAME_BYTES_MAX:
                raise ValueError(f"line {line}: a name has at most {_NAME_BYTES_MAX} bytes")
            if (first := spellings.setdefault((level, "".join(name.lower().split())), name)) != name:
                raise ValueError(f"line {line}: {name!r} and {first!r} differ only by case or spaces")
            if parents.setdefault(area, parent) != parent:
                raise ValueError(f"line {line}: {level} {name!r} is in another area above; give each its own name")
            members.append((district, area))
            parent = area
        if not district or parent is None:
            raise ValueError(f"line {line}: give a district and an area")
    if not members:
        raise ValueError("it names no district")
    return members, parents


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
