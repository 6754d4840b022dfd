"""Proves the arithmetic of narrow.rs, which 32-bit meters use, as transcribed by hand into linear arithmetic.

A product's sixteen words are taken as any sixteen. They are exact, since `a b + c + d` always fits two words.
"""

import hashlib

import z3

from ..check import Failure
from .tracing import FIELD
from .vectors import P

WORD = 2**32

# Of the source that was transcribed, without its comments and spaces.
TRANSCRIBED = "62cdfe428b841cd7"


def check_transcription():
    lines = (line.partition("//")[0] for line in (FIELD / "narrow.rs").read_text().splitlines())
    digest = hashlib.sha256("".join("".join(lines).split()).encode()).hexdigest()[:16]
    if digest != TRANSCRIBED:
        raise Failure(f"narrow.rs has changed; change formal/limbs/narrow.py with it, and set TRANSCRIBED to {digest}")


def add(proof):
    fold(proof, factor=1)


def mul(proof):
    fold(proof, factor=38)


def fold(proof, factor):
    low, high, words = proof.words(), proof.words(), []
    top, rest = proof.split(low[7] + factor * high[7], 2**31)
    carry = 19 * top
    proof.require(carry < WORD)
    for index in range(7):
        total = factor * high[index] + low[index] + carry
        proof.require(total < WORD * WORD)
        carry, word = proof.split(total, WORD)
        words.append(word)
    words.append(rest + carry)
    proof.require(words[7] < WORD)
    proof.require(value(words) == value(low) + factor * value(high) - top * P)


def sub(proof):
    a, b, words = proof.words(), proof.words(), []
    top, rest = proof.split(a[7] - b[7] - 2, 2**31)
    carry = 19 * top
    for index in range(7):
        carry, word = proof.split(carry + a[index] - b[index], WORD)
        words.append(word)
    words.append(rest + carry + 2)
    proof.require(carry + 2 >= 0)
    proof.require(words[7] < WORD)
    proof.require(value(words) == value(a) - value(b) - top * P)


def to_bytes(proof):
    a = proof.words()
    # Adding zero does this, as `fold` has shown.
    top, _ = proof.split(a[7], 2**31)
    folded = value(a) - top * P
    too_large, less_p = proof.split(folded + 19, 2**255)
    proof.require(z3.Or(too_large == 0, too_large == 1))
    least = z3.If(too_large == 1, less_p, folded)
    proof.require(z3.And(least >= 0, least < P, least == value(a) - (top + too_large) * P))


OPERATIONS = [add, sub, mul, to_bytes]


def value(words):
    return sum(word * WORD**index for index, word in enumerate(words))


class Proof:
    def __init__(self):
        self.known = []

    def words(self):
        """Any eight words."""
        words = [z3.FreshInt() for _ in range(8)]
        self.known += [z3.And(word >= 0, word < WORD) for word in words]
        return words

    def split(self, number, modulus):
        """The quotient, rounded down, and the remainder."""
        quotient, remainder = z3.FreshInt(), z3.FreshInt()
        self.known += [number == quotient * modulus + remainder, remainder >= 0, remainder < modulus]
        return quotient, remainder

    def require(self, claim):
        if z3.Solver().check(*self.known, z3.Not(claim)) != z3.unsat:
            raise Failure(f"it cannot be shown that {claim}")


def prove(operation):
    operation(Proof())
