"""What all enrolled meters probably used, when a total lacks some of them. The rule is in docs/reading.md.

It is arithmetic on rows that have been verified. Nobody signs an estimate.
"""

from collections.abc import Iterable
from itertools import chain

import numpy as np
import pandas as pd

from .amendments import Amendment, RosterChange
from .roster import MeterClass, Roster

_LOW_PERCENT = 90
_MARGIN_FACTOR = 3
_MARGIN_MIN_WH = 1500
_MEAN_MAX_WH = 4096


def with_industry(roster: Roster, later: Iterable[Amendment]) -> set[str]:
    """The districts that have an industrial meter in a roster, or get one by these amendments."""
    rows = ((district.name, row) for district in roster.districts for row in district.meters.values())
    added = (row for each in later if isinstance(each.change, RosterChange) for row in each.change.enrol)
    return {name for name, row in chain(rows, added) if row.meter_class is MeterClass.INDUSTRIAL}


def with_estimates(table: pd.DataFrame, homes_only: "bool | pd.Series[bool]") -> pd.DataFrame:
    """Adds `estimate_wh` and `estimate_margin_wh`. A system's row needs the rows of all its districts."""
    counted, enrolled = table.counted_meters, table.enrolled_meters
    missing, is_system = enrolled - counted, table.district.isna()
    # A district that is too small is in no total, but its meters are heard, and that is no outage.
    heard = counted.where(~is_system, 0).groupby(table.interval).transform("sum").where(is_system, 0)
    is_low = 100 * counted.clip(lower=heard) < _LOW_PERCENT * enrolled
    has_total = table.net_wh.notna()
    # A refused district is taken at the system's mean.
    mean = table.net_wh.astype("float64") / counted
    mean = mean.fillna(mean.where(is_system).groupby(table.interval).transform("max"))
    is_withheld = is_low | ((missing > 0) & (mean.abs() > _MEAN_MAX_WH))

    def of_districts(column: pd.Series, which: pd.Series) -> pd.Series:
        """In the system's row, the sum over these of its districts. Elsewhere, 0."""
        return column.where(which & ~is_system, 0).groupby(table.interval).transform("sum").where(is_system, 0)

    rest = missing - of_districts(missing, has_total)
    added = of_districts(np.floor(mean * missing + 0.5), has_total) + np.floor(mean * rest + 0.5)
    by_chance = (_MARGIN_FACTOR * mean.abs()).clip(lower=_MARGIN_MIN_WH) * np.sqrt(missing * enrolled / counted)
    margin = np.ceil(by_chance) + of_districts(np.ceil((mean * missing).abs()), is_withheld)
    is_given = has_total & ~is_withheld
    # A total does not show industrial meters, and one of those can use as much as a thousand homes.
    has_margin = is_given & ((missing == 0) | homes_only)
    return table.assign(
        estimate_wh=table.net_wh + added.where(is_given).astype("Int64"),
        estimate_margin_wh=margin.where(has_margin).astype("Int64"),
    )
