#!/usr/bin/env python3
"""Holds the folder that play.py has left against the plain readings. Exits with 1 if anything is amiss."""

import csv
import json
import os
import sys
from collections import Counter
from pathlib import Path
from typing import Any

from play import FIRST, LAST, WEEK

os.chdir(sys.argv[1])
METERS = {int(it): facts for it, facts in json.loads(Path("plain.json").read_text()).items()}
INTERVALS = range(1, LAST + 1)
faults = 0


def rule(name: str, applied: int, broken: list[Any]) -> None:
    global faults
    faults += bool(broken) or not applied
    print(f"{name}: {len(broken)} of {applied} broken", *broken[:12])


def text(name: str) -> str:
    return Path("out", name).read_text()


def table(name: str) -> list[dict[str, str]]:
    return list(csv.DictReader(text(name).splitlines()))


def lines(name: str) -> list[Any]:
    return [json.loads(it) for it in Path(f"log/{name}.out").read_text().splitlines() if it[0] in "[{"]


def plain(interval: int, district: str | None) -> tuple[int, int]:
    within = [it for it in METERS if (it, interval) in saved and district in (None, "", METERS[it]["district"])]
    readings = [METERS[it]["wh"][interval] for it in within]
    return sum(readings), len(readings)


def totals(name: str, rows: list[tuple[int, str | None, Any]], intervals: range) -> None:
    """Each is the sum of the saved readings, and none is missing."""
    wrong = [row for row in rows if row[0] in intervals and str(row[2]) != str(plain(*row[:2])[0])]
    rule(name, len(rows), wrong + sorted(set(intervals) - {it[0] for it in rows}))


saved = {(it, said["interval"]) for it in METERS for said in lines(f"meter{it}") if said.get("outcome") == "saved"}
lacking = [(it, interval) for interval in INTERVALS for it in METERS if (it, interval) not in saved]
rule("every reading has a receipt that says saved", len(METERS) * len(INTERVALS), lacking)
print(*Counter((interval, METERS[it]["age"], METERS[it]["way"]) for it, interval in lacking).items())

rows = table("totals-end-new.csv")
uncounted = [(it["interval"], it["district"], it["counted_meters"]) for it in rows]
rule("just those are counted", len(rows), [it for it in uncounted if int(it[2]) != plain(int(it[0]), it[1])[1]])
for name in "end-old", "end-new", *(f"operator{it}" for it in range(1, 8)):
    rows = table(f"totals-{name}.csv")
    totals(f"totals, {name}", [(int(it["interval"]), it["district"], it["net_wh"]) for it in rows], INTERVALS)
for name in "feed", "old-feed", "historian":
    figures = [(it["interval"], figure) for it in lines(name) for figure in it["figures"]]
    named = [(at, it["name"] if it["level"] == "district" else None, it["wh"]) for at, it in figures]
    totals(name, named, range(7, LAST + 1))
named = [(it["interval"], it["district"], it["net_wh"]) for rows in lines("old-python") for it in rows]
totals("old Python", named, range(2, LAST + 1))
named = [(it["interval"], None, it["totals"][-1]["net_wh"]) for it in lines("old-follow")]
totals("old totals --follow", named, range(7, LAST + 1))

pairs = [(f"{it}-before{ending}", f"{it}-after{ending}") for it, ending in [("totals", ".csv"), ("invoices", ".csv")]]
pairs += [("invoices-before.csv", "invoices-end-first.csv"), ("reconcile-before", "reconcile-after")]
rule("the same before and after", len(pairs), [it for it in pairs if text(it[0]) != text(it[1])])
for week, name in enumerate(["before", "end-second"]):
    rows = table(f"invoices-{name}.csv")
    billed = {(it["meter"], it["kind"]): (it["kwh"], it["basis"]) for it in rows}
    wanted = {}
    for meter, facts in METERS.items():
        readings = facts["wh"][FIRST + week * WEEK :][:WEEK]
        for kind, sign in [("import", 1), ("export", -1)] * (facts["way"] in ("relayed", "gateway", "http")):
            wanted[str(meter), kind] = str((sum(max(sign * it, 0) + 20 for it in readings) + 500) // 1000), "statement"
    rule(
        f"invoices, {name}",
        len(wanted),
        [(it, billed.get(it), wanted[it]) for it in wanted if billed.get(it) != wanted[it]],
    )

events = Path("events").read_text().splitlines()
failed = [f"\n{it}" for it in events if "had ended" in it or (" exit " in it and " exit 0" not in it)]
rule("commands and processes", len(events), failed)
rule("no panic", 1, [it for it in Path("log").iterdir() if "panicked" in it.read_text()])
sys.exit(bool(faults))
