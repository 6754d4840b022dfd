"""Proves the claims for every committee of 3f + 1, and any number of meters and reports.

The proof is an induction, which Z3 checks one obligation at a time: each invariant holds at the start, each action
keeps it, and the invariants imply each claim. The style is that of Ivy (Padon and others, PLDI 2016).
"""

from functools import partial

import z3

from . import axioms
from .check import Check, Failure
from .model import claims, invariants, weakenings
from .model.actions import Model
from .model.logic import OPERATOR, And, If, Implies, Not, as_z3
from .model.state import RELATIONS
from .model.statements import formula, statements_of
from .model.world import AnyCommittee

INVARIANTS, CLAIMS = statements_of(invariants), statements_of(claims)

# The solver's work is limited in its own steps and not in seconds, so a busy machine gets the same answers.
EFFORT_MAX = 3_000_000
ATTEMPTS = 4

# An obligation may use every axiom and invariant. These use only the ones named, and claims may name earlier claims.
# That is always sound, and keeps the solver from going from operators to quorums and back for ever.
PREMISES = {
    ("write_pass", "ack_is_under_the_seal"): ["ack_is_under_the_seal"],
    ("write_pass", "rejection_has_a_reason"): ["rejection_has_a_reason"],
    ("write_pass", "seal_covers_a_quorum_of_lanes"): ["seal_covers_a_quorum_of_lanes"],
    ("lose", "seal_covers_a_quorum_of_lanes"): ["seal_covers_a_quorum_of_lanes"],
    ("write_end", "seal_covers_a_quorum_of_lanes"): ["seal_covers_a_quorum_of_lanes"],
    ("seal", "ack_is_under_the_seal"): ["ack_is_under_the_seal"],
    ("seal_by_command", "ack_is_under_the_seal"): ["ack_is_under_the_seal"],
    ("seal_by_command", "seal_covers_a_quorum_of_lanes"): ["seal_covers_a_quorum_of_lanes"],
    ("decide", "ack_is_under_the_seal"): ["ack_is_under_the_seal"],
    ("decide", "rejection_has_a_reason"): ["rejection_has_a_reason"],
    ("ack", "ack_is_under_the_seal"): ["ack_is_under_the_seal"],
    ("follow_pass", "ack_is_under_the_seal"): ["ack_is_under_the_seal"],
    **{(action, "custody_has_a_ground"): ["custody_has_a_ground"] for action in Model.actions},
    ("tag_an_ack", "custody_has_a_ground"): [
        "custody_has_a_ground",
        "ack_is_under_the_seal",
        "passes_are_genuine",
        "passed_was_chosen",
    ],
    ("reject", "rejection_has_a_reason"): [
        "witnesses_have_an_honest_member",
        "rejection_has_a_reason",
        "passes_are_genuine",
        "fails_are_genuine",
        "found_bad_is_bad",
    ],
    ("seal", "seal_covers_a_quorum_of_lanes"): [
        "witnesses_have_an_honest_member",
        "seal_covers_a_quorum_of_lanes",
        "ends_are_in_order",
        "fails_are_genuine",
        "losses_are_genuine",
        "said_lost_was_lost",
        "found_bad_is_bad",
        "known_signed_is_signed",
    ],
    "passed_by_a_quorum_is_good": [
        "quorums_share_an_honest_member",
        "quorums_meet_witnesses",
        "shares_fit_all_or_few",
        "passed_was_chosen",
        "chosen_is_sound",
    ],
    "passed_by_a_quorum_is_unique": ["quorums_share_an_honest_member", "passed_was_chosen", "one_choice_a_meter"],
    "listed_was_passed": ["decided_passes_are_genuine"],
    "saved_was_passed": [
        "quorums_share_an_honest_member",
        "ack_is_under_the_seal",
        "passes_are_genuine",
        "decided_passes_are_genuine",
    ],
    "saved_means_counted": [
        "quorums_share_an_honest_member",
        "ack_is_under_the_seal",
        "decision_has_a_quorum",
        "decision_covers_its_seals",
    ],
    "rejected_never_counts": [
        "witnesses_have_an_honest_member",
        "rejection_has_a_reason",
        "passed_by_a_quorum_is_good",
        "passed_by_a_quorum_is_unique",
        "listed_was_passed",
    ],
    "never_saved_and_rejected": [
        "witnesses_have_an_honest_member",
        "rejection_has_a_reason",
        "passed_by_a_quorum_is_good",
        "passed_by_a_quorum_is_unique",
        "saved_was_passed",
        "saved_means_counted",
    ],
    "one_report_a_meter": ["passed_by_a_quorum_is_unique", "listed_was_passed"],
    "listed_is_good": ["passed_by_a_quorum_is_good", "listed_was_passed"],
    "listed_was_stored": ["passed_was_chosen", "chosen_is_sound", "listed_was_passed"],
    "on_time_is_listed": [
        "quorums_meet_witnesses",
        "on_time_is_passed_before_the_end",
        "seal_covers_a_quorum_of_lanes",
        "decision_covers_its_seals",
    ],
    "custody_is_listed": [
        "quorums_share_an_honest_member",
        "custody_has_a_ground",
        "on_time_is_passed_before_the_end",
        "seal_covers_a_quorum_of_lanes",
        "decision_covers_its_seals",
    ],
    "mentions_are_followed": ["meaning_of_rest"],
    "lost_pass_is_declared_or_certified": [
        "meaning_of_rest",
        "passed_was_chosen",
        "chosen_is_sound",
        "found_bad_is_bad",
        "said_lost_was_lost",
    ],
    "kept_pass_draws_mentions": ["meaning_of_rest", "said_lost_was_lost", "passed_was_chosen", "chosen_is_sound"],
    "mentioned_by_all_is_settled": [
        "mentions_are_followed",
        "the_honest_are_a_quorum",
        "shares_fit_all_or_few",
        "passed_was_chosen",
        "chosen_is_sound",
        "found_bad_is_bad",
    ],
    "two_mentions_make_a_conflict": ["meaning_of_rest", "passed_was_chosen", "chosen_is_sound", "found_bad_is_bad"],
    "honest_passes_settle": [
        "passed_was_chosen",
        "chosen_is_sound",
        "kept_pass_draws_mentions",
        "mentioned_by_all_is_settled",
        "two_mentions_make_a_conflict",
    ],
    "passes_settle_despite_losses": [
        "passed_was_chosen",
        "chosen_is_sound",
        "found_bad_is_bad",
        "passes_are_genuine",
        "lost_pass_is_declared_or_certified",
        "kept_pass_draws_mentions",
        "mentioned_by_all_is_settled",
    ],
}


