"""Rules that are nearly right. For each, `formal.counterexamples` must find a run that breaks a claim.

That shows that each rule and each assumption is needed, and that the claims say something.
"""

from .actions import Model
from .logic import (
    ONE_SHORT_OF_A_QUORUM,
    ONE_SHORT_OF_WITNESSES,
    OPERATOR,
    QUORUM,
    REPORT,
    WITNESSES,
    And,
    Implies,
    Not,
    Or,
)
from .state import RELATIONS, Change, Step


class Weakening(Model):
    # The claim that fails.
    breaks: str
    # The search needs this many reports, and this many rounds of every action.
    reports = 1
    rounds = 1


# Saving.


class AckOnTooFewPasses(Weakening):
    breaks, rounds = "saved_means_counted", 2

    def may_ack_before_the_decision(self, me, report):
        passes = self.enough(ONE_SHORT_OF_A_QUORUM, lambda author: self.saw_pass(me, author, report))
        return And(Not(self.sealed(me)), passes)


class AckAfterSeal(Weakening):
    breaks, rounds = "saved_means_counted", 2

    def may_ack_before_the_decision(self, me, report):
        return self.is_certified(me, report)


class MeterBelievesTooFewAcks(Weakening):
    breaks, rounds = "saved_means_counted", 2

    def is_saved(self, report):
        return self.could_be_shown(ONE_SHORT_OF_A_QUORUM, self.acked, report)


class DecideOnTooFewSeals(Weakening):
    breaks, rounds = "saved_means_counted", 2
    actions = Model.actions | {"decide": (ONE_SHORT_OF_A_QUORUM,)}


class LossWithdrawsThePass(Weakening):
    breaks, rounds = "saved_means_counted", 2

    def is_listed(self, report):
        def counts(author):
            return And(self.pass_is_decided(author, report), Not(self.said_lost(author, report)))

        return And(self.decided(), self.enough(QUORUM, counts))


# Rejecting.


class ConflictOnTooFewPasses(Weakening):
    breaks, reports = "rejected_never_counts", 2

    def has_certified_rival(self, me, report):
        def is_nearly_certified(rival):
            return self.enough(ONE_SHORT_OF_A_QUORUM, lambda author: self.saw_pass(me, author, rival))

        return self.some_rival(report, is_nearly_certified)


class InvalidOnTooFewFails(Weakening):
    breaks = "rejected_never_counts"

    def is_invalid(self, me, report):
        fails = self.enough(ONE_SHORT_OF_WITNESSES, lambda author: self.saw_fail(me, author, report))
        return Or(self.found_bad(me, report), fails)


class MeterBelievesTooFewRejections(Weakening):
    breaks = "rejected_never_counts"

    def is_rejected(self, report):
        return self.could_be_shown(ONE_SHORT_OF_WITNESSES, self.rejected, report)


# The list.


class ListOnTooFewPasses(Weakening):
    breaks, reports = "one_report_a_meter", 2

    def is_listed(self, report):
        passes = self.enough(ONE_SHORT_OF_A_QUORUM, lambda author: self.pass_is_decided(author, report))
        return And(self.decided(), passes)


class PassTwice(Weakening):
    breaks, reports = "one_report_a_meter", 2

    def has_pass_left(self, me, report):
        return True


class RestartForgetsPasses(Weakening):
    breaks, reports, rounds = "one_report_a_meter", 2, 2

    def restart(self, me):
        return instead(super().restart(me), Change("chosen", (me,), lambda report: False))


class SkipProofOnWitnesses(Weakening):
    """The commitments alone are checked, and those can fit whatever the value is."""

    breaks, rounds = "listed_is_good", 2

    def verify(self, me, report):
        fits = Or(self.fits(me, report), And(self.is_witnessed(me, report), Not(self.in_range(report))))
        return Step(self.stored(me, report), self._conclude(me, report, fits))


class SkipSignatureOnTooFewPasses(Weakening):
    breaks, rounds = "listed_is_good", 2

    def is_witnessed(self, me, report):
        return self.enough(ONE_SHORT_OF_WITNESSES, lambda author: self.saw_pass(me, author, report))


# Reports that are on time.


class SealOnTooFewLanes(Weakening):
    breaks = "on_time_is_listed"

    def may_seal(self, me):
        return self.enough(ONE_SHORT_OF_A_QUORUM, lambda author: self.is_lane_settled(me, author))


class SealUnsettled(Weakening):
    breaks = "on_time_is_listed"

    def is_lane_settled(self, me, author):
        return self.saw_end(me, author)


class AnyLossSettlesEveryPass(Weakening):
    breaks = "on_time_is_listed"

    def is_settled(self, me, author, report):
        is_said_lost = self.some(OPERATOR, lambda anyone: self.saw_loss(me, anyone, report))
        return Or(super().is_settled(me, author, report), is_said_lost)


