"""Verified statements as a pandas table, with the columns of the HTTP API's rows."""

from collections.abc import Iterable
from datetime import datetime

import pandas as pd

from .committee import Schedule
from .totals import Published, Statement

Time = datetime | str

_COLUMNS = {
    "interval": "int64",
    "start_utc": "datetime64[ms, UTC]",
    "end_utc": "datetime64[ms, UTC]",
    "district": "string",
    # Nullable integers: a refusal is not zero, and a float would not be exact.
    "net_wh": "Int64",
    "refusal": "string",
    "counted_meters": "int64",
    "enrolled_meters": "int64",
}


def tabulate(schedule: Schedule, statements: Iterable[tuple[int, Statement]]) -> pd.DataFrame:
    rows = [_row(schedule, interval, statement) for interval, statement in statements]
    return pd.DataFrame(rows, columns=list(_COLUMNS), dtype=object).astype(_COLUMNS)


def to_ms(time: Time) -> int:
    """Milliseconds since the Unix epoch, rounded up, which keeps both "at or after" and "before" true."""
    timestamp = pd.Timestamp(time)
    if timestamp.tzinfo is None:
        raise ValueError(f"{time!r} has no time zone; write it like '2027-01-01T00:00Z'")
    return int(timestamp.tz_convert("UTC").ceil("ms").as_unit("ms").asm8.astype("int64"))


def _row(schedule: Schedule, interval: int, statement: Statement) -> tuple[object, ...]:
    start, end = (pd.Timestamp(schedule.start_ms(each), unit="ms", tz="UTC") for each in (interval, interval + 1))
    outcome = statement.outcome
    net_wh, refusal = (outcome.wh, None) if isinstance(outcome, Published) else (None, outcome.reason)
    return interval, start, end, statement.district, net_wh, refusal, statement.counted, statement.enrolled
