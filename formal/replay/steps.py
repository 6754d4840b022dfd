"""Replays one meter's part of a history: each event must be a step that the model allows.

Some steps leave no record, such as verifying a report. The replay supplies those when an event needs them. They too
must be allowed, so nothing here can make the model accept a run that it does not have.
"""

from collections import Counter

from ..model.actions import Model
from ..model.logic import QUORUM
from ..model.world import Facts, OneMeter
from ..run import Run, describe


class Refused(Exception):
    """The code did something that the model does not allow."""


class Replay:
    def __init__(self, history, reports):
        self.reports, self.damaged, self.commanded = list(reports), history["damaged"], history["commanded"]
        self.damaged_while_unsynced = history["damaged_while_unsynced"]
        self.reached_by_liars = set()
        facts = Facts(
            honest=lambda operator: operator in history["honest"],
            signed=lambda report: reports[report].signed,
            ticketed=lambda report: reports[report].ticketed,
            in_range=lambda report: reports[report].in_range,
            fits=lambda operator, report: operator in reports[report].fits,
            arbitrary=lambda author, report: (author, report) in self.reached_by_liars,
        )
        self.run = Run(Model, OneMeter(history["operators"], self.reports, facts))
        self.model = self.run.model
        # A restarted round takes itself to be open until it first reads its clock.
        self.just_restarted = set()
        # Pairs of an operator and a report that it had lost when it last restarted, though its disk may have kept it.
        self.may_be_found = set()
        self.steps = Counter()

    def play(self, events):
        """Returns how often each action was taken."""
        for name, *arguments in events:
            getattr(self, name)(*arguments)
        return self.steps

    def restart(self, me):
        self.just_restarted.add(me)
        self.require("restart", me)
        if me in self.damaged_while_unsynced:
            lost = [it for it in self.reports if self.model.lost(me, it) and not self.model.stored(me, it)]
            self.may_be_found |= {(me, report) for report in lost}

    def note_admission(self, me, is_open):
        if is_open and self.model.closed(me) and me not in self.just_restarted:
            raise Refused(f"operator {me} opens admission again")
        if not is_open:
            self.close(me)

    def close(self, me):
        if not self.model.closed(me):
            self.require("close", me)
        self.just_restarted.discard(me)

    def store_ticketed(self, me, report):
        self.suppose_lost(me, self.reports)
        if self.model.for_its_meter(self.model.stored, me, report):
            raise Refused(f"operator {me} stores {report} in a place that is taken")
        self.require("take_late_copy" if self.model.closed(me) else "admit", me, report)

    def store_fetched(self, me, report):
        self.suppose_lost(me, [report])
        self.require("fetch", me, report)

    def write_pass(self, me, report):
        self.suppose_found(me, report)
        self.attempt("verify", me, report)
        self.require("write_pass", me, report)

    def write_fail(self, me, report):
        self.suppose_found(me, report)
        self.attempt("verify", me, report)
        self.require("write_fail", me, report)

    def write_loss(self, me):
        """A declaration names only the meter."""
        passed = [report for report in self.reports if self.model.passed(me, report)]
        self.suppose_lost(me, passed)
        self.require("write_loss", me, [*passed, *self.reports][0])

    def write_end(self, me):
        self.close(me)
        self.learn(me)
        self.suppose_lost(me, [report for report in self.reports if self.model.due(me, report)])
        self.require("write_end", me)

    def follow_pass(self, me, author, report):
        self.require("follow_pass", me, author, report)

    def follow_fail(self, me, author, report):
        self.require("follow_fail", me, author, report)

    def follow_loss(self, me, author):
        for report in self.reports:
            if self.model.saw_pass(me, author, report):
                self.require("follow_loss", me, author, report)

    def follow_end(self, me, author):
        self.require("follow_end", me, author)

    def seal(self, me):
        self.learn(me)
        # An ack may leave the node after the seal, if the round had given it before.
        for report in self.reports:
            self.run.attempt("ack", me, report)
        is_forced = me in self.commanded and not self.model.may_seal(me)
        self.require("seal_by_command" if is_forced else "seal", me)

    def ack(self, me, report):
        if not self.model.acked(me, report):
            self.require("ack", me, report)

    def reject(self, me, report):
        if not self.model.rejected(me, report):
            self.learn(me)
            self.require("reject", me, report)

    def decide(self, me, sealers, reached_by_liars):
        if tuple(sorted(sealers)) not in self.run.world.values(QUORUM):
            raise Refused(f"operator {me} takes the seals of {sealers} for a decision")
        self.reached_by_liars = reached_by_liars
        self.require("decide", sealers)
        self.reached_by_liars = set()

    def draw_up_list(self, me, listed):
        expected = [report for report in self.reports if self.model.is_listed(report)]
        if listed != expected or not self.model.decided():
            raise Refused(f"operator {me} lists {listed}, and the model {expected}")
        self.steps["draw_up_list"] += 1

    def learn(self, me):
        """Finds out all that it can without using its one pass. Only the record says which report has that."""
        for report in self.reports:
            if not self.model.stored(me, report) or self.model.chosen(me, report):
                continue
            self.attempt("trust_signature", me, report)
            would_pass = self.model.signed(report) and self.model.fits(me, report)
            if not (would_pass and self.model.has_pass_left(me, report)):
                self.attempt("verify", me, report)

    def suppose_lost(self, me, reports):
        """Losing a report leaves no record. It explains an event only if the run did damage that operator's files."""
        if me in self.damaged:
            for report in reports:
                self.attempt("lose", me, report)

    def suppose_found(self, me, report):
        """Finding a report again leaves no record either. A round reads a lost one anew only after a restart."""
        if (me, report) in self.may_be_found and not self.model.stored(me, report):
            self.may_be_found.remove((me, report))
            self.require("find_again", me, report)

    def attempt(self, action, *arguments):
        is_allowed = self.run.attempt(action, *arguments)
        self.steps[action] += is_allowed
        return is_allowed

    def require(self, action, *arguments):
        if not self.attempt(action, *arguments):
            raise Refused(describe(action, arguments))
