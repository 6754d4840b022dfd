"""Rules for changes that are nearly right. For each, the solver must find a run that breaks a claim."""

from z3 import And, Not, Or

from .rules import HONEST, INTERVALS, NOTICE, QUORUM, Condition, Event, Rules, enough


class Weakening(Rules):
    # The claim that fails.
    breaks: str


class VoteBeforeEarlierTotals(Weakening):
    breaks = "one_history"

    def is_first_unsettled(self, me, interval, now):
        return True


class IgnoreTheHead(Weakening):
    breaks = "one_history"

    def follows_head(self, me, change, interval, now):
        return True


class ReaderBelievesACertificate(Weakening):
    breaks = "one_history"

    def is_believed(self, change, interval):
        return And(self.published[interval].happens, self.is_certified(change, interval, self.published[interval]))


class CertifyOnTooFewSignatures(Weakening):
    breaks = "five_had_grounds"

    def is_certified(self, change, interval, now):
        return enough(QUORUM - 1, [self.signs[me, change, interval].before(now) for me in HONEST])


class VoterTrustsTheLeader(Weakening):
    breaks = "five_had_grounds"

    def may_vote(self, me, change, interval, now):
        return self.is_in_order(me, change, interval, now)


class SignatureNamesNoInterval(Weakening):
    breaks = "five_had_grounds"

    def is_certified(self, change, interval, now):
        return enough(QUORUM, [Or([self.signs[me, change, it].before(now) for it in INTERVALS]) for me in HONEST])


class SignForACommitteeUnasked(Weakening):
    breaks = "five_had_grounds"

    def has_grounds(self, me, change, interval, now):
        is_unasked = And(self.is_committee[change], Not(self.by_hand[me, change]))
        return Or(super().has_grounds(me, change, interval, now), is_unasked)


class JudgeByTheRosterInForce(Weakening):
    breaks = "within_the_allowance"

    def intervals_charged(self, interval):
        return range(interval - NOTICE + 1)


class VoteWithoutTheData(Weakening):
    breaks = "adopted_is_stored"

    def holds_data(self, me, change, now):
        return True


class VoteAtAnyTime(Weakening):
    breaks = "full_notice"

    def may_vote(self, me, change, interval, now):
        is_next = And(self.is_first_unsettled(me, interval, now), self.follows_head(me, change, interval, now))
        return And(self.is_certified(change, interval, now), self.holds_data(me, change, now), is_next)


class OpenOneIntervalTooMany(Weakening):
    breaks = "known_before_it_holds"

    def may_open(self, me, interval, now):
        return self.knows_all_before(me, interval - NOTICE, now)


class GoOnAfterTooFewAbstentions(Weakening):
    breaks = "known_before_it_holds"

    def has_abstentions(self, interval: int, now: Event) -> Condition:
        return enough(QUORUM - 1, [self.abstains[me, interval].before(now) for me in HONEST])


class AbstainAfterVoting(Weakening):
    breaks = "known_before_it_holds"

    def may_abstain(self, me: int, interval: int, now: Event) -> Condition:
        return True


class VoteAfterAbstaining(Weakening):
    breaks = "known_before_it_holds"

    def has_not_abstained(self, me: int, interval: int, now: Event) -> Condition:
        return True


class TrustNotesThatAreInDoubt(Weakening):
    breaks = "known_before_it_holds"

    def knows_its_past(self, me: int, interval: int, now: Event) -> Condition:
        return True


class AdoptACommitteeDuringANotice(Weakening):
    breaks = "each_committee_hands_over"

    def last_committee_has_taken_over(self, interval):
        return True


class FinishLate(Weakening):
    """This one keeps the rules. Its run can happen, and journal/certified-changes.md admits it."""

    breaks = "published_before_it_holds"
