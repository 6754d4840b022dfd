"""Plain dates, and totals added up by the local hour, day or month. An interval belongs where it starts."""

import re
from bisect import bisect_left
from datetime import UTC, date, datetime, timedelta
from datetime import time as time_of_day
from functools import cache
from importlib.resources import files
from typing import Literal
from zoneinfo import ZoneInfo

import pandas as pd

from .committee import Schedule
from .table import utc

Time = datetime | date | str
Per = Literal["hour", "day", "month"]

_HOUR_S = 3600
_MILLION = 1_000_000
# The forms that the command and the API take. Of others pandas guesses the month, and it turns the sign in "UTC+2".
_ISO_TIME = re.compile(
    r"""(?P<year>\d{4})(?P<dash>-?)(?P<month>\d\d)(?P=dash)(?P<day>\d\d)
    ([T ](?P<hour>\d\d)
      ((?P<colon>:?)(?P<minute>\d\d)((?P=colon)(?P<second>[0-5]\d|60)([.,](?P<fraction>\d{1,9}))?)?)?
      ((?P<offset>Z|[+-]\d\d((?P<mark>:?)[0-5]\d((?P=mark)[0-5]\d)?)?)(\[([A-Z._][\w./+-]*|[+-]\d\d(:?\d\d)?)\])?)?
    )?""",
    re.ASCII | re.IGNORECASE | re.VERBOSE,
)


@cache
def zone_named(name: str) -> ZoneInfo:
    """By the rules of the package `tzdata`. The machine's own may be older than those in the programs."""
    names = {each.lower(): each for each in (files("tzdata") / "zones").read_text().split()}
    if (key := names.get(name.lower())) is None:
        raise ValueError(f"{name!r} is no time zone's name, as 'Europe/Amsterdam' is")
    with (files("tzdata") / "zoneinfo" / key).open("rb") as rules:
        return ZoneInfo.from_file(rules, key=key)


def to_ms(time: Time, zone: ZoneInfo | None) -> int:
    """Milliseconds since the Unix epoch, rounded up, which keeps both "at or after" and "before" true."""
    timestamp = _parse(time) if isinstance(time, str) else pd.Timestamp(time)
    if timestamp.tzinfo is None:
        if zone is None:
            raise ValueError(f"{time!r} has no time zone; add tz='Europe/Amsterdam', tz='UTC' or the like")
        timestamp = pd.Timestamp(timestamp.to_pydatetime().replace(tzinfo=zone).astimezone(UTC))
    return int(timestamp.tz_convert("UTC").ceil("ms").as_unit("ms").asm8.astype("int64"))


def _parse(text: str) -> pd.Timestamp:
    """A leap second counts as the one before, and an offset overrules a zone in brackets."""
    if not (match := _ISO_TIME.fullmatch(text)):
        raise ValueError(f"{text!r} is not a date like 2027-01-31, or a time like 2027-01-31T18:00+01:00")
    parts = match.groupdict("00")
    parts |= {"second": min(parts["second"], "59"), "offset": (match["offset"] or "").upper()}
    local = pd.Timestamp("{year}-{month}-{day}T{hour}:{minute}:{second}.{fraction}".format_map(parts))
    return local.tz_localize(time_of_day.fromisoformat("00" + parts["offset"]).tzinfo)


def around(per: Per, zone: ZoneInfo, time_ms: int) -> tuple[int, int, str]:
    """The start, the end and the name of the period that holds a moment."""
    local = datetime.fromtimestamp(time_ms // 1000, zone)
    if per == "hour":
        start, end = _hour_around(zone, local)
        return 1000 * start, 1000 * end, datetime.fromtimestamp(start, zone).isoformat(timespec="minutes")
    first = datetime(local.year, local.month, local.day if per == "day" else 1, tzinfo=zone)
    after = first + timedelta(days=1) if per == "day" else (first + timedelta(days=31)).replace(day=1)
    name = f"{first:%Y-%m-%d}" if per == "day" else f"{first:%Y-%m}"
    return 1000 * int(first.timestamp()), 1000 * int(after.timestamp()), name


def _hour_around(zone: ZoneInfo, local: datetime) -> tuple[int, int]:
    """Its start and end in seconds. A change of the clocks within an hour cuts it short."""
    now = int(local.timestamp())
    start = now - 60 * local.minute - local.second

    def is_changed(second: int) -> bool:
        return datetime.fromtimestamp(second, zone).utcoffset() != datetime.fromtimestamp(start, zone).utcoffset()

    hour = range(start, start + _HOUR_S)
    change = start + bisect_left(hour, True, key=is_changed) if is_changed(hour[-1]) else hour.stop
    return (change, hour.stop) if change <= now else (start, change)


def add_up(table: pd.DataFrame, schedule: Schedule, per: Per, zone: ZoneInfo) -> pd.DataFrame:
    """The columns are those of the HTTP API's `/v1/energy`."""
    periods = {each: around(per, zone, schedule.start_ms(int(each))) for each in table.interval.unique()}
    is_published = table.net_wh.notna()
    # In whole millionths, so that every implementation rounds alike.
    coverage = table.counted_meters * _MILLION // table.enrolled_meters.clip(lower=1)
    parts = {
        "start_ms": table.interval.map({each: start_ms for each, (start_ms, _, _) in periods.items()}),
        "district": table.district,
        "wh": table.net_wh,
        "coverage": coverage.where(is_published, 0),
        "published": is_published.astype("int64"),
        "refused": (~is_published).astype("int64"),
    }
    sums = pd.DataFrame(parts).groupby(["start_ms", "district"], dropna=False).sum().reset_index()
    end_ms = sums.start_ms.map({start: end for start, end, _ in periods.values()}).astype("int64")
    # Those before the committee's first count too, so its first day is not taken for a whole one.
    zero_ms, interval_ms = schedule.start_ms(0), schedule.interval_ms
    intervals = (zero_ms - sums.start_ms.astype("int64")) // interval_ms - (zero_ms - end_ms) // interval_ms
    return pd.DataFrame(
        {
            "period": sums.start_ms.map({start: name for start, _, name in periods.values()}).astype("string"),
            "start_utc": utc(sums.start_ms),
            "end_utc": utc(end_ms),
            "district": sums.district,
            "net_wh": sums.wh.where(sums.published == intervals),
            "partial_wh": sums.wh.where(sums.published > 0),
            "coverage": sums.coverage // intervals / _MILLION,
            "intervals": intervals,
            "published_intervals": sums.published,
            "refused_intervals": sums.refused,
        }
    )
