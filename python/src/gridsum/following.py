"""Each interval's totals, as they are published."""

import logging
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import TypeVar

from . import clock
from .errors import Stale, Unavailable
from .source import Source

T = TypeVar("T")
log = logging.getLogger("gridsum")

_POLL_S = 0.2
_POLL_OVERDUE_S = 2.0
# With each new interval, so many of those that could not be had are asked for again, in turn.
_RETRIES_MAX = 96
# A committee mends by itself what is a notice old. An interval is waited for during two notices, and at least these.
_AWAITED_INTERVALS_MIN = 24


def follow(source: Source, read: Callable[[int], T], after: int | None, patience_s: float | None) -> Iterator[T]:
    """`read` raises `Unavailable` for an interval that cannot be had.

    One that is not there is passed over for now. But a reader that resumes `after` an interval knows of no gap
    before it, so that one is given its intervals in order.
    """
    wanted = None if after is None else after + 1
    passed_over = deque(() if after is None else _gaps_before(source, after))
    while True:
        latest = _wait_for(source, wanted or 0, patience_s)
        new = range(latest if wanted is None else wanted, latest + 1)
        again = [passed_over.popleft() for _ in range(min(len(passed_over), _RETRIES_MAX))]
        for interval in (*again, *new):
            is_awaited = after is not None and interval in new
            if (totals := _insist(source, read, interval, is_awaited, patience_s)) is not None:
                yield totals
                continue
            if interval in new:
                log.warning("interval %d is passed over: it is unpublished", interval)
            passed_over.append(interval)
        wanted = latest + 1


def _gaps_before(source: Source, after: int) -> list[int]:
    """Intervals that are still unpublished, so that an earlier run, which had `after`, must have passed them over."""
    recent = range(max(0, after - _RETRIES_MAX), after + 1)
    try:
        source.follow_epochs()
        found = source.statements(None, recent, allow_gaps=True)
    except Unavailable as error:
        log.warning("cannot look for gaps before interval %d: %s", after, error)
        return []
    return [it for it in recent if it not in found and source.lacks(it)] if after in found else []


def _insist(
    source: Source, read: Callable[[int], T], interval: int, is_awaited: bool, patience_s: float | None
) -> T | None:
    """A fault of the network may pass, so only the operators' word makes a gap."""
    failing_since = None
    while True:
        try:
            return read(interval)
        except Unavailable as error:
            awaited = max(2 * source.epochs.in_charge(interval).terms.notice_intervals, _AWAITED_INTERVALS_MIN)
            is_worth_waiting = is_awaited and not source.epochs.is_overdue(interval + awaited)
            if not is_worth_waiting and source.lacks(interval):
                return None
            if failing_since is None:
                failing_since = time.monotonic()
                log.warning("still trying to fetch interval %d: %s", interval, error)
            if patience_s is not None and time.monotonic() - failing_since >= patience_s:
                raise Stale(str(error)) from None
        time.sleep(_POLL_OVERDUE_S)
        source.follow_epochs()


def _wait_for(source: Source, interval: int, patience_s: float | None) -> int:
    """The latest interval, once that is this one or a later. Silence must not pass for "nothing new", so it warns."""
    schedule = source.epochs.in_charge(interval).terms.schedule
    while (left_ms := schedule.start_ms(interval + 1) + schedule.cutoff_ms - clock.now_ms()) > 0:
        time.sleep(min(1, left_ms / 1000))
    stale_since = None
    while True:
        try:
            source.follow_epochs()
            source.in_charge(latest := source.latest())
            if latest >= interval:
                return latest
        except Stale as error:
            if stale_since is None:
                stale_since = time.monotonic()
                log.warning("still waiting: %s", error)
            if patience_s is not None and time.monotonic() - stale_since >= patience_s:
                raise
        time.sleep(_POLL_S if stale_since is None else _POLL_OVERDUE_S)
