"""The campaign's scenarios, in the lab's words for faults. Times count from the close of interval 0.

campaign_cases.py makes cases of this check of them, and scripts/campaign plays them through the lab.
"""

import math
from dataclasses import dataclass
from typing import Any

from campaign_town import CUTOFF_S, INTERVAL_S, PEAK_S

ALL = [1, 2, 3, 4, 5, 6, 7]
# With the lab's default keys these lead the first two views of interval 0.
LEADERS = [4, 6]
OTHERS = [1, 2, 3, 5, 7]
STRATEGIES = ["equivocate", "bad-sums", "ack-and-drop", "censor", "phantom", "probe", "stall", "flood", "all"]
STRATEGIES += ["shun", "ambush", "smuggle", "burn"]
PATHS = {"batched": "--batched", "relayed": "--relayed", "direct": "--direct", "gateways": "--gateways 2"}

# A table [[fault]] of the lab's scenario.toml.
LabFault = dict[str, Any]


def stretch_of(path: str) -> int:
    """A meter asks a relay only with 10 s or more to the cutoff, so that path plays the timetable at half speed."""
    return 2 if path == "relayed" else 1


@dataclass(frozen=True)
class Scenario:
    name: str
    faults: list[LabFault]
    intervals: int = 3
    habit: str = "usual"
    # Intervals, each with the time by which its totals must be out.
    due_s: tuple[tuple[int, float], ...] = ()
    # How long after those times they may come. This is the nodes' own time, so a slower timetable leaves it alone.
    grace_s: float = 0
    # Rules of `gridsum-lab check` that must have had something to judge.
    aims_at: tuple[str, ...] = ()

    @property
    def needs_workers(self) -> bool:
        return any("worker" in fault for fault in self.faults)

    def faults_on(self, path: str) -> list[LabFault]:
        return [
            {key: it[key] * stretch_of(path) if key.endswith("_s") else it[key] for key in it} for it in self.faults
        ]

    def due_on(self, path: str) -> dict[int, float]:
        """By when each interval's totals must be out. Every interval must have them in the end."""
        due_s = {interval: stretch_of(path) * at_s + self.grace_s for interval, at_s in self.due_s}
        return dict.fromkeys(range(self.intervals), math.inf) | due_s


def peak(interval):
    return interval * INTERVAL_S + PEAK_S


def cutoff(interval):
    return interval * INTERVAL_S + CUTOFF_S


def around_cutoffs(kind, nodes, at_s, until_s):
    """In each of three intervals, with times that count from its cutoff."""
    return [fault(kind, nodes, cutoff(interval) + at_s, cutoff(interval) + until_s) for interval in range(3)]


def fault(kind, nodes, at_s, until_s=None, **rest):
    return {"kind": kind, "nodes": nodes, "at_s": at_s} | ({} if until_s is None else {"until_s": until_s}) | rest


def lie(strategy, nodes=LEADERS):
    return [fault("lie", nodes, 0, strategy=strategy)]


def thrice(kind, nodes, **rest):
    """At the peak of interval 0, across the cutoff of interval 1, and in the middle of closing interval 2."""
    spans = [(peak(0), peak(0) + 3), (cutoff(1) - 1, cutoff(1) + 3), (cutoff(2) + 0.4, cutoff(2) + 3)]
    faults = [fault(kind, nodes, *span, **rest) for span in spans]
    if kind == "rollback":
        # Each goes back to a moment after which the node passed and acked a great deal.
        return [each | {"snapshot_s": peak(interval) - 1} for interval, each in enumerate(faults)]
    return faults


def split(strategy):
    """Three against four with a liar on each side, from the first peak until after the second cutoff."""
    return lie(strategy) + [fault("partition", [1, 2, 4], peak(0), cutoff(1) + 2)]


def far(nodes, delay_ms):
    """One fault each, so that a link between two of them has twice the delay. Up to 500 ms, none counts as faulty."""
    return [fault("slow", [node], 0, delay_ms=delay_ms) for node in nodes]


# A lane can be forked only while there are passes to put in it, so the last bout begins in the second burst.
BOUTS = [(peak(0), peak(0) + 3), (cutoff(1) - 1, cutoff(1) + 3), (cutoff(2) - 2, cutoff(2) + 3)]

