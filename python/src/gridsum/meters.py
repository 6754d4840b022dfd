"""A meter's id as people write it, and the number by which the protocol knows it. See docs/wire-format.md."""

import re
from itertools import accumulate
from math import prod
from string import ascii_uppercase, digits

_EITHER = digits + ascii_uppercase
_SHAPES = [
    *([_EITHER] * length for length in range(2, 11)),
    *(
        [ascii_uppercase] * letters + [digits] * (length - letters)
        for letters, longest in ((1, 17), (2, 16), (3, 16), (4, 15))
        for length in range(11, longest + 1)
    ),
    [digits, *[ascii_uppercase] * 3, _EITHER, _EITHER, *[digits] * 8],
]
_FIRSTS = list(accumulate((prod(map(len, shape)) for shape in _SHAPES), initial=17 * 10**18))


def meter_number(meter: str) -> int:
    """The number of a meter with an id such as `E0043007052870318`, as receipts and the API's JSON give it."""
    if re.fullmatch("[0-9]{1,40}", meter) and int(meter) < 2**64:
        return int(meter)
    if meter.isascii() and (number := _lettered(meter.upper())) is not None:
        return number
    raise ValueError(f"{meter!r} is not a meter id")


def meter_id(number: int) -> str:
    """The id of the meter with this number."""
    for shape, first, end in zip(_SHAPES, _FIRSTS, _FIRSTS[1:], strict=False):
        if first <= number < end:
            index, meter = number - first, ""
            for alphabet in reversed(shape):
                index, place = divmod(index, len(alphabet))
                meter = alphabet[place] + meter
            if _lettered(meter) == number:
                return meter
    return str(number)


def _lettered(meter: str) -> int | None:
    if meter.isdigit() or meter.isalpha():
        return None
    for shape, first in zip(_SHAPES, _FIRSTS, strict=False):
        if len(shape) == len(meter) and all(map(str.__contains__, shape, meter)):
            index = 0
            for alphabet, character in zip(shape, meter, strict=True):
                index = index * len(alphabet) + alphabet.index(character)
            return first + index
    return None
