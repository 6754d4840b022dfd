#!/usr/bin/env python3
"""Searches the rules for restarts exhaustively, for seven operators and one interval: journal/five-cold-operators.md.

A cast gives each operator a role. The attacker then chooses what each did before the restarts, who witnessed that,
whom each hears afterwards, and what the liars tell each. The rule that was built is one value of `Rule`, and those
that lost are others. It takes half a minute.

It leaves out Simplex's views (a decision is five votes), hacked meters, forced seals, lives, clocks, recoveries
and calendars.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache
from itertools import combinations, combinations_with_replacement, product
from typing import NamedTuple

ROLES = {
    "L": "lies",
    "X": "has lost its disk",
    "S": "was restored with its anchor, to before its lane began",
    "W": "was restored with its anchor, to a moment within the interval",
    "B": "was restored to before its lane began, and has no anchor or a blank one",
    "N": "was restored or is empty, sits out, and its anchor's disk is sound",
    "D": "lost power with its anchor, and both disks are sound",
    "V": "rebooted, and its anchor vouches",
    "E": "first started late, sat out on suspicion, and now serves",
    "C": "booted before the opening, and had not yet met four peers",
    "U": "stayed up",
}
# Only in the cases of liveness: absent, proved to have forked and silent, and confirming but casting no vote.
ABSENT, FORKED, VOTELESS = "A", "F", "M"


@dataclass(frozen=True)
class Rule:
    cold_needed: int = 5
    """So many cold operators, itself included, end a doubt."""
    needs_kept_anchor: bool = True
    has_veto: bool = True
    cells_answer: bool = True
    skips_forkers: bool = True
    absent_is_cold: bool = False
    cells_count_as_booted: bool = False
    stays_cold: bool = False


BUILT = Rule()
BEFORE = Rule(cold_needed=99, has_veto=False, cells_answer=False, skips_forkers=False)
LOSERS = {
    "four are enough": replace(BUILT, cold_needed=4),
    "six are needed": replace(BUILT, cold_needed=6),
    "a rebooted anchor vouches": replace(BUILT, cold_needed=1),
    "nodes without a sound anchor count too": replace(BUILT, needs_kept_anchor=False),
    "whoever sits out is cold": replace(BUILT, absent_is_cold=True),
    "a cell's answer loosens the restraint": replace(BUILT, cells_count_as_booted=True),
    "stay cold until four peers are met": replace(BUILT, stays_cold=True),
}


class Answer(NamedTuple):
    confirms: bool = False
    runs: bool = False
    """It comes from a running round."""
    steady: bool = False
    """The sender's memory is unbroken."""
    booted: bool = False
    """It counts in the restraint."""
    cold: bool = False
    proves: bool = False
    """The sender can show a batch that the asker lacks."""


SILENCE = Answer()
LIES = (SILENCE, *(Answer(True, True, not booted, booted, cold) for booted in (False, True) for cold in (False, True)))

# A node waits, is free, or only follows, and then counts a set of peers as booted.
Mode = str | frozenset[int]
Followers = Sequence[tuple[int, frozenset[int]]]
WAIT, FREE = "wait", "free"


def answer(rule: Rule, role: str, knows_more: bool) -> Answer:
    """What an honest peer says, if it is heard. One that `knows_more` once had a batch that the asker now lacks."""
    if role in "UCE":
        cold = role == "C" and rule.stays_cold or role == "E" and rule.absent_is_cold
        return Answer(not knows_more, True, True, False, cold, knows_more)
    if role in "DV":
        return Answer(not knows_more, True, False, True, True, knows_more)
    if role in "SWB":
        return Answer(True, True, False, True, True)
    if role == "X" or role == FORKED and rule.skips_forkers:
        return Answer(True, False, False, True, True)
    if role == "N" and rule.cells_answer:
        return Answer(not knows_more, False, False, rule.cells_count_as_booted, True)
    return LIES[1] if role == VOTELESS else SILENCE


