#!/usr/bin/env python3
"""Holds a record of record.py to the promises, and then to see that it can fail, holds tampered copies to them."""

import argparse
import collections
import json
import math
import sys
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import proofs
from proofs import Event, saying, wire

# A host counts as faulty for this long after its fault, and a round opens this long before its close.
AFTER_S, OPENS_S = 5, 5
LOSSES, DEATHS = ("wipe", "restore"), ("kill", "power", "wipe", "restore", "cut")


class Verdict:
    def __init__(self, events: list[Event]) -> None:
        self.of: dict[str, list[Event]] = collections.defaultdict(list)
        for it in events:
            self.of[it["what"]].append(it)
        self.plan, self.end = self.of["plan"][0], self.of["end"][0]
        self.committee, self.liars = wire.Committee(tomllib.loads(self.plan["committee"])), set(self.plan["liars"])
        self.closes = self.plan["closes"]
        self.applied: collections.Counter[str] = collections.Counter()
        self.broken: dict[str, list[Any]] = collections.defaultdict(list)
        self.published: dict[int, float] = {}
        self.statements: dict[int, Any] = {}
        self.lists: dict[int, dict[str, list[bytes]]] = {}
        self.hear()
        self.judge_reads()
        for interval in range(len(self.closes)):
            self.judge_interval(interval)
        self.judge_the_rest()

    def check(self, promise: str, is_kept: object, *facts: Any) -> None:
        self.applied[promise] += 1
        if not is_kept:
            self.broken[promise].append(facts)

    def hear(self) -> None:
        """Makes one reading of each report, and of each figure that a real meter was handed."""
        fresh = {"answered": math.inf, "held": math.inf, "claim": None, "id": None}
        reports = {it["n"]: fresh | it | {"words": set(), "sent": []} for it in self.of["report"]}

        def add(reading: Event, words: Any, at: float) -> None:
            reading["words"].update(words)
            if proofs.outcome(reading["words"]):
                reading["answered"] = min(reading["answered"], at)
            if len(saying(reading["words"], "custody")) >= 5:
                reading["held"] = min(reading["held"], at)

        for it in self.of["sent"]:
            reports[it["n"]]["sent"] += [(it["at"], it["host"], it["form"])] * (it["form"] != "poll")
        for it in self.of["got"]:
            report = reports[it["n"]]
            add(report, proofs.of_datagram(self.committee, report, it["host"], bytes.fromhex(it["payload"])), it["at"])
        for it in self.of["upload"]:
            uploaded = [reports[number] for number in it["reports"]]
            for report in uploaded:
                report["sent"].append((it["began"], it["host"], "upload"))
            for number, word in proofs.of_upload(self.committee, uploaded, it["host"], bytes.fromhex(it["frames"])):
                add(reports[number], [word], it["at"])
        real = {(it["meter"], it["interval"]): fresh | it | {"words": set()} for it in self.of["handed"]}
        for it in self.of["claim"]:
            reading = real[it["meter"], it["interval"]]
            reading["claim"] = it["outcome"]
            if it["receipt"]:
                (*_, name), placements = wire.receipt_file(it["receipt"])
                reading["id"] = name.hex()
                for placement in placements:
                    add(reading, self.committee.signers(it["meter"], it["interval"], name, placement), it["at"])
        self.readings = collections.defaultdict(list)
        for it in [*reports.values(), *real.values()]:
            self.readings[it["interval"]].append(it)

    def struck(self, began: float, ended: float, *kinds: str) -> set[int]:
        """The hosts with such a fault at some time in this span."""
        faults = [it for it in self.of["fault"] if it["began"] < ended and began < it["at"] + AFTER_S]
        return {host for it in faults if it["kind"] in kinds or not kinds for host in it["hosts"]}

    def faulty(self, began: float, ended: float) -> set[int]:
        """An operator is faulty without its anchor too."""
        return self.liars | {host % 10 for host in self.struck(began, ended) if host // 10 in (0, 6)}

    def judge_reads(self) -> None:
        summaries, seen, served = {}, {}, set()
        for it in (it for it in self.of["read"] if it["host"] not in self.liars):
            interval, body, place = it["interval"], bytes.fromhex(it["body"]), (it["host"], it["interval"], it["part"])
            if place in served and it["host"] not in self.struck(0, it["at"], *LOSSES, "power"):
                self.check("R5 what was served is never denied", it["status"] != 404, place)
            if it["is_last"]:
                self.check("P9 each operator serves every total and list at the end", it["status"] == 200, place)
            if it["status"] != 200:
                continue
            served.add(place)
            try:
                if it["part"]:
                    self.lists[interval] = wire.split_list(seen[it["host"], interval], 0, body)
                else:
                    publication = json.loads(body)
                    seen[it["host"], interval] = publication["statements"]
                    self.committee.check_publication(publication, interval)
                    summary = publication["signed"]["summary"]
                    self.check("P3 no two totals differ", summaries.setdefault(interval, summary) == summary, place)
                    self.published.setdefault(interval, it["at"])
                    self.statements.setdefault(interval, publication["statements"])
                self.check("P2 totals and lists have five signatures", True)
            except wire.Invalid as error:
                self.check("P2 totals and lists have five signatures", False, place, str(error))

    def judge_interval(self, interval: int) -> None:
        close, published = self.closes[interval], self.published.get(interval, math.inf)
        cutoff = close + self.plan["cutoff_s"]
        calm = max(
            [
                cutoff,
                *(
                    it["at"] + AFTER_S
                    for it in self.of["fault"]
                    if it["began"] < published and it["hosts"][0] // 10 != 5
                ),
            ]
        )
        self.check(
            "P8 P9 totals come within 120 s of the mending",
            published < min(calm + 120, self.end["at"]) and interval in self.lists,
            interval,
        )
        if len(self.faulty(close, min(published, cutoff + 60))) <= 2:
            self.check("P6 with two faulty, totals come within 60 s of the cutoff", published < cutoff + 60, interval)
        if interval not in self.lists:
            return
        listed = self.judge_sums(interval)
        faulty, gateways = self.faulty(close, cutoff), self.struck(close, cutoff)
        blackouts = [
            it["began"]
            for it in self.of["fault"]
            if it["kind"] == "power" and sum(host <= 7 for host in it["hosts"]) >= 5
        ]
        keepers = set(range(1, 8)) - self.liars - self.struck(close - OPENS_S, published, *DEATHS)
        for it in self.readings[interval]:
            words, way, is_real = it["words"], it["way"], "n" not in it
            is_listed = it["meter"] in listed and it["id"] in (listed[it["meter"]], None)
            sent = it["at"] if is_real else min([math.inf, *(at for at, *_ in it["sent"])])
            facts = interval, it["meter"], way, f"sent at {sent - close:.2f}", it["claim"], sorted(words)
            if proofs.outcome(words) == "saved":
                self.check("P1 a saved reading is counted", is_listed, *facts)
            if len(saying(words, "custody")) >= 5:
                self.check("CU1 a reading with five tags of custody is counted", is_listed, *facts)
                if any(began - 1 < it["held"] < began + 1 for began in blackouts):
                    self.check("CU1 so is one that had them in the last second before a blackout", is_listed, *facts)
            if saying(words, *wire.VERDICTS[1:]) - self.liars:
                self.check("P7 a rejected reading is not counted", not is_listed, *facts)
            untrue = saying(words, "invalid", *["conflict"] * (way != "twice")) - self.liars
            self.check("B14 no reason is untrue", not untrue, *facts)
            if cutoff + 0.1 < sent < math.inf and not (self.liars and sent < published):
                self.check("P7 a late reading is not counted", not is_listed, *facts)
            if it["claim"] not in (None, "none"):
                self.check(
                    "M1 a real meter has proof of its claim",
                    proofs.outcome(words) == ("saved" if it["claim"] == "saved" else "rejected"),
                    *facts,
                )
            if way != "three":
                self.check("B14 each living meter gets a final answer", it["answered"] < math.inf, *facts)
            if way != "three" and not is_real and it["answered"] < math.inf:
                self.check(
                    "M3 that comes within 60 s of the totals", it["answered"] < max(published, calm) + 60, *facts
                )
            needs_gateway = way in ("parcel", "mailbox") and gateways & {51, 52}
            if way not in ("three", "twice") and len(faulty) <= 2 and sent < cutoff - (6 if needs_gateway else 3):
                self.check(
                    f"B9 with two faulty, an early reading counts: {'real' if is_real else 'played'} meters",
                    is_listed,
                    *facts,
                )
            if not is_real and way != "twice":
                holders = {host for at, host, form in it["sent"] if at < cutoff - 0.3 and form == "report"} & keepers
                if len(holders) >= 3:
                    self.check("P10 a reading that reached three honest operators counts", is_listed, *facts)

    def judge_sums(self, interval: int) -> dict[int, str]:
        """Returns the id of each listed meter's report."""
        wh_of = {(it["meter"], it["id"]): it["wh"] for it in self.readings[interval]}
        listed: dict[int, str] = {}
        opened, pool = [], []
        *districts, system = self.statements[interval]
        for it in districts:
            name, readings = it["district"], []
            for entry in self.lists[interval][name]:
                meter, report = int.from_bytes(entry[:8], "little"), entry[8:].hex()
                self.check("P1 a meter is listed once", meter not in listed, interval, meter)
                listed[meter], wh = report, wh_of.get((meter, report), wh_of.get((meter, None)))
                self.check(
                    "P2 each entry was sent, in that district",
                    wh is not None and self.plan["districts"][str(meter)] == name,
                    interval,
                    meter,
                )
                readings.append(wh or 0)
            has_quarter = 4 * len(readings) >= [*self.plan["districts"].values()].count(name)
            may_open = has_quarter and len(readings) >= 50
            self.check(
                "P5 a total is refused exactly if it lacks cover", may_open == ("wh" in it["outcome"]), interval, name
            )
            self.check(
                "P2 a total is the exact sum", it["outcome"].get("wh", sum(readings)) == sum(readings), interval, name
            )
            opened += readings * may_open
            pool += readings * (has_quarter and not may_open)
        opened += pool * (len(pool) >= 50)
        self.check(
            "P2 P5 the system's total is exact, and hides its pool",
            system["outcome"].get("wh") == (sum(opened) if opened else None),
            interval,
        )
        return listed

    def judge_the_rest(self) -> None:
        for it in self.of["audit"]:
            is_calm = len(self.faulty(it["began"], it["at"])) <= 2
            self.check("R3 audits pass", it["code"] == 0 or (it["code"] == 3 and not is_calm), it)
        for it in self.of["token"]:
            if it["host"] not in self.faulty(it["began"], it["at"]):
                self.check("TK1 a changed token holds within 3 s", it["status"] == (200 if it["is_valid"] else 401), it)
        guilty = {f"meter {it['meter']}" for it in self.of["report"] if it["way"] == "twice"}
        seats = self.liars | self.struck(0, math.inf, *LOSSES)
        guilty |= {f"operator {self.committee.operators.index(it) + 1}" for it in seats if it <= 7}
        for it in (it for event in self.of["evidence"] for it in json.loads(event["body"])):
            self.check("R4 evidence names only the guilty", it["accused"] in guilty, it["accused"], it["kind"])
        exits = [it for it in self.of["exit"] if it["host"] not in self.liars]
        self.check("N1 no process exits by itself or panics", not exits and not self.end["panics"], exits, self.end)
        self.check("the liars lied", self.end["lies"] or not self.liars)


def tamperings(sound: Verdict) -> dict[str, Callable[[Event], Event | None]]:
    """By the promise that must then break, what becomes of each event."""
    saved = next(
        it for it in sound.readings[0] if it["way"] == "all" and it["meter"] > 99 and it["answered"] < math.inf
    )
    real = next(it for it in sound.of["claim"] if it["outcome"] == "saved")
    late = next(it for it in sound.readings[0] if it["way"] == "late" and proofs.outcome(it["words"]) == "rejected")

    def change(what: str, where: Event, to: Event | Callable[[Event], Event] | None) -> Callable[[Event], Event | None]:
        def apply(it: Event) -> Event | None:
            if it["what"] != what or not where.items() <= it.items():
                return it
            return to and it | (to(it) if callable(to) else to)

        return apply

    def in_custody(it: Event) -> Event:
        """A reading that was left out is given five true tags."""
        name, keys = bytes.fromhex(late["id"]), map(bytes.fromhex, late["keys"][:5])
        tags = (bytes(2) + wire.digest("custody", key, name, bytes(2), series=2)[:5] for key in keys)
        return {"payload": (b"\4\x0a\x1f\0" + b"".join(tags)).hex()}

    def flip(it: Event) -> Event:
        return {"body": it["body"][:-1] + "01"[it["body"].endswith("0")]}

    early = {"at": sound.closes[0] + 1}
    return {
        "P2 a total is the exact sum": change("report", {"n": saved["n"]}, {"wh": saved["wh"] + 1}),
        "P2 each entry was sent": change("report", {"n": saved["n"]}, {"id": 64 * "0"}),
        "P2 totals and lists have five": change("read", {"interval": 0, "part": "/entries", "status": 200}, flip),
        "P6": change("read", {"interval": 0}, lambda it: {"at": it["at"] + 70}),
        "P7 a late": change("sent", {"n": saved["n"]}, {"at": sound.end["at"]}),
        "P9 each operator": change("read", {"interval": 0, "is_last": True}, {"status": 404}),
        "P10": change("sent", {"n": late["n"]}, early),
        "B9": change("sent", {"n": late["n"]}, early),
        "CU1": change("got", {"n": late["n"]}, in_custody),
        "B14 each living": change("got", {"n": saved["n"]}, None),
        "M1": change("claim", {"meter": real["meter"]}, {"receipt": None}),
        "TK1": change("token", {"is_valid": False}, {"status": 200}),
        "R3": change("audit", {}, {"code": 1}),
    }


def tampered_proofs(events: list[Event], sound: Verdict) -> dict[str, bool]:
    """A signed list cannot be forged here, so a saved reading is taken off it after it has been verified."""
    saved = next(it for it in sound.readings[0] if proofs.outcome(it["words"]) == "saved")
    late = next(it for it in sound.readings[0] if it["way"] == "late" and proofs.outcome(it["words"]) == "rejected")
    verdict = Verdict(events)
    for entries in verdict.lists[0].values():
        entries[:] = [it for it in entries if it[8:].hex() != saved["id"]]
    entries += [entries[0], wire.u64(late["meter"]) + bytes.fromhex(late["id"])]
    verdict.judge_interval(0)
    return {it: is_broken(verdict, it) for it in ("P1 a saved", "P1 a meter is listed once", "P7 a rejected")}


def is_broken(verdict: Verdict, promise: str) -> bool:
    return any(name.startswith(promise) and facts for name, facts in verdict.broken.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the folder that record.py wrote")
    events = [json.loads(it) for it in (parser.parse_args().out / "record.jsonl").open()]
    verdict = Verdict(events)
    print("| promise | checks | broken |\n|---|--:|--:|")
    for name, count in sorted(verdict.applied.items()):
        print(f"| {name} | {count:,} | {len(verdict.broken[name]):,} |")
    for name, failures in verdict.broken.items():
        print(*(f"- {name}: {str(it)[:400]}\n" for it in failures[:: len(failures) // 6 + 1]), sep="", end="")
    for it in verdict.of["fault"]:
        if it["hosts"][0] // 10 != 5:
            interval = max(at for at, close in enumerate(verdict.closes) if close <= it["began"])
            close, counted = verdict.closes[interval], sum(map(len, verdict.lists.get(interval, {}).values()))
            span = f"{it['began'] - close:.1f} to {it['at'] - close:.1f} s"
            took = verdict.published.get(interval, math.inf) - close
            print(f"{interval}: {it['kind']} {it['hosts']}, {span}; {counted} counted at {took:.1f} s")
    print(collections.Counter(it["kind"] for it in verdict.of["fault"] if it["hosts"][0] // 10 == 5), "at gateways")

    # The first interval has no fault, and is all that is tampered with.
    first = {it["n"] for it in verdict.of["report"] if it["interval"] == 0}
    events = [it for it in events if it.get("interval", 0) == 0 and it.get("reports", [it.get("n", 0)])[0] in first]
    events = [it | {"closes": it["closes"][:1]} if it["what"] == "plan" else it for it in events]
    events = [it for it in events if it["what"] not in ("evidence", "fault", "token") or it["at"] < verdict.closes[1]]
    sound = Verdict(events)
    caught = {
        name: is_broken(Verdict([*filter(None, map(how, events))]), name) for name, how in tamperings(sound).items()
    }
    caught = {name: it and not is_broken(sound, name) for name, it in (caught | tampered_proofs(events, sound)).items()}
    print(
        f"Caught {sum(caught.values())} of {len(caught)} tamperings. Missed: {[it for it in caught if not caught[it]]}"
    )
    return 1 if any(verdict.broken.values()) else 0 if all(caught.values()) else 2


if __name__ == "__main__":
    sys.exit(main())
