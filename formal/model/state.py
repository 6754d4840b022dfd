"""The state of one slice of one interval. It is a set of relations, all of them empty at first.

Only honest operators have state. Whatever they see of a faulty one's lane, seal or verdicts is arbitrary, and may
differ for each of them, which covers forks.
"""

from collections.abc import Callable
from dataclasses import dataclass

from .logic import OPERATOR, REPORT, Or

# Each relation, with the sorts of its arguments. The first operator is the one whose state it is.
RELATIONS = {
    # These are on disk. Nothing leaves a node before what it rests on is synced, so a crash undoes none of them.
    "stored": (OPERATOR, REPORT),
    "logged_as_due": (OPERATOR, REPORT),  # It was stored while admission was open.
    # What the operator has written in its own lane.
    "passed": (OPERATOR, REPORT),
    "passed_before_end": (OPERATOR, REPORT),
    "failed": (OPERATOR, REPORT),
    "said_lost": (OPERATOR, REPORT),
    "ended": (OPERATOR,),
    "sealed": (OPERATOR,),
    # What it has followed in the second operator's lane.
    "saw_pass": (OPERATOR, OPERATOR, REPORT),
    "saw_fail": (OPERATOR, OPERATOR, REPORT),
    "saw_loss": (OPERATOR, OPERATOR, REPORT),
    "saw_end": (OPERATOR, OPERATOR),
    "seal_reaches": (OPERATOR, OPERATOR, REPORT),  # It had followed this pass when it sealed.
    # These are in memory, and a restart makes them anew.
    "closed": (OPERATOR,),  # Admission has ended.
    "due": (OPERATOR, REPORT),  # The lane may not end before this is verified.
    "known_signed": (OPERATOR, REPORT),
    "chosen": (OPERATOR, REPORT),  # It has this meter's one pass, which may not be written yet.
    "found_bad": (OPERATOR, REPORT),
    # These record what has happened, so that the claims can speak of it.
    "on_time": (OPERATOR, REPORT),
    "lost": (OPERATOR, REPORT),
    "sealed_by_command": (OPERATOR,),
    "gave_custody": (OPERATOR, REPORT),
    "acked": (OPERATOR, REPORT),
    "rejected": (OPERATOR, REPORT),
    # The decision: whose seals it has, and the passes that they reach.
    "decided": (),
    "seal_is_decided": (OPERATOR,),
    "pass_is_decided": (OPERATOR, REPORT),
}


@dataclass
class Change:
    """Gives a relation new values wherever its first arguments are `at`. `value` takes the other arguments."""

    relation: str
    at: tuple
    value: Callable


@dataclass
class Step:
    """An action with its arguments: whether it may happen, and what it then changes, all at once."""

    allowed: object
    changes: list[Change]


class State:
    """Has each relation, each of the world's facts, and the world's quantifiers, as a method."""

    def __init__(self, world, relations):
        vars(self).update(relations, **vars(world.facts))
        self.every, self.some, self.enough = world.every, world.some, world.enough
        self.has, self.same_meter = world.has, world.same_meter

    def add(self, relation, *at, when=True):
        return Change(relation, at, lambda: Or(getattr(self, relation)(*at), when))

    def remove(self, relation, *at):
        return Change(relation, at, lambda: False)
