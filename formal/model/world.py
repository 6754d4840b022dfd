"""What is fixed before a run starts: who is honest, and what each report is."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass

import z3

from .logic import (
    ONE_SHORT_OF_A_QUORUM,
    ONE_SHORT_OF_WITNESSES,
    OPERATOR,
    QUORUM,
    REPORT,
    WITNESSES,
    And,
    Implies,
    Or,
    as_z3,
)


@dataclass
class Facts:
    # (operator) It follows the protocol, and keeps the log that it has synced.
    honest: Callable
    # (report) Its meter signed it.
    signed: Callable
    # (report) It has its meter's tickets. A hacked meter can ticket what it has not signed.
    ticketed: Callable
    # (report) Its value is in its class. No operator sees this by itself.
    in_range: Callable
    # (operator, report) The report's proof and commitments hold on that operator's shares.
    fits: Callable
    # (operator, report) A free choice, for the two actions whose outcome the rules leave open.
    arbitrary: Callable


class AnyCommittee:
    """A committee of any size 3f + 1, with any number of meters and reports.

    Nothing is counted here. A quorum is a thing of its own, and all that is known of it is in `formal.axioms`.
    """

    def __init__(self):
        self._sorts = {sort: z3.DeclareSort(sort.name) for sort in (OPERATOR, REPORT, QUORUM, WITNESSES)}
        self._meter = z3.Function("meter", self._sorts[REPORT], z3.DeclareSort("METER"))
        self._depth = 0
        self.facts = Facts(
            honest=self.relation("honest", OPERATOR),
            signed=self.relation("signed", REPORT),
            ticketed=self.relation("ticketed", REPORT),
            in_range=self.relation("in_range", REPORT),
            fits=self.relation("fits", OPERATOR, REPORT),
            arbitrary=self.relation("arbitrary", OPERATOR, REPORT),
        )

    def relation(self, name, *sorts):
        """A relation of which nothing is known."""
        return z3.Function(name, *(self._sorts[sort] for sort in sorts), z3.BoolSort())

    def constant(self, name, sort):
        return z3.Const(name, self._sorts[sort])

    def same_meter(self, report, other):
        return self._meter(report) == self._meter(other)

    def has(self, operators, operator):
        return z3.Function(f"in_{operators.sort()}", operators.sort(), operator.sort(), z3.BoolSort())(
            operators, operator
        )

    def every(self, sort, holds):
        return self._quantify(z3.ForAll, sort, holds)

    def some(self, sort, holds):
        return self._quantify(z3.Exists, sort, holds)

    def enough(self, size, holds):
        """There is a set of operators of this size, all of which pass the test."""
        return self.some(size, lambda them: self.every(OPERATOR, lambda it: Implies(self.has(them, it), holds(it))))

    def _quantify(self, quantifier, sort, holds):
        self._depth += 1
        variable = self.constant(f"{sort.name.lower()}{self._depth}", sort)
        body = as_z3(holds(variable))
        self._depth -= 1
        return quantifier([variable], body)


class OneMeter:
    """A committee of a given size, numbered from 1, and some reports of one meter."""

    def __init__(self, size, reports, facts):
        self.operators, self.reports, self.facts = range(1, size + 1), reports, facts
        self.faults = (size - 1) // 3
        self._sizes = {
            QUORUM: 2 * self.faults + 1,
            WITNESSES: self.faults + 1,
            ONE_SHORT_OF_A_QUORUM: 2 * self.faults,
            ONE_SHORT_OF_WITNESSES: self.faults,
        }

    def values(self, sort):
        if sort is OPERATOR:
            return self.operators
        if sort is REPORT:
            return self.reports
        return itertools.combinations(self.operators, self._sizes[sort])

    def tuples(self, sorts):
        return itertools.product(*map(self.values, sorts))

    def same_meter(self, report, other):
        return True

    def has(self, operators, operator):
        return operator in operators

    def every(self, sort, holds):
        return And(*map(holds, self.values(sort)))

    def some(self, sort, holds):
        return Or(*map(holds, self.values(sort)))

    def enough(self, size, holds):
        """There is a set of operators of this size, all of which pass the test."""
        tests = [holds(operator) for operator in self.operators]
        missing = self._sizes[size] - sum(test is True for test in tests)
        undecided = [test for test in tests if not isinstance(test, bool)]
        if missing <= 0 or missing > len(undecided):
            return missing <= 0
        return z3.AtLeast(*undecided, missing)
