"""What can go wrong."""


class Error(Exception):
    """The base of this package's errors."""


class Invalid(Error):
    """Something is malformed, or does not verify."""


class Unavailable(Error):
    """No operator gave an answer that verifies. The message says what each did instead."""


class Stale(Unavailable):
    """What was fetched may be out of date: too few operators showed that nothing has come after it."""


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Invalid(otherwise)
