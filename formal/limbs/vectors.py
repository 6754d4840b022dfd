"""Proves a traced operation: no instruction wraps or drops a bit, the bounds are restored, and the value is right.

Each result is kept as a range, and as an exact polynomial in the inputs' limbs. Where a number is split, its high
part becomes a new unknown, and its low part the rest. The operation is right if its polynomial differs from the
expected one by a multiple of p in every coefficient, for then those unknowns do not matter.
"""

from collections import Counter
from dataclasses import dataclass

import z3

from ..check import Failure

P = 2**255 - 19

# For each form, as its source states them: the bit at which each limb starts, and the most that it holds.
FORMS = {
    "ifma": [(51 * limb, 2**51 + 2**15 - 1) for limb in range(5)],
    "avx2": [((51 * limb + 1) // 2, 2 ** (26 - limb % 2) + 2**16 - 1) for limb in range(10)],
}


def prove(operation):
    form, values = FORMS[operation.form], Bounds()
    limbs = evaluate(operation, values)
    require(all(limb.most <= most for limb, (_, most) in zip(limbs, form, strict=True)), "a limb may exceed its bound")
    if operation.name == "least":
        return prove_least(operation)
    a, b = (whole([values.input(name, index, most) for index, (_, most) in enumerate(form)], form) for name in "ab")
    loose = {"loose_sums": (a + b) * (a + b), "loose_differences": (a - b) * (b - a)}
    expected = {"add": a + b, "sub": a - b, "mul": a * b, "square": a * a, **loose}[operation.name]
    error = whole(limbs, form) - expected
    require(all(coefficient % P == 0 for coefficient in error.terms.values()), "the value is wrong modulo p")


def prove_least(operation):
    """Being the least residue is no identity of polynomials. But this operation is linear, so Z3 can decide it."""
    form, values = FORMS[operation.form], Integers()
    limbs = evaluate(operation, values)
    a = [values.input("a", index, most) for index, (_, most) in enumerate(form)]
    is_wrong = whole(limbs, form) != whole(a, form) % P
    require(z3.Solver().check(*values.assumptions, is_wrong) == z3.unsat, "it is not the least residue")


def evaluate(operation, values):
    """Runs the instructions on either kind of value below, and returns the limbs of the answer."""
    results, constants = {}, {}
    for number, name, *operands in operation.instructions:
        match name, operands:
            case "input", (which, limb):
                result = values.input(which, int(limb), FORMS[operation.form][int(limb)][1])
            case "constant", (text,):
                constants[number] = int(text)
                result = values.constant(int(text))
            case "add", (a, b):
                result = results[a] + results[b]
            case "subtract", (a, b):
                result = results[a] - results[b]
            case "mask", (a, mask):
                bits = constants[mask].bit_length()
                require(constants[mask] == 2**bits - 1, "a mask is not a run of low bits")
                result, _ = values.split(results[a], bits)
            case "shift_right", (a, bits):
                _, result = values.split(results[a], int(bits))
            case "shift_left", (a, bits):
                result = results[a] * 2 ** int(bits)
            case "multiply_32", (a, b):
                result = values.fit(results[a], 32) * values.fit(results[b], 32)
            case "add_low_52" | "add_high_52", (total, a, b):
                low, high = values.split(values.fit(results[a], 52) * values.fit(results[b], 52), 52)
                result = results[total] + (low if name == "add_low_52" else high)
            case _:
                raise Failure(f"the instruction {name} is unknown")
        results[number] = values.fit(result, 64)
    return [results[number] for number in operation.limbs]


def whole(limbs, form):
    first, *others = (limb * 2**start for limb, (start, _) in zip(limbs, form, strict=True))
    return sum(others, first)


@dataclass
class Bounded:
    least: int
    most: int
    # The coefficient of each product of unknowns.
    terms: dict

    def __add__(self, other):
        terms = Counter(self.terms)
        terms.update(other.terms)
        return Bounded(self.least + other.least, self.most + other.most, terms)

    def __sub__(self, other):
        return self + other * -1

    def __mul__(self, other):
        other = Bounds.constant(other) if isinstance(other, int) else other
        terms = Counter()
        for unknowns, coefficient in self.terms.items():
            for other_unknowns, other_coefficient in other.terms.items():
                terms[tuple(sorted(unknowns + other_unknowns))] += coefficient * other_coefficient
        corners = [a * b for a in (self.least, self.most) for b in (other.least, other.most)]
        return Bounded(min(corners), max(corners), terms)


class Bounds:
    """Values as ranges and polynomials."""

    def __init__(self):
        self.high_parts = {}

    def input(self, name, limb, most):
        return Bounded(0, most, {(f"{name}{limb}",): 1})

    @staticmethod
    def constant(number):
        return Bounded(number, number, {(): number})

    def split(self, value, bits):
        """The low bits, and the rest. Equal polynomials get the same unknown, however often they are split."""
        key = (frozenset(term for term in value.terms.items() if term[1]), bits)
        unknown = self.high_parts.setdefault(key, f"high{len(self.high_parts)}")
        high = Bounded(value.least >> bits, value.most >> bits, {(unknown,): 1} if value.most >> bits else {})
        return Bounded(0, min(value.most, 2**bits - 1), (value - high * 2**bits).terms), high

    def fit(self, value, bits):
        require(value.least >= 0 and value.most < 2**bits, f"a number may not fit {bits} bits")
        return value


class Integers:
    """Values as Z3's integers. `Bounds` has already shown that they all fit."""

    def __init__(self):
        self.assumptions = []

    def input(self, name, limb, most):
        value = z3.Int(f"{name}{limb}")
        self.assumptions += [value >= 0, value <= most]
        return value

    def constant(self, number):
        return z3.IntVal(number)

    def split(self, value, bits):
        return value % 2**bits, value / 2**bits

    def fit(self, value, bits):
        return value


def require(holds, otherwise):
    if not holds:
        raise Failure(otherwise)
