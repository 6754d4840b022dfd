"""What honest operators may do about a change, as conditions on one whole run.

A run is a set of events, each with a time. The solver chooses which happen and when, so it plays the network, the
utility and the liars. Liars have no events of their own, since they are taken to have signed and voted for everything.
"""

from itertools import product

import z3
from z3 import And, If, Implies, Not, Or

FAULTS = 2
QUORUM = 2 * FAULTS + 1
HONEST = range(1, QUORUM + 1)
INTERVALS = range(4)
NOTICE = 2
# A change is a run of rows or a committee. Each names the change that it follows, or the start of the history.
CHANGES = range(3)
NONE = START = -1
# So many rows of a district may be removed or get new keys with nobody looking.
ALLOWANCE = 5
# Interval k opens at k times this.
INTERVAL_TICKS = 100

Condition = z3.BoolRef | bool


class Event:
    def __init__(self, name):
        self.name, self.happens, self.time = name, z3.Bool(name), z3.Int(f"{name} at")

    def before(self, other):
        return And(self.happens, self.time < other.time)


def events(sentence, *ranges):
    return {key: Event(sentence.format(*key)) for key in product(*ranges)}


class Rules:
    def __init__(self):
        self.follows = [z3.Int(f"change {change} follows") for change in CHANGES]
        self.is_committee = [z3.Bool(f"change {change} is a committee") for change in CHANGES]
        self.rows = [z3.Int(f"rows of change {change}") for change in CHANGES]
        # An operator's grounds are a person's approval if this is true, and otherwise its register.
        self.by_hand = {it: z3.Bool("{} looks at change {} by hand".format(*it)) for it in product(HONEST, CHANGES)}
        self.adopts = [z3.Int(f"interval {interval} adopts") for interval in INTERVALS]

        self.gains = events("{} gains grounds for change {}", HONEST, CHANGES)
        self.loses = events("{} loses its grounds for change {}", HONEST, CHANGES)
        self.stores = events("{} stores change {}", HONEST, CHANGES)
        self.signs = events("{} signs for change {} in interval {}", HONEST, CHANGES, INTERVALS)
        self.votes = events("{} votes for change {} in interval {}", HONEST, CHANGES, INTERVALS)
        self.learns = events("{} gets the totals of interval {}", HONEST, INTERVALS)
        self.opens = events("{} takes reports for interval {}", HONEST, INTERVALS)
        self.abstains = events("{} abstains in interval {}", HONEST, INTERVALS)
        # From then on its record and its anchor may both lack what it did earlier in that interval, and it knows so.
        self.doubts = events("{} boots with no anchor to vouch for interval {}", HONEST, INTERVALS)
        self.published = [Event(f"interval {interval} is published") for interval in INTERVALS]

    def constraints(self):
        yield from (rows >= 0 for rows in self.rows)
        for me, change, interval in product(HONEST, CHANGES, INTERVALS):
            signature, vote = self.signs[me, change, interval], self.votes[me, change, interval]
            yield Implies(signature.happens, self.may_sign(me, change, interval, signature))
            yield Implies(vote.happens, self.may_vote(me, change, interval, vote))
            yield Implies(vote.happens, self.has_not_abstained(me, interval, vote))
        for me, interval in product(HONEST, INTERVALS):
            learning, opening = self.learns[me, interval], self.opens[me, interval]
            yield Implies(learning.happens, self.published[interval].before(learning))
            yield Implies(opening.happens, self.may_open(me, interval, opening))
            abstention = self.abstains[me, interval]
            yield Implies(abstention.happens, self.may_abstain(me, interval, abstention))
        # Consensus decides once in each interval, on a quorum of votes, and may take any time to do so.
        for interval, totals in enumerate(self.published):
            yield Implies(totals.happens, totals.time > interval * INTERVAL_TICKS)
            yield Or(self.adopts[interval] == NONE, *(self.adopts[interval] == change for change in CHANGES))
            for change in CHANGES:
                votes = enough(QUORUM, [self.votes[me, change, interval].before(totals) for me in HONEST])
                yield Implies(self.adopts[interval] == change, And(totals.happens, votes))

    # The steps. In crates/service/node/src these are membership/reconfiguration/signing.rs, `votable`, `horizon` and
    # recovery/stance.rs.

    def may_sign(self, me, change, interval, now):
        return And(self.has_grounds(me, change, interval, now), self.is_in_order(me, change, interval, now))

    def may_vote(self, me, change, interval, now):
        return And(self.is_certified(change, interval, now), self.is_in_order(me, change, interval, now))

    def may_open(self, me, interval, now):
        return And([self.foresees(me, earlier, now) for earlier in range(interval - NOTICE + 1)])

    def may_abstain(self, me: int, interval: int, now: Event) -> Condition:
        """It needs no deadline, so no clock comes into it."""
        return And([self.rules_out(me, self.votes[me, change, interval], interval, now) for change in CHANGES])

    def is_believed(self, change, interval):
        """Whether a reader or a meter could be convinced of an adoption. Only a signed summary convinces it."""
        return self.adopts[interval] == change

    # Abstentions.

    def has_not_abstained(self, me: int, interval: int, now: Event) -> Condition:
        return self.rules_out(me, self.abstains[me, interval], interval, now)

    def rules_out(self, me: int, stance: Event, interval: int, now: Event) -> Condition:
        """It has no note of that stance, and its notes are whole."""
        doubt = self.doubts[me, interval]
        is_noted = And(stance.happens, stance.time <= now.time, Not(And(stance.before(doubt), doubt.before(now))))
        return And(Not(is_noted), self.knows_its_past(me, interval, now))

    def knows_its_past(self, me: int, interval: int, now: Event) -> Condition:
        return Not(self.doubts[me, interval].before(now))

    def foresees(self, me: int, interval: int, now: Event) -> Condition:
        return Or(self.learns[me, interval].before(now), self.has_abstentions(interval, now))

    def has_abstentions(self, interval: int, now: Event) -> Condition:
        return enough(QUORUM, [self.abstains[me, interval].before(now) for me in HONEST])

    # Grounds.

    def has_grounds(self, me, change, interval, now):
        is_unattended = And(Not(self.is_committee[change]), self.is_within_allowance(me, change, interval, now))
        return And(
            self.gains[me, change].before(now),
            Not(self.loses[me, change].before(now)),
            Or(self.by_hand[me, change], is_unattended),
        )

    def is_within_allowance(self, me, change, interval, now):
        spent = [
            If(And(self.adopts[earlier] == other, Not(self.by_hand[me, other])), self.rows[other], 0)
            for earlier, other in product(self.intervals_charged(interval), CHANGES)
        ]
        return z3.Sum(*spent, self.rows[change]) <= ALLOWANCE

    def intervals_charged(self, interval):
        """Rows count from their adoption, and not only once they hold."""
        return range(interval)

    def is_certified(self, change, interval, now):
        return enough(QUORUM, [self.signs[me, change, interval].before(now) for me in HONEST])

    # What signers and voters both check.

    def is_in_order(self, me, change, interval, now):
        return And(
            self.holds_data(me, change, now),
            self.is_first_unsettled(me, interval, now),
            self.follows_head(me, change, interval, now),
            Implies(self.is_committee[change], self.last_committee_has_taken_over(interval)),
            self.is_in_time(interval, now),
        )

    def holds_data(self, me, change, now):
        return self.stores[me, change].before(now)

    def is_first_unsettled(self, me, interval, now):
        return self.knows_all_before(me, interval, now)

    def follows_head(self, me, change, interval, now):
        return self.follows[change] == self.head(interval, lambda earlier: self.learns[me, earlier].before(now))

    def last_committee_has_taken_over(self, interval):
        return Not(Or([self.adopts_committee(earlier) for earlier in range(interval) if earlier + NOTICE > interval]))

    def is_in_time(self, interval, now):
        return now.time < (interval + 1) * INTERVAL_TICKS

    # Terms.

    def knows_all_before(self, me, interval, now):
        return And([self.learns[me, earlier].before(now) for earlier in range(interval)])

    def head(self, interval, is_known=lambda earlier: True):
        """The last change that is known to have been adopted before an interval."""
        head = z3.IntVal(START)
        for earlier in range(interval):
            head = If(And(is_known(earlier), self.adopts[earlier] != NONE), self.adopts[earlier], head)
        return head

    def adopts_committee(self, interval):
        return Or([And(self.adopts[interval] == change, self.is_committee[change]) for change in CHANGES])


def enough(count, honest):
    """Whether so many operators could be found, given what the honest ones did."""
    return z3.AtLeast(*honest, count - FAULTS)
