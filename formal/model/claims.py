"""What is proved of every state that a run can reach. Each claim may rest on those before it.

A claim holds for every value of its parameters, as `statements.formula` describes.
"""

from .logic import OPERATOR, QUORUM, And, Implies, Not, Or

# First, four lemmas on reports that a quorum may have passed.


def passed_by_a_quorum_is_good(model, report):
    return Implies(model.could_be_shown(QUORUM, model.passed, report), model.is_good(report))


def passed_by_a_quorum_is_unique(model, report, other):
    are_passed = [model.could_be_shown(QUORUM, model.passed, it) for it in (report, other)]
    return Implies(And(*are_passed, model.same_meter(report, other)), report == other)


def listed_was_passed(model, report):
    return Implies(model.is_listed(report), model.could_be_shown(QUORUM, model.passed, report))


def saved_was_passed(model, report):
    return Implies(model.is_saved(report), model.could_be_shown(QUORUM, model.passed, report))


# These hold whatever reports are lost, and whoever seals by command.


def saved_means_counted(model, report):
    return Implies(And(model.decided(), model.is_saved(report)), model.is_listed(report))


def rejected_never_counts(model, report):
    return Implies(model.is_rejected(report), Not(model.is_listed(report)))


def never_saved_and_rejected(model, report):
    return Not(And(model.is_saved(report), model.is_rejected(report)))


def one_report_a_meter(model, report, other):
    return Implies(
        And(model.is_listed(report), model.is_listed(other), model.same_meter(report, other)), report == other
    )


def listed_is_good(model, report):
    return Implies(model.is_listed(report), model.is_good(report))


def listed_was_stored(model, report):
    """So a listed report can be fetched and summed, unless f + 1 honest operators have lost it."""

    def has_had_it(operator, report):
        return Or(model.is_held(operator, report), model.lost(operator, report))

    return Implies(model.is_listed(report), model.could_be_shown(QUORUM, has_had_it, report))


# These two are narrowed by losses and by commands.


def on_time_is_listed(model, report):
    is_promised = And(model.is_owed(report), model.came_on_time_and_was_kept(report))
    return Implies(And(model.decided(), model.some_decided_seal_waited(), is_promised), model.is_listed(report))


def custody_is_listed(model, report):
    """So a meter with a quorum's tags may stop sending copies."""
    is_promised = And(model.is_owed(report), model.is_in_custody(report), model.nothing_of_its_meter_is_lost(report))
    return Implies(And(model.decided(), model.some_decided_seal_waited(), is_promised), model.is_listed(report))


# The last two say that the close cannot be stalled. They rest on five more lemmas.


def mentions_are_followed(model, me, author, report):
    is_followed = And(
        Implies(model.passed(author, report), model.saw_pass(me, author, report)),
        Implies(model.failed(author, report), model.saw_fail(me, author, report)),
    )
    return Implies(And(model.is_at_rest(), model.honest(author)), is_followed)


def lost_pass_is_declared_or_certified(model, me, author, report):
    is_lost = And(model.is_honest_pass(author, report), Not(model.stored(author, report)))
    return Implies(
        And(model.is_at_rest(), is_lost, model.is_only_one_signed(report)),
        Or(model.saw_loss(me, author, report), model.is_certified(author, report)),
    )


def kept_pass_draws_mentions(model, me, author, report):
    is_kept = And(model.is_honest_pass(author, report), model.stored(author, report))
    return Implies(And(model.is_at_rest(), is_kept), model.for_its_meter(model.mentions, me, report))


def mentioned_by_all_is_settled(model, me, author, report):
    is_mentioned_by_all = model.every_honest(lambda it: model.mentions(it, report))
    return Implies(
        And(model.is_at_rest(), model.is_honest_pass(author, report), is_mentioned_by_all),
        Or(model.is_certified(me, report), model.is_invalid(me, report)),
    )


def two_mentions_make_a_conflict(model, me, report, other):
    def is_mentioned(report):
        return model.some(OPERATOR, lambda it: And(model.honest(it), model.mentions(it, report)))

    are_two = And(is_mentioned(report), is_mentioned(other), model.same_meter(report, other), report != other)
    return Implies(
        And(model.is_at_rest(), are_two, model.nothing_of_its_meter_is_lost(report)), model.has_conflict(me, report)
    )


def honest_passes_settle(model, me, author, report):
    """So liars and hacked meters cannot keep honest operators from sealing."""
    return Implies(
        And(model.is_at_rest(), model.is_honest_pass(author, report), model.nothing_of_its_meter_is_lost(report)),
        model.is_settled(me, author, report),
    )


def passes_settle_despite_losses(model, me, author, report):
    """Nor can the loss of a report, unless its meter has signed twice or f + 1 honest operators have lost it."""
    is_mendable = And(model.is_only_one_signed(report), model.few_have_lost(report))
    return Implies(
        And(model.is_at_rest(), model.is_honest_pass(author, report), is_mendable),
        model.is_settled(me, author, report),
    )