def checks():
    yield Check("the axioms hold for every f, and allow a faulty operator", [check_axioms])
    yield Check("the invariants hold at the start", [check_start])
    for action in Model.actions:
        yield Check(f"{action} keeps the invariants", [partial(check_action, action)])
    for claim in CLAIMS:
        yield Check(claim, [partial(check_claim, claim)])
    yield Check("the prover does not prove weakened rules", [check_prover])


def check_axioms():
    if not axioms.hold_by_counting():
        raise Failure("an axiom does not follow from the sizes of the sets")
    model = Proof(Model).before
    has_faulty = model.some(OPERATOR, lambda it: Not(model.honest(it)))
    if solve([*axioms.axioms(model).values(), has_faulty]) != z3.sat:
        raise Failure("no committee was found that meets the axioms, so they might prove anything")


def check_start():
    empty = Model(AnyCommittee(), dict.fromkeys(RELATIONS, lambda *_: False))
    require({name: [Not(formula(invariant, empty))] for name, invariant in INVARIANTS.items()})


def check_action(action):
    proof = Proof(Model)
    require({invariant: proof.action_breaks(action, invariant) for invariant in INVARIANTS})


def check_claim(claim):
    require({claim: Proof(Model).claim_fails(claim)})


def check_prover():
    """A mistake in this file could make every obligation trivial. These ones are false."""
    false_obligations = [
        Proof(weakenings.AckAfterSeal).action_breaks("ack", "ack_is_under_the_seal"),
        Proof(weakenings.SealUnsettled).action_breaks("seal", "seal_covers_a_quorum_of_lanes"),
        Proof(weakenings.PassTwice).action_breaks("verify", "one_choice_a_meter"),
        Proof(weakenings.StopFetchingAtAConflict).claim_fails("kept_pass_draws_mentions"),
    ]
    if any(solve(formulas, attempts=1) == z3.unsat for formulas in false_obligations):
        raise Failure("it has proved something false")


class Proof:
    """States each obligation as formulas that cannot all be true, if the obligation holds."""

    def __init__(self, rules):
        self.rules, self.world = rules, AnyCommittee()
        self.relations = {name: self.world.relation(name, *sorts) for name, sorts in RELATIONS.items()}
        self.before = rules(self.world, self.relations)
        self.known = axioms.axioms(self.before)
        self.known |= {name: formula(invariant, self.before) for name, invariant in INVARIANTS.items()}
        # Several claims assume this large formula. With a name for it, the solver sees that they assume the same.
        self.known["meaning_of_rest"] = Implies(z3.Bool("at_rest"), self.before.is_at_rest())
        self.before.is_at_rest = lambda: z3.Bool("at_rest")

    def action_breaks(self, action, invariant):
        sorts = self.rules.actions[action]
        arguments = [self.world.constant(f"argument{index}", sort) for index, sort in enumerate(sorts)]
        step = getattr(self.before, action)(*arguments)
        changed = {change.relation: self.relation_after(change) for change in step.changes}
        after = self.rules(self.world, self.relations | changed)
        premises = [self.known[name] for name in PREMISES.get((action, invariant), self.known)]
        is_honest = self.before.honest(arguments[0]) if sorts[0] is OPERATOR else True
        return [*premises, is_honest, step.allowed, Not(formula(INVARIANTS[invariant], after))]

    def claim_fails(self, claim):
        earlier = list(CLAIMS)[: list(CLAIMS).index(claim)]
        known = self.known | {name: formula(CLAIMS[name], self.before) for name in earlier}
        return [*(known[name] for name in PREMISES.get(claim, known)), Not(formula(CLAIMS[claim], self.before))]

    def relation_after(self, change):
        def relation(*arguments):
            first, rest = arguments[: len(change.at)], arguments[len(change.at) :]
            is_changed = And(*(argument == at for argument, at in zip(first, change.at, strict=True)))
            return If(is_changed, change.value(*rest), self.relations[change.relation](*arguments))

        return relation


def require(obligations):
    answers = {name: solve(formulas) for name, formulas in obligations.items()}
    wrong = [
        f"{name} is false" if answer == z3.sat else f"{name} is too hard: name what it rests on in PREMISES"
        for name, answer in answers.items()
        if answer != z3.unsat
    ]
    if wrong:
        raise Failure("; ".join(wrong))


def solve(formulas, attempts=ATTEMPTS):
    for seed in range(attempts):
        # In a context of its own, the answer does not depend on what this process has solved before.
        context = z3.Context()
        solver = z3.Solver(ctx=context)
        solver.set(rlimit=EFFORT_MAX, random_seed=seed)
        solver.add(*(as_z3(formula).translate(context) for formula in formulas))
        if (answer := solver.check()) != z3.unknown:
            break
    return answer
