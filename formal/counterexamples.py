"""For each weakened rule, finds a run of a small committee that breaks a claim.

This is bounded model checking. Every action is laid out with every choice of arguments, in a fixed order and for a
few rounds, and the solver picks which of them happen.
"""

from functools import cache, partial

import z3

from .check import Check, Failure
from .model import claims
from .model.actions import Model
from .model.logic import OPERATOR, If, Implies, Not, Or, as_z3
from .model.state import RELATIONS
from .model.statements import formula
from .model.weakenings import Weakening
from .model.world import Facts, OneMeter
from .run import Run, describe

# The last of the four is faulty.
COMMITTEE = 4


def checks():
    for weakening in Weakening.__subclasses__():
        yield Check(f"{weakening.__name__} breaks {weakening.breaks}", [partial(check, weakening)], conclude="".join)


def check(weakening):
    world, steps = search(weakening)
    if not breaks(weakening, weakening.breaks, world, steps):
        raise Failure("the solver's run does not break the claim when it is played")
    for _ in range(2):
        for index in reversed(range(len(steps))):
            if breaks(weakening, weakening.breaks, world, shorter := steps[:index] + steps[index + 1 :]):
                steps = shorter
    if weakening.actions == Model.actions and breaks(Model, weakening.breaks, world, steps):
        raise Failure("the run breaks the claim under the true rules too")
    return " ".join(describe(*step) for step in steps)


def breaks(rules, claim, world, steps):
    run = Run(rules, world)
    is_allowed = all(run.attempt(action, *arguments) for action, arguments in steps)
    return is_allowed and not formula(getattr(claims, claim), run.model)


def search(weakening):
    """Returns a world, and the steps of a run in it."""
    world = world_of(weakening, unknown)
    solver = z3.SolverFor("QF_FD")
    for report in world.reports:
        fits = [world.facts.fits(operator, report) for operator in world.operators]
        solver.add(Or(z3.And(world.facts.in_range(report), *fits), z3.AtMost(*fits, world.faults)))

    # Each value of each relation, as a formula on which steps have happened so far.
    values = {(name, *at): False for name, sorts in RELATIONS.items() for at in world.tuples(sorts)}
    model = weakening(world, {name: partial(lambda *key: values[key], name) for name in RELATIONS})
    candidates = []
    for action, arguments in possible_steps(weakening, world) * weakening.rounds:
        step = getattr(model, action)(*arguments)
        if step.allowed is False:
            continue
        happens = z3.Bool(f"step{len(candidates)}")
        candidates.append((happens, action, arguments))
        solver.add(Implies(happens, step.allowed))
        changed = {
            (change.relation, *change.at, *rest): change.value(*rest)
            for change in step.changes
            for rest in world.tuples(RELATIONS[change.relation][len(change.at) :])
        }
        values.update({key: If(happens, value, values[key]) for key, value in changed.items()})

    solver.add(as_z3(Not(formula(getattr(claims, weakening.breaks), model))))
    if solver.check() != z3.sat:
        raise Failure("no run was found: either the rule is not needed, or the search needs more rounds or reports")
    solution = solver.model()

    def is_true(variable):
        return z3.is_true(solution.eval(variable, model_completion=True))

    steps = [(action, arguments) for happens, action, arguments in candidates if is_true(happens)]
    return world_of(weakening, cache(lambda *fact: is_true(unknown(*fact)))), steps


def possible_steps(rules, world):
    return [
        (action, arguments)
        for action, sorts in rules.actions.items()
        for arguments in world.tuples(sorts)
        if sorts[0] is not OPERATOR or world.facts.honest(arguments[0])
    ]


def world_of(weakening, value_of):
    facts = {name: partial(value_of, name) for name in ("signed", "ticketed", "in_range", "fits", "arbitrary")}
    return OneMeter(COMMITTEE, "abc"[: weakening.reports], Facts(honest=lambda it: it < COMMITTEE, **facts))


def unknown(*fact):
    return z3.Bool(repr(fact))
