"""What all enrolled meters probably used, when a total lacks some of them. The rule is in docs/api.md.

It is arithmetic on rows that have been verified. Nobody signs an estimate.
"""

import numpy as np
import pandas as pd

_LOW_PERCENT = 90
_MARGIN_FACTOR = 3
_MARGIN_MIN_WH = 1500
_MEAN_MAX_WH = 4096


def with_estimates(table: pd.DataFrame) -> pd.DataFrame:
    """Adds `estimate_wh` and `estimate_margin_wh`. A system's row needs the rows of all its districts."""
    counted, enrolled = table.counted_meters, table.enrolled_meters
    missing, is_low, is_system = enrolled - counted, 100 * counted < _LOW_PERCENT * enrolled, table.district.isna()
    mean = table.net_wh.astype("float64") / counted
    is_given = table.net_wh.notna() & ~is_low & ((missing == 0) | (mean.abs() <= _MEAN_MAX_WH))

    by_chance = (_MARGIN_FACTOR * mean.abs()).clip(lower=_MARGIN_MIN_WH) * np.sqrt(missing * enrolled / counted)
    in_outages = missing.where(is_low & ~is_system, 0).groupby(table.interval).transform("sum").where(is_system, 0)
    added, margin = np.floor(mean * missing + 0.5), np.ceil(by_chance + in_outages * mean.abs())
    return table.assign(
        estimate_wh=table.net_wh + pd.Series(added).where(is_given).astype("Int64"),
        estimate_margin_wh=pd.Series(margin).where(is_given).astype("Int64"),
    )
