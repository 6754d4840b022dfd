"""The terms of docs/protocol.md, as formulas on the state. `me` is the operator that judges.

Most have a function of the same name in `crates/core/aggregator/src/reports/table/mod.rs`.
"""

from .logic import OPERATOR, QUORUM, REPORT, WITNESSES, And, Implies, Not, Or
from .state import State


class Conditions(State):
    def every_honest(self, holds):
        return self.every(OPERATOR, lambda operator: Implies(self.honest(operator), holds(operator)))

    # What a report is.

    def is_good(self, report):
        every_share_fits = self.every(OPERATOR, lambda operator: self.fits(operator, report))
        return And(self.signed(report), self.in_range(report), every_share_fits)

    def is_only_one_signed(self, report):
        return Not(self.some_rival(report, self.signed))

    def is_owed(self, report):
        """It is good, and its meter has neither signed nor ticketed anything else."""
        return And(self.is_good(report), self.is_only_one_signed(report), Not(self.some_rival(report, self.ticketed)))

    def some_rival(self, report, holds):
        """Another report of the same meter passes the test."""
        return self.some(REPORT, lambda rival: And(self.same_meter(rival, report), rival != report, holds(rival)))

    def for_its_meter(self, relation, me, report):
        """The relation holds for this report, or for another of the same meter."""
        return self.some(REPORT, lambda other: And(self.same_meter(other, report), relation(me, other)))

    # What one operator knows of a report.

    def is_certified(self, me, report):
        return self.enough(QUORUM, lambda author: self.saw_pass(me, author, report))

    def is_witnessed(self, me, report):
        """Some honest operator is among its passers, so its signature needs no checking."""
        return self.enough(WITNESSES, lambda author: self.saw_pass(me, author, report))

    def is_invalid(self, me, report):
        return Or(self.found_bad(me, report), self.enough(WITNESSES, lambda author: self.saw_fail(me, author, report)))

    def is_held(self, me, report):
        return And(self.stored(me, report), self.known_signed(me, report))

    def has_conflict(self, me, report):
        """It holds two reports that this one's meter signed."""

        def is_one_of_two(me, one):
            return And(self.is_held(me, one), self.some_rival(one, lambda other: self.is_held(me, other)))

        return self.for_its_meter(is_one_of_two, me, report)

    def is_honest_pass(self, author, report):
        return And(self.honest(author), self.passed(author, report))

    def mentions(self, me, report):
        return Or(self.passed(me, report), self.failed(me, report))

    def has_enough(self, me, report):
        """It need fetch no more reports of this one's meter."""
        mentioned = Or(self.for_its_meter(self.chosen, me, report), self.for_its_meter(self.failed, me, report))
        return And(self.has_conflict(me, report), mentioned)

    def is_settled(self, me, author, report):
        """Nothing more need be learnt of this author's pass. A loss settles the pass of its own lane, and no other."""
        return Or(
            self.is_certified(me, report),
            self.is_invalid(me, report),
            self.has_conflict(me, report),
            self.saw_loss(me, author, report),
        )

    def is_lane_settled(self, me, author):
        """A faulty author's lane may hold anything, so the model asks only that it has ended."""
        passes_are_settled = self.every(
            REPORT, lambda report: Implies(self.passed_before_end(author, report), self.is_settled(me, author, report))
        )
        return And(self.saw_end(me, author), Implies(self.honest(author), passes_are_settled))

    # What an operator may do.

    def has_pass_left(self, me, report):
        return Not(self.for_its_meter(self.chosen, me, report))

    def may_fail_or_lose(self, me, report):
        """A lane has room for one fail or one loss for each meter."""
        return Not(Or(self.for_its_meter(self.failed, me, report), self.for_its_meter(self.said_lost, me, report)))

    def has_backlog(self, me):
        return self.some(REPORT, lambda report: self.due(me, report))

    def may_seal(self, me):
        return self.enough(QUORUM, lambda author: self.is_lane_settled(me, author))

    def may_ack_before_the_decision(self, me, report):
        return And(Not(self.sealed(me)), self.is_certified(me, report))

    def has_custody(self, me, report):
        return And(self.stored(me, report), Not(self.closed(me)))

    def has_certified_rival(self, me, report):
        return self.some_rival(report, lambda rival: self.is_certified(me, rival))

    # What comes of a run.

    def is_listed(self, report):
        return And(self.decided(), self.enough(QUORUM, lambda author: self.pass_is_decided(author, report)))

    def could_be_shown(self, size, relation, report):
        """So many operators have said this of the report, if every faulty one has: they can sign anything."""
        return self.enough(size, lambda operator: Implies(self.honest(operator), relation(operator, report)))

    def is_saved(self, report):
        return self.could_be_shown(QUORUM, self.acked, report)

    def is_rejected(self, report):
        return self.could_be_shown(WITNESSES, self.rejected, report)

    def is_in_custody(self, report):
        return self.could_be_shown(QUORUM, self.gave_custody, report)

    # What some claims assume. Each has a weakening that shows it to be needed.

    def came_on_time_and_was_kept(self, report):
        """It reached f + 1 honest operators on time, whose disks never lost it."""
        return self.enough(
            WITNESSES, lambda it: And(self.honest(it), self.on_time(it, report), Not(self.lost(it, report)))
        )

    def no_lane_has_ended(self):
        return self.every_honest(lambda it: Not(self.ended(it)))

    def some_decided_seal_waited(self):
        """A decision has f + 1 honest seals, so this holds unless f + 1 honest operators sealed by command."""
        return self.some(
            OPERATOR, lambda it: And(self.honest(it), self.seal_is_decided(it), Not(self.sealed_by_command(it)))
        )

    def nothing_of_its_meter_is_lost(self, report):
        return Not(self.some(OPERATOR, lambda it: And(self.honest(it), self.for_its_meter(self.lost, it, report))))

    def few_have_lost(self, report):
        """This holds unless f + 1 honest operators have lost it."""
        return Not(self.could_be_shown(QUORUM, self.lost, report))