class EndWithBacklog(Weakening):
    breaks = "on_time_is_listed"

    def has_backlog(self, me):
        return False


class RestartForgetsBacklog(Weakening):
    breaks, rounds = "on_time_is_listed", 2

    def restart(self, me):
        return instead(super().restart(me), Change("due", (me,), lambda report: False))


class CustodyAfterAdmission(Weakening):
    breaks, rounds = "custody_is_listed", 2

    def has_custody(self, me, report):
        return self.stored(me, report)


class MeterBelievesTooFewTags(Weakening):
    breaks, rounds = "custody_is_listed", 2

    def is_in_custody(self, report):
        return self.could_be_shown(ONE_SHORT_OF_A_QUORUM, self.gave_custody, report)


# Settling.


class ConflictSettlesNothing(Weakening):
    breaks, reports, rounds = "honest_passes_settle", 2, 2

    def is_settled(self, me, author, report):
        return Or(self.is_certified(me, report), self.is_invalid(me, report), self.saw_loss(me, author, report))


class LossSettlesNothing(Weakening):
    breaks = "passes_settle_despite_losses"

    def is_settled(self, me, author, report):
        return Or(self.is_certified(me, report), self.is_invalid(me, report), self.has_conflict(me, report))


class StopFetchingAtAConflict(Weakening):
    breaks, reports, rounds = "honest_passes_settle", 3, 2

    def has_enough(self, me, report):
        return self.has_conflict(me, report)


class FetchOnlyWhatIsPassed(Weakening):
    breaks, reports, rounds = "honest_passes_settle", 2, 2

    def must_fetch(self, me, author, report):
        return And(super().must_fetch(me, author, report), self.passed(author, report))


# The rest keep the rules and drop an assumption. So their runs can happen, and the documents admit each.


class OnTimeAtTooFewOperators(Weakening):
    breaks = "on_time_is_listed"

    def came_on_time_and_was_kept(self, report):
        return self.enough(
            ONE_SHORT_OF_WITNESSES,
            lambda it: And(self.honest(it), self.on_time(it, report), Not(self.lost(it, report))),
        )


class OnTimeButLost(Weakening):
    breaks = "on_time_is_listed"

    def came_on_time_and_was_kept(self, report):
        return self.enough(WITNESSES, lambda it: And(self.honest(it), self.on_time(it, report)))


class EveryDecidedSealIsByCommand(Weakening):
    breaks = "on_time_is_listed"

    def some_decided_seal_waited(self):
        return True


class ClockSetBackAtARestart(Weakening):
    """What comes after admission has been reopened is taken to be on time."""

    breaks, rounds = "on_time_is_listed", 3

    def restart(self, me):
        return instead(super().restart(me), Change("closed", (me,), lambda: self.ended(me)))


class TagOfALateAck(Weakening):
    breaks, rounds = "custody_is_listed", 2

    def no_lane_has_ended(self):
        return True


class CustodyButLost(Weakening):
    breaks, rounds = "custody_is_listed", 2

    def nothing_of_its_meter_is_lost(self, report):
        return True


class OneOfTwoSignedReportsIsLost(Weakening):
    breaks, reports, rounds = "honest_passes_settle", 2, 2

    def nothing_of_its_meter_is_lost(self, report):
        return True


class CertifiedAndLostByAll(Weakening):
    breaks = "passes_settle_despite_losses"

    def few_have_lost(self, report):
        return True


class WipedBesideLiars(Weakening):
    """Operator 1 loses its whole disk, and is not counted among the f."""

    breaks, rounds = "saved_means_counted", 2
    actions = Model.actions | {"wipe": (OPERATOR,)}

    def wipe(self, me):
        """It takes part again once 2f peers have said that they know nothing of its lane."""

        def confirms(peer):
            saw_pass = self.some(REPORT, lambda report: self.saw_pass(peer, me, report))
            return Or(peer == me, Implies(self.honest(peer), Not(Or(saw_pass, self.saw_end(peer, me)))))

        def catches_up_with(author, report):
            return And(author != me, self.honest(author), confirms(author), self.passed(author, report))

        history = {"on_time", "lost", "acked", "rejected", "decided", "seal_is_decided", "pass_is_decided"}
        forgotten = [Change(name, (me,), lambda *_: False) for name in RELATIONS if name not in history]
        step = Step(And(me == 1, Not(self.decided()), self.enough(QUORUM, confirms)), forgotten)
        return instead(step, Change("saw_pass", (me,), catches_up_with))


def instead(step, change):
    """The step, with this change in place of any other to the same relation."""
    return Step(step.allowed, [*(it for it in step.changes if it.relation != change.relation), change])