@cache
def mode_of(rule: Rule, answers: tuple[Answer, ...]) -> Mode:
    """The rule itself."""
    confirming = [it for it in answers if it.confirms]
    if sum(it.runs for it in confirming) < 4:
        return WAIT
    is_vetoed = rule.has_veto and any(it.proves for it in answers)
    if 1 + sum(it.cold for it in confirming) >= rule.cold_needed and not is_vetoed:
        return FREE
    if 6 - len(confirming) + any(not it.steady for it in confirming) > 1:
        return WAIT
    booted = frozenset(peer for peer, it in enumerate(answers) if it.booted)
    return FREE if len(booted) > 2 else booted


@cache
def modes(rule: Rule, peers: tuple[str, ...], lacks_witnessed: bool) -> frozenset[Mode]:
    """Every mode but waiting to which the attacker can bring a restored node."""
    found, seen = set(), set()
    for witnesses in combinations(range(6), 4 if lacks_witnessed else 0):
        options = []
        for peer, role in enumerate(peers):
            # A restored site may have forked unwitnessed batches, which liars can show.
            forked = (answer(rule, FORKED, False),) if role == "S" else ()
            options.append(LIES if role == "L" else (SILENCE, answer(rule, role, peer in witnesses), *forked))
        if tuple(options) not in seen:
            seen.add(tuple(options))
            for answers in product(*options):
                found.add(mode_of(rule, answers))
                if FREE in found:
                    return frozenset([FREE])
    return frozenset(found - {WAIT})


def second_lives(rule: Rule, cast: str, me: int) -> list[Mode]:
    """How a restored node can say a second thing."""
    if cast[me] == "B" and rule.needs_kept_anchor:
        rule = replace(rule, cold_needed=99)
    alike = cast.replace("W", "S").replace("B", "S")
    others = sorted((it for it in range(7) if it != me), key=lambda it: alike[it])
    peers = tuple(alike[it] for it in others)
    # A disk that lacks witnessed batches cannot know what else it has forgotten, so the restraint is no help.
    if modes(rule, peers, True):
        return [FREE]
    return [renamed(it, others) for it in modes(rule, peers, False)] if cast[me] == "W" else []


def renamed(mode: Mode, others: Sequence[int]) -> Mode:
    return mode if isinstance(mode, str) else frozenset(others[peer] for peer in mode)


def seals_after(first: set[int], followers: Followers) -> set[int]:
    """A follower's seal covers those of `5 - b` peers that have not booted, so it lacks a report only if they do."""
    sealed = set(first)
    while new := [it for it, booted in followers if it not in sealed and len(sealed - booted) + len(booted) >= 5]:
        sealed.update(new)
    return sealed


def has_certificate(sent: set[int], followers: Followers, quantifier: Callable[[Iterable[bool]], bool] = any) -> bool:
    """A follower sends no vote. Its own completes four others', less that of a booted peer, if there is one."""
    completes = (booted and quantifier(len(sent - {me, it}) >= 4 for it in booted) for me, booted in followers)
    return len(sent) >= 5 or any(completes)


@cache
def is_unsafe(rule: Rule, cast: str) -> bool:
    """Each first takes a side: it votes for A or B, or it acks a report or seals without it. Liars take both."""
    choices: list[list[tuple[int | None, Mode]]] = []
    for me, role in enumerate(cast):
        second = second_lives(rule, cast, me) if role in "SWB" else []
        takes_both = role == "L" or FREE in second
        choices.append([(None, FREE)] if takes_both else [(side, mode) for side in (0, 1) for mode in second or [WAIT]])
    for picks in product(*choices):
        said = [{it for it, (side, _) in enumerate(picks) if side in (None, wanted)} for wanted in (0, 1)]
        follow = [
            [(it, mode) for it, (side, mode) in enumerate(picks) if side == 1 - wanted and not isinstance(mode, str)]
            for wanted in (0, 1)
        ]
        has_two_decisions = all(has_certificate(said[it], follow[it]) for it in (0, 1))
        # A follower that may have forgotten a seal acks nothing.
        if has_two_decisions or len(said[0]) >= 5 and len(seals_after(said[1], follow[1])) >= 5:
            return True
    return False


