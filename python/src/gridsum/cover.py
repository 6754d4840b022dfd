"""Which sums may be opened.

It works on plain rows, and calls no function for each, because a month has a million.
"""

from collections.abc import Sequence
from typing import Final

from .committee import Refusal, Terms
from .errors import Invalid
from .totals import Row, verify_figures

_REFUSAL: Final = 2
_COUNTED: Final = 3
_ENROLLED: Final = 4

RULE_VERSION: Final = 3


class Breach(Invalid):
    """A statement of this district, or the system's, breaks the rule."""

    def __init__(self, district: str | None, how: str) -> None:
        super().__init__(how)
        self.district = district


def verify_alone(terms: Terms, rows: Sequence[Row]) -> None:
    """As much of the rule as each statement shows by its own figures."""
    meters_min, percent = terms.meters_min, terms.coverage_min_percent
    for district, _, refusal, counted, enrolled in rows:
        if counted > enrolled:
            raise Breach(district, "its counts of meters cannot be true")
        if district is not None:
            due: Refusal | None = "low_coverage" if 100 * counted < percent * enrolled else None
            due = "too_few_meters" if counted < meters_min else due
            if refusal != due and refusal != "disowned":
                raise Breach(district, _wrong_outcome(refusal, due))
        elif refusal == "disowned":
            raise Breach(district, "only a district can be refused for disowned meters")
        elif refusal and counted > 0:
            raise Breach(district, "it is refused, but claims to cover meters")
        elif not refusal and counted < meters_min:
            raise Breach(district, "it is published, but covers too few meters")


def verify_system(terms: Terms, system: Row, districts: Sequence[Row]) -> list[Row]:
    """Returns the districts that the system's total covers. They must have passed `verify_alone`."""
    covered = [row for row in districts if row[_REFUSAL] is None]
    refused = (row for row in districts if row[_REFUSAL] not in (None, "disowned"))
    pool = [
        row
        for row in refused
        if row[_ENROLLED] > 0 and 100 * row[_COUNTED] >= terms.coverage_min_percent * row[_ENROLLED]
    ]
    if sum(row[_COUNTED] for row in pool) >= terms.meters_min:
        covered += pool

    due: Refusal | None = None
    if not covered:
        due = "too_few_meters" if sum(row[_COUNTED] for row in districts) < terms.meters_min else "low_coverage"
    if system[_REFUSAL] != due:
        raise Breach(None, _wrong_outcome(system[_REFUSAL], due))
    verify_figures(
        system,
        counted=sum([row[_COUNTED] for row in covered]),
        enrolled=sum([row[_ENROLLED] for row in districts]),
    )
    return covered


def _wrong_outcome(given: Refusal | None, due: Refusal | None) -> str:
    if given is None:
        return f"it is published, but must be refused ({due})"
    return f"the reason for its refusal must be {due}" if due else "it is refused, but must be published"
