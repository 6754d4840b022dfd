"""The model must allow all that the real code does, and must refuse what it does with a bug planted."""

from collections import Counter
from dataclasses import dataclass, field
from functools import partial

from ..check import Check, Failure
from ..model.actions import Model
from . import simulator
from .projection import project
from .steps import Refused, Replay

# Each with the simulator's options. docs/testing.md says what each range of seeds plays.
SEEDS = [
    (range(200), []),
    (range(200, 240), ["--lose-reports"]),
    (range(10), ["--bad-cache"]),
    (range(9_000_000_000, 9_000_000_030), []),
    (range(9_000_000_030, 9_000_000_060), ["--lose-reports"]),
]
MUTANTS = ["ack-after-sealing", "seal-on-four-lanes", "seal-without-settling", "decide-on-four-seals"]
MUTANT_SEEDS = range(40)
# A process of the simulator takes a while to make its keys and reports, which all of its seeds then share.
TASK_SEEDS = 10

# The replay must come to take each of these.
STEPS = {*Model.actions, "draw_up_list"} - {"confirm_custody", "tag_an_ack"}  # A history has no tags.


@dataclass
class Replayed:
    """What came of one seed."""

    # Whether the simulator's own judge saw a promise broken.
    breaks_a_promise: bool
    # The first step that the model refused.
    refusal: str | None = None
    steps: Counter = field(default_factory=Counter)


def checks():
    simulator.build(MUTANTS)
    real = [task for seeds, options in SEEDS for task in tasks(seeds, options, mutant="")]
    yield Check("the model allows every run of the real code", real, require_all_allowed)
    for mutant in MUTANTS:
        yield Check(f"the model refuses {mutant}", tasks(MUTANT_SEEDS, [], mutant), require_some_refused)


def tasks(seeds, options, mutant):
    starts = range(0, len(seeds), TASK_SEEDS)
    return [partial(replay, seeds[start : start + TASK_SEEDS], options, mutant) for start in starts]


def replay(seeds, options, mutant):
    runs = []
    for seed, (violation, histories) in simulator.histories(seeds, options, mutant):
        runs.append(run := Replayed(breaks_a_promise=violation is not None))
        for history in histories:
            for meter, part in project(history).items():
                try:
                    run.steps += Replay(history, part.reports).play(part.events)
                except Refused as step:
                    place = " ".join([f"seed {seed},", *options, f"interval {history['interval']}, meter {meter}"])
                    run.refusal = run.refusal or f"{place}: {step}"
    return runs


def require_all_allowed(results):
    runs = sum(results, [])
    if refusals := [run.refusal for run in runs if run.refusal]:
        advice = "either the code has a bug, or the model must change with it"
        raise Failure("\n".join([f"it refuses {len(refusals)} of {len(runs)}; {advice}", *refusals[:10]]))
    steps = sum((run.steps for run in runs), Counter())
    if untried := STEPS - set(steps):
        raise Failure(f"no run took {', '.join(sorted(untried))}, so the replay has stopped testing it")
    return f"{len(runs)} runs, with " + ", ".join(f"{count} {action}" for action, count in steps.most_common())


def require_some_refused(results):
    runs = sum(results, [])
    refusals = [run.refusal for run in runs if run.refusal]
    if not refusals:
        raise Failure("it allows every run")
    broken = sum(run.breaks_a_promise for run in runs)
    return f"{len(refusals)} of {len(runs)} runs, where {broken} break a promise; the first is {refusals[0]}"
