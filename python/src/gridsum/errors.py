"""What can go wrong."""

from collections.abc import Iterable
from difflib import get_close_matches


class Error(Exception):
    """The base of this package's errors."""


class Invalid(Error):
    """Something is malformed, or does not verify."""


class Unavailable(Error):
    """No operator gave an answer that verifies. The message says what each did instead."""


class Stale(Unavailable):
    """What was fetched may be out of date: too few operators showed that nothing has come after it."""


class UnknownDistrict(Error, ValueError):
    """The signed totals of that time have no district of this name."""

    def __init__(self, name: str, known: Iterable[str]) -> None:
        by_folded = {each.casefold(): each for each in known}
        nearest = get_close_matches(name.casefold(), by_folded, n=1)
        hint = f"is it {by_folded[nearest[0]]!r}?" if nearest else "totals() lists them all"
        super().__init__(f"there is no district {name!r}; {hint}")


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Invalid(otherwise)