SCENARIOS = [
    # The longest comes first, so that it does not run alone at the end.
    Scenario("eight-undecided", [fault("partition", [1, 2, 3], peak(0), cutoff(7) + 2)], intervals=8),
    Scenario("calm", []),
    *[Scenario(f"lie-{strategy}", lie(strategy)) for strategy in STRATEGIES],
    *[Scenario(kind, thrice(kind, LEADERS)) for kind in ["kill", "wipe", "rollback", "pause", "partition", "isolate"]],
    Scenario("slow", thrice("slow", LEADERS, delay_ms=800)),
    Scenario("skew", thrice("skew", [4], offset_ms=4000) + thrice("skew", [6], offset_ms=-4000)),
    Scenario("lie-in-bouts", [fault("lie", LEADERS, *span, strategy="equivocate") for span in BOUTS]),
    Scenario("split-equivocate", split("equivocate")),
    Scenario("split-all", split("all")),
    Scenario("kill-all", thrice("kill", ALL)),
    Scenario("pause-all", thrice("pause", ALL)),
    # Two come back with nothing, and those whom they must ask are restarting too.
    Scenario("kill-five-wipe-two", thrice("kill", [1, 2, 3, 5, 7]) + thrice("wipe", LEADERS)),
    # Three honest acks are all that a saved reading may rest on. Here those nodes crash as well.
    Scenario("ack-and-drop-kill-three", lie("ack-and-drop") + thrice("kill", [1, 2, 3])),
    Scenario("equivocate-kill-five", lie("equivocate") + thrice("kill", [1, 2, 3, 5, 7])),
    # A node that has forgotten asks its peers what it said, and one of them lies.
    Scenario("rollback-beside-liar", lie("equivocate", [6]) + thrice("rollback", [4])),
    # Nothing is saved after interval 0 unless the two wiped nodes have really recovered.
    Scenario("wiped-then-needed", [fault("wipe", [1, 2], peak(0), peak(0) + 3), fault("kill", LEADERS, peak(1))]),
    Scenario("censor-on-slow-links", lie("censor") + [fault("slow", [1, 2], 0, delay_ms=60)]),
    Scenario(
        "shifting-partitions",
        [fault("partition", [1 + step % 7, 1 + (step + 3) % 7], 1 + 2 * step, 4 + 2 * step) for step in range(17)],
    ),
    # Six operators lose a worker, but no slice loses more than two.
    Scenario(
        "a-worker-each",
        thrice("kill", [1, 2], worker=0) + thrice("pause", [3, 5], worker=1) + thrice("isolate", LEADERS, worker=2),
    ),
    Scenario("wipe-one-worker", thrice("wipe", [4], worker=0) + thrice("rollback", [6], worker=1)),
    Scenario("kill-one-slice", thrice("kill", ALL, worker=1)),
    # Invented reports spoil guesses, and two honest nodes need longer to supply an id than a peer will wait.
    Scenario("rush-phantom-slow", lie("phantom") + [fault("slow", [1, 2], 0, delay_ms=300)], habit="rush"),
    # A node that wakes with reports still unread must not take its own sleep for a lull.
    Scenario("rush-censor-pause", lie("censor") + around_cutoffs("pause", [1, 2, 3], 0.01, 2), habit="rush"),
    # Honest nodes' fetches are paced, and compete with the liars'.
    Scenario("patchy-probe", lie("probe"), habit="patchy"),
    # Two nodes die with passes sent for reports that only they hold: in the burst, at its end, and then for good.
    Scenario(
        "patchy-holders-killed",
        [
            fault("kill", [1, 2], cutoff(0) - 1, cutoff(0) + 3),
            fault("kill", [1, 2], cutoff(1) - 0.3, cutoff(1) + 3),
            fault("kill", [1, 2], cutoff(2) + 0.05),
        ],
        habit="patchy",
    ),
    # Node 1 returns empty in the next burst, and the last two totals need it. The first may have to wait for node 4,
    # since node 1 passed reports that only its lost disk held.
    Scenario(
        "patchy-wiped-needed",
        [
            fault("wipe", [1], cutoff(0) - 1, cutoff(1) - 1.5),
            fault("kill", LEADERS, cutoff(0) - 0.2, 90),
            fault("kill", [6], cutoff(0) - 0.2),
        ],
        habit="patchy",
        due_s=((1, 90), (2, 90)),
    ),
    # Lanes fork while their batches travel short, and the only holder of many reports is cut off from its peers.
    Scenario("patchy-equivocate-cut", lie("equivocate") + around_cutoffs("partition", [1], -1, 2), habit="patchy"),
    # Operator 7 leads next after the liars, who use up views while it is away.
    Scenario(
        "burn-pause",
        lie("burn") + [fault("pause", [7], cutoff(0) - 1, cutoff(0) + 18)],
        due_s=((0, cutoff(0) + 18),),
        grace_s=10,
    ),
    # In `far-*` the liars leave no honest node to spare, and links must form anew over 600 to 1,000 ms each way.
    # The third fault ends early, so the later intervals are owed by the deadline.
    Scenario("far-restart", lie("phantom") + far([1, 2, 3], 300) + [fault("kill", [1, 3], peak(0), peak(0) + 3)]),
    # A link is given up after 10 s of silence, so both its ends start to dial at the same moment.
    Scenario(
        "far-healed",
        lie("equivocate")
        + far([1, 2, 3], 400)
        + [fault("partition", [node], peak(0), cutoff(1) - 2) for node in [1, 3]],
    ),
    Scenario("far-all-restart", lie("all") + far(OTHERS, 500) + [fault("kill", OTHERS, peak(0), peak(0) + 3)]),
    # The small districts count 49 meters between them, so the system's total must leave them out.
    Scenario("sparse-all", lie("all"), habit="sparse", aims_at=("no-subtraction",)),
]
