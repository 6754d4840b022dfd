"""Which sums may be opened. Only vouched meters give cover, since the utility can invent all others."""

from collections.abc import Sequence

from .committee import Refusal, Terms
from .errors import require
from .totals import Refused, Statement


def verify_statement(terms: Terms, statement: Statement) -> None:
    """As much of the rule as one statement shows by its own figures."""
    require(statement.vouched <= statement.counted <= statement.enrolled, "its counts of meters cannot be true")
    require(statement.vouched <= statement.size, "it counts more vouched meters than its size")
    if statement.district is not None:
        _verify_outcome(statement, _refusal(terms, statement))
    elif isinstance(statement.outcome, Refused):
        require(statement.counted == 0, "it is refused, but claims to cover meters")
    else:
        require(statement.vouched >= terms.meters_min, "it is published, but covers too few vouched meters")


def verify_system(terms: Terms, system: Statement, districts: Sequence[Statement]) -> list[Statement]:
    """Returns the districts that the system's total covers."""
    covered = [district for district in districts if _refusal(terms, district) is None]
    pool = [each for each in districts if _refusal(terms, each) and each.size > 0 and _has_coverage(terms, each)]
    if sum(district.vouched for district in pool) >= terms.meters_min:
        covered += pool

    if covered:
        _verify_outcome(system, None)
    else:
        too_few = sum(district.vouched for district in districts) < terms.meters_min
        _verify_outcome(system, "too_few_meters" if too_few else "low_coverage")
    system.verify_figures(
        counted=sum(district.counted for district in covered),
        vouched=sum(district.vouched for district in covered),
        enrolled=sum(district.enrolled for district in districts),
        size=sum(district.size for district in districts),
    )
    return covered


def _refusal(terms: Terms, district: Statement) -> Refusal | None:
    if district.vouched < terms.meters_min:
        return "too_few_meters"
    return None if _has_coverage(terms, district) else "low_coverage"


def _has_coverage(terms: Terms, district: Statement) -> bool:
    return 100 * district.vouched >= terms.coverage_min_percent * district.size


def _verify_outcome(statement: Statement, refusal: Refusal | None) -> None:
    if isinstance(statement.outcome, Refused):
        require(refusal is not None, "it is refused, but must be published")
        require(refusal == statement.outcome.reason, f"the reason for its refusal must be {refusal}")
    else:
        require(refusal is None, f"it is published, but must be refused ({refusal})")
