"""What holds in every run that keeps the rules."""

from itertools import product

import z3
from z3 import And, If, Implies, Not, Or

from .rules import ALLOWANCE, CHANGES, HONEST, INTERVAL_TICKS, INTERVALS, NONE, NOTICE, QUORUM, enough


def one_history(run):
    """Whatever a reader can be made to believe follows the last change that was really adopted, and has no rival."""
    return And(
        [
            Implies(run.is_believed(change, it), And(run.adopts[it] == change, run.follows[change] == run.head(it)))
            for change, it in product(CHANGES, INTERVALS)
        ]
    )


def five_had_grounds(run):
    """A quorum had grounds for an adopted change, which they had not lost by the interval before."""

    def had_grounds(me, change, interval):
        has_lapsed = interval > 0 and run.loses[me, change].before(run.published[interval - 1])
        is_fit = Implies(run.is_committee[change], run.by_hand[me, change])
        return And(run.gains[me, change].before(run.published[interval]), Not(has_lapsed), is_fit)

    return of_each_adoption(run, had_grounds)


def within_the_allowance(run):
    """The adopted rows that no honest person looked at are within the allowance, however they were cut up."""
    unattended = [
        If(And(run.adopts[it] == change, Not(Or([run.by_hand[me, change] for me in HONEST]))), run.rows[change], 0)
        for change, it in product(CHANGES, INTERVALS)
    ]
    return z3.Sum(unattended) <= ALLOWANCE


def adopted_is_stored(run):
    """An adopted change can be had from honest operators."""
    return of_each_adoption(run, lambda me, change, it: run.stores[me, change].before(run.published[it]))


def full_notice(run):
    """A quorum voted for an adopted change before the next interval opened."""

    def voted_in_time(me, change, interval):
        vote = run.votes[me, change, interval]
        return And(vote.happens, vote.time < (interval + 1) * INTERVAL_TICKS)

    return of_each_adoption(run, voted_in_time)


def known_before_it_holds(run):
    """No honest operator takes a report for an interval without knowing every change that holds in it."""
    return And(
        [
            Implies(
                And(run.opens[me, later].happens, run.adopts[interval] != NONE),
                run.learns[me, interval].before(run.opens[me, later]),
            )
            for me, interval, later in product(HONEST, INTERVALS, INTERVALS)
            if later >= interval + NOTICE
        ]
    )


def each_committee_hands_over(run):
    """A committee is adopted by the one just before it, which is all that a meter can check."""
    return And(
        [
            Not(And(run.adopts_committee(interval), run.adopts_committee(later)))
            for interval, later in product(INTERVALS, INTERVALS)
            if interval < later < interval + NOTICE
        ]
    )


CLAIMS = [
    one_history,
    five_had_grounds,
    within_the_allowance,
    adopted_is_stored,
    full_notice,
    known_before_it_holds,
    each_committee_hands_over,
]


def published_before_it_holds(run):
    """This is not true. A change that has its votes may finish late, if the network holds up its interval."""
    return And(
        [
            Implies(run.adopts[it] == change, run.published[it].time < (it + NOTICE) * INTERVAL_TICKS)
            for change, it in product(CHANGES, INTERVALS)
        ]
    )


def of_each_adoption(run, is_true_of):
    """Says that something is true of enough honest operators to make a quorum with the liars."""
    return And(
        [
            Implies(run.adopts[it] == change, enough(QUORUM, [is_true_of(me, change, it) for me in HONEST]))
            for change, it in product(CHANGES, INTERVALS)
        ]
    )
