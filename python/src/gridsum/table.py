"""Verified statements as a pandas table, with the columns of the HTTP API's rows."""

from collections.abc import Iterable, Sequence

import numpy as np
import pandas as pd

from .committee import Schedule
from .totals import Row


def tabulate(schedule: Schedule, intervals: Iterable[tuple[int, Sequence[Row]]]) -> pd.DataFrame:
    numbers: list[int] = []
    columns: list[list[object]] = [[] for _ in range(5)]
    for interval, rows in intervals:
        numbers += [interval] * len(rows)
        for column, cells in zip(columns, zip(*rows, strict=True), strict=False):
            column += cells
    district, net_wh, refusal, counted, enrolled = columns
    number = np.array(numbers, dtype="int64")
    start_ms = schedule.start_ms(0) + number * schedule.interval_ms
    return pd.DataFrame(
        {
            "interval": number,
            "start_utc": utc(start_ms),
            "end_utc": utc(start_ms + schedule.interval_ms),
            "district": pd.Series(district, dtype="string"),
            # Nullable integers: a refusal is not zero, and a float would not be exact.
            "net_wh": pd.Series(net_wh, dtype=object).astype("Int64"),
            "refusal": pd.Series(refusal, dtype="string"),
            "counted_meters": np.array(counted, dtype="int64"),
            "enrolled_meters": np.array(enrolled, dtype="int64"),
        }
    )


def utc(times_ms: np.typing.ArrayLike) -> pd.DatetimeIndex:
    return pd.DatetimeIndex(np.asarray(times_ms, dtype="int64").astype("datetime64[ms]"), tz="UTC")