def is_live(rule: Rule, cast: str, is_in_vote: bool) -> bool:
    """Whether totals come once all who are up can talk, whatever the liars tell each of them."""
    liars, doubting = ([it for it, role in enumerate(cast) if role == wanted] for wanted in "LD")
    options: list[list[Mode]] = []
    for me in doubting:
        others, reached = [it for it in range(7) if it != me], set()
        for lies in product(LIES, repeat=len(liars)):
            told = dict(zip(liars, lies, strict=True))
            reached.add(
                renamed(mode_of(rule, tuple(told.get(it) or answer(rule, cast[it], False) for it in others)), others)
            )
        options.append([WAIT] if WAIT in reached else list(reached - {FREE}) or [FREE])
    voteless = {it for it, role in enumerate(cast) if role == VOTELESS}
    for picks in product(*options):
        taken = list(zip(doubting, picks, strict=True))
        free = {it for it, role in enumerate(cast) if role in "UVC"} | {it for it, mode in taken if mode == FREE}
        followers = [(it, mode) for it, mode in taken if not isinstance(mode, str)]
        if not (
            has_certificate(free, followers, all)
            if is_in_vote
            else len(seals_after(free | voteless, followers) - voteless) >= 5
        ):
            return False
    return True


def count(cast: str, roles: str) -> int:
    return sum(role in roles for role in cast)


def ordered(cast: Iterable[str]) -> str:
    return "".join(sorted(cast, key=list(ROLES).index))


def is_promised(cast: str) -> bool:
    """The journal's cases a to d, and one more that a test plays."""
    if cast == "LLXSUUU":
        return True
    sites, others = count(cast, "SWB"), count(cast, "NDV")
    return count(cast, "LX") <= 2 and (sites == 0 or sites + others == 1 or sites + others == 2 and "W" not in cast)


def twins(case: str) -> Iterator[str]:
    """Casts in which those who are heard see just `case`, though the absent were only cut off, and have published."""
    could_be = {"U": "UL", "C": "UL", "V": "VL", "D": "DSL", "N": "NSL", "X": "XL"}
    for cast in map(ordered, product(*(could_be.get(role, "U") for role in case))):
        if count(cast, "L") <= 2 and count(case, "ALFM") + count(cast, "LSX") >= 5:
            yield cast


def least(casts: set[str]) -> list[str]:
    """Those that do not become another of them when one role is made milder."""
    ranks = ["LX", "W", "SB", "N", "D", "V", "EC", "U"]
    milder = {role: "".join(ranks[at + 1 :]) for at, rank in enumerate(ranks) for role in rank}
    steps = {it: [ordered(it[:at] + to + it[at + 1 :]) for at in range(7) for to in milder[it[at]]] for it in casts}
    return sorted(it for it in casts if casts.isdisjoint(steps[it]))


CASTS = [
    it for it in map("".join, combinations_with_replacement(ROLES, 7)) if count(it, "L") == 2 and count(it, "X") <= 1
]
CASES = [it for it in map("".join, combinations_with_replacement("ALXNDVCU", 7)) if count(it, "ALXN") <= 2]


def unsafe(rule: Rule) -> set[str]:
    """A liar can do all that any other role can, so fewer than two need no search."""
    return {it for it in CASTS if is_unsafe(rule, it)}


def stuck(rule: Rule) -> set[str]:
    return {it for it in CASES if not (is_live(rule, it, False) and is_live(rule, it, True))}


def main() -> None:
    before, built = unsafe(BEFORE), unsafe(BUILT)
    assert not any(map(is_promised, before | built))
    print(f"{len(CASTS)} casts with two liars. Both rules keep the {sum(map(is_promised, CASTS))} that are promised.")
    print("The least that only the built rule makes unsafe:", *(it for it in least(built) if it not in before))

    left = stuck(BUILT)
    forced = {it for it in left if any(map(is_promised, twins(it)))}
    print(f"{len(CASES)} cases in which five can serve. Stuck: {len(stuck(BEFORE))} before, and {len(left)} now.")
    print(f"{len(forced)} of those have a promised twin.")
    assert left <= stuck(BEFORE)
    rebooted = (it.replace("U", "V").replace("C", "V") for it in left)
    assert all(is_live(BUILT, it, when) for it in rebooted for when in (False, True)), "the remedy ends every stall"

    print("The options that lost, with the least casts that they make unsafe (* if promised):")
    for name, rule in LOSERS.items():
        worse = [it + "*" * is_promised(it) for it in least(unsafe(rule) - built)]
        print(f"  {name}: {len(stuck(rule))} stuck;", *worse or ["none"])


if __name__ == "__main__":
    main()
