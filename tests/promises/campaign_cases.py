"""The campaign's scenarios as cases of this check, named campaign-SCENARIO-PATH-WORKERS.

The path `batched` has none, since the judge can read no answer to an upload. scripts/campaign plays that.
"""

import collections
import csv
import dataclasses

import campaign_town
from campaign import PATHS, SCENARIOS, LabFault, Scenario, stretch_of
from cases import Case
from judge import METERS_MIN
from play import is_acted
from stage import Fault, Stage
from town import Row


@dataclasses.dataclass(frozen=True)
class Town:
    habit: str
    stretch: int

    def __str__(self) -> str:
        return f"{self.habit}-x{self.stretch}"

    def __call__(self, case: Case, seed: int) -> tuple[dict[int, tuple[str, str]], list[Row]]:
        meters, rows = campaign_town.make(case.meters, case.intervals, self.habit, self.stretch, seed)
        return {number: (district, kind) for number, district, kind in meters}, [Row(*row) for row in rows]


def fault_of(fault: LabFault) -> Fault:
    rest = dict(fault)
    kind, nodes, at, until, worker = (rest.pop(key, None) for key in ("kind", "nodes", "at_s", "until_s", "worker"))
    (value,) = rest.values() or [None]
    return Fault(kind, nodes, at, until, value, worker)


def expect_a_small_pool(stage: Stage) -> None:
    """Spoils a run whose town is so small that other districts could fill the pool, which is to stay one short."""
    with (stage.folder / "scenario/meters.csv").open() as file:
        sizes = collections.Counter(row["district"] for row in csv.DictReader(file))
    if any(size < 2 * METERS_MIN for name, size in sizes.items() if name not in campaign_town.SPARSE):
        stage.errors.append("the town has too many small districts; raise --scale")


def expect_lies_heard(faults: list[Fault], stage: Stage) -> None:
    """Spoils the run unless honest nodes showed that each bout of lying had reached them."""
    heard: collections.Counter[int] = collections.Counter()
    for log in stage.folder.glob("machines/*/lies.log"):
        for index, _, count in map(str.split, log.read_text().splitlines()):
            heard[int(index)] += int(count)
    for index, fault in enumerate(filter(is_acted, faults)):
        if fault.kind == "lie" and not heard[index]:
            stage.errors.append(f"no honest node heard the lies that began at {fault.at}")


def case_of(scenario: Scenario, path: str, workers: int) -> Case:
    stretch = stretch_of(path)
    faults = [fault_of(fault) for fault in scenario.faults_on(path)]

    def expect_aims_met(stage: Stage) -> None:
        expect_lies_heard(faults, stage)
        if "no-subtraction" in scenario.aims_at:
            expect_a_small_pool(stage)

    return Case(
        f"campaign-{scenario.name}-{path}-{workers}",
        PATHS[path],
        faults,
        interval_s=stretch * campaign_town.INTERVAL_S,
        cutoff_s=stretch * campaign_town.CUTOFF_S,
        intervals=scenario.intervals,
        workers=workers,
        delay_ms=0,
        # The town's dying meters choose operators by whether they lie.
        is_fixed=True,
        town=Town(scenario.habit, stretch),
        due_s=tuple(scenario.due_on(path).items()),
        epilogue=expect_aims_met,
    )


# As in cases.py, the longest come last.
CAMPAIGN = [
    case_of(scenario, path, workers)
    for scenario in reversed(SCENARIOS)
    for path in ("relayed", "direct", "gateways")
    for workers in (1, 3)
    if workers > 1 or not scenario.needs_workers
]
