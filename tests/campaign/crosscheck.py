"""A second, small judge of a record, in case `gridsum-lab check` itself is wrong. The two share no code."""

import csv
import json
import re
from collections import Counter, defaultdict
from pathlib import Path

METERS_MIN = 50


def broken(scenario: Path, record: Path) -> Counter:
    """Counts the cases that break each rule."""
    found = Counter()
    district_of = {row["meter"]: row["district"] for row in rows(scenario / "meters.csv")}
    honest = set(honest_readings(scenario))
    listed = {(row["interval"], row["report_id"]): row for row in rows(record / "included.csv")}
    found["a meter is listed twice"] = sum(1 for _ in rows(record / "included.csv")) - len(
        {(row["interval"], row["meter"]) for row in listed.values()}
    )

    lists = defaultdict(list)
    for row in (row for path in record.glob("outcomes*.csv") for row in rows(path)):
        entry = listed.pop((row["interval"], row["report_id"]), None)
        if entry is None:
            found["saved but not listed"] += row["outcome"] == "saved" or len(row["ackers"]) >= 5
            continue
        found["rejected but listed"] += row["outcome"] not in ("saved", "none")
        found["invalid but listed"] += (row["meter"], row["interval"], row["wh"]) not in honest
        found["listed elsewhere"] += (entry["meter"], entry["district"]) != (row["meter"], district_of[row["meter"]])
        lists[int(row["interval"]), entry["district"]].append(int(row["wh"]))
    found["listed but never sent"] = len(listed)

    intervals = {int(interval) for _, interval, _ in honest}
    sizes, percent = Counter(district_of.values()), coverage_min_percent(scenario)
    due = {(k, name): total for k in intervals for name, total in totals(lists, k, sizes, percent).items()}
    served = [json.loads(line) for line in (record / "totals.jsonl").read_text().splitlines()]
    found["wrong total"] = sum(total["wh"] != due[total["interval"], total["district"]] for total in served)
    found["too few signers"] = sum(len(set(total["signers"])) < 5 for total in served)
    found["total never served"] = len(due.keys() - {(total["interval"], total["district"]) for total in served})
    return +found


def honest_readings(scenario):
    """Every value that a meter really signed and dealt correctly."""
    for row in rows(scenario / "readings.csv"):
        kind, *arguments = row["behaviour"].split(":")
        if kind not in ("forged", "bad-share", "out-of-range"):
            yield row["meter"], row["interval"], row["wh"]
        if kind in ("conflict", "amend"):
            yield row["meter"], row["interval"], arguments[-1]


def coverage_min_percent(scenario):
    stated = re.search(r"^\s*coverage_min_percent\s*=\s*(\d+)", (scenario / "scenario.toml").read_text(), re.MULTILINE)
    return int(stated[1]) if stated else 0


def totals(lists, interval, sizes, percent):
    """What each district's total must be, and under None the system's. A refusal is None."""
    covered = {name for name, size in sizes.items() if 100 * len(lists[interval, name]) >= percent * size}
    values = {name: lists[interval, name] if name in covered else [] for name in sizes}
    large = [wh for each in values.values() if len(each) >= METERS_MIN for wh in each]
    pool = [wh for each in values.values() if len(each) < METERS_MIN for wh in each]
    values[None] = large + (pool if len(pool) >= METERS_MIN else [])
    return {name: sum(each) if len(each) >= METERS_MIN else None for name, each in values.items()}


def rows(path):
    with path.open(newline="") as file:
        yield from csv.DictReader(file)


if __name__ == "__main__":
    import sys

    found = broken(Path(sys.argv[1]), Path(sys.argv[2]))
    print(dict(found) or "every total is the sum of its list, and every saved reading is listed")
    sys.exit(bool(found))
