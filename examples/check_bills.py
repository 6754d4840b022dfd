"""Works out the bills of `gridsum-lab week` from the plain readings, and compares the office's with them.

Run it in the week's folder, as bills.sh does. It follows docs/billing.md and journal/office.md, in exact arithmetic,
and reads nothing that a meter, a node or the office made, except the two files that it judges.
"""

import csv
import json
import sys
import tomllib
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal
from fractions import Fraction
from math import floor
from pathlib import Path
from zoneinfo import ZoneInfo

INTERVALS_MIN = 50  # in which a register must move for a band to have its own figure
METERS_MIN = 50  # for a total
WEEKDAYS = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]


def rows(name):
    return list(csv.DictReader(Path(name).read_text().splitlines()))


def documents(name):
    return [json.loads(line) for line in Path(name).read_text().splitlines()]


def nearest(number):
    return floor(number + Fraction(1, 2))


def require(holds, complaint):
    if not holds:
        sys.exit(f"FAILED: {complaint}")


def fits(band, time):
    first, last = map(WEEKDAYS.index, band.get("days", "mon-sun").split("-"))
    start, end = band.get("hours", "00:00-24:00").split("-")
    clock = f"{time:%H:%M}"
    return first <= time.weekday() <= last and (start <= clock < end if start < end else not end <= clock < start)


CALENDAR = tomllib.loads(Path("calendar.toml").read_text())
TARIFF = tomllib.loads(Path("tariff.toml").read_text(), parse_float=Decimal)
READINGS = rows("readings.csv")
TIMES = [datetime.fromisoformat(row["start"]).astimezone(ZoneInfo(CALENDAR["time_zone"])) for row in READINGS]
NAMES = [band["name"] for band in CALENDAR["band"]]
BANDS = [next(band["name"] for band in CALENDAR["band"] if fits(band, time)) for time in TIMES]
WEEK = (CALENDAR["first_day"], CALENDAR["last_day"])
MOVES = {row["meter"]: date.fromisoformat(row["day"]) for row in rows("moves.csv")}


def intervals(bands, days=WEEK):
    return sum(band in bands and days[0] <= time.date() <= days[1] for band, time in zip(BANDS, TIMES, strict=True))


@dataclass
class Home:
    meter: str
    district: str
    event: str
    during: list[int]
    wh: list[int]

    @classmethod
    def read(cls, row):
        during = []
        if row["event"]:
            start, end = (datetime.fromisoformat(row[column]) for column in ("from", "until"))
            during = [k for k, time in enumerate(TIMES) if start <= time.astimezone(UTC) < end]
        return cls(row["meter"], row["district"], row["event"], during, [int(it[row["meter"]]) for it in READINGS])

    def is_counted(self, interval):
        return self.event not in ("outage", "late", "dead") or interval not in self.during

    def figures(self, flow):
        """What its meter should state of one register: kWh by tuple of bands."""
        wh = [max(0, wh if flow == "import" else -wh) // (2 if self.event == "cheat" else 1) for wh in self.wh]
        gap = self.during if self.event == "outage" else []
        in_gap = sum(wh[k] for k in gap)
        for place, k in enumerate(gap):
            wh[k] = in_gap // len(gap) + (place < in_gap % len(gap))

        def is_thin(bands):
            return sum(wh[k] > 0 and k not in gap for k, band in enumerate(BANDS) if band in bands) < INTERVALS_MIN

        merged = [name for name in NAMES if is_thin([name])]
        if is_thin(merged):
            beside = (name for name in NAMES if any(abs(NAMES.index(name) - NAMES.index(it)) == 1 for it in merged))
            merged += [name for name in beside if name not in merged][:1]
        groups = (tuple(it for it in NAMES if it in merged) if name in merged else (name,) for name in NAMES)
        return {
            bands: nearest(Fraction(sum(wh[k] for k, band in enumerate(BANDS) if band in bands), 1000))
            for bands in groups
        }


def price_of(flow, bands, days):
    """And whether it is an estimate. This tariff has no price for merged bands."""
    prices = {band: TARIFF[flow].get(band, TARIFF[flow]["*"]) for band in bands}
    if len(set(prices.values())) == 1:
        return prices[bands[0]], False
    weights = {band: max(1, intervals([band], days)) for band in bands}
    return round(sum(prices[band] * weights[band] for band in bands) / sum(weights.values()), 4), True


def invoice(home, days, basis, figures):
    lines = []
    for flow, sign in [("import", 1), ("export", -1)]:
        for bands, kwh in figures[flow].items():
            price, is_estimate = price_of(flow, bands, days)
            if is_estimate and kwh and basis == "statement":
                basis = "merged"
            if flow == "import" or kwh:
                lines.append((flow, bands, kwh, price, sign * kwh * price))
    charges = [(it["name"], it["per_day"] * ((days[1] - days[0]).days + 1)) for it in TARIFF["charge"]]
    total = sum(item[-1] for item in lines + charges).quantize(Decimal("0.01"), ROUND_HALF_UP)
    return (home.meter, home.district, days, basis, basis != "statement", lines, charges, total)


def invoices(home, statements):
    if home.event == "dead":
        peers = [it["import"] for (district, _), it in statements.items() if district == home.district]
        shares = [(bands, Fraction(kwh, intervals(bands))) for peer in peers for bands, kwh in peer.items()]
        rates = {name: sorted(rate for bands, rate in shares if name in bands) for name in NAMES}
        # The largest counts only as much as the next.
        mean = {name: (sum(it[:-1]) + it[-2]) / len(peers) for name, it in rates.items()}
        estimate = {(name,): nearest(mean[name] * intervals([name])) for name in NAMES}
        return [invoice(home, WEEK, "peers", {"import": estimate, "export": {}})]
    stated = statements[home.district, home.meter]
    if home.meter not in MOVES:
        return [invoice(home, WEEK, "spread" if home.event == "outage" else "statement", stated)]
    # A stay of under seven days gets no statement of its own.
    before, after = (WEEK[0], MOVES[home.meter] - timedelta(days=1)), (MOVES[home.meter], WEEK[1])
    first, second = {flow: {} for flow in stated}, {flow: {} for flow in stated}
    for flow, figures in stated.items():
        for bands, kwh in figures.items():
            first[flow][bands] = nearest(Fraction(kwh * intervals(bands, before), intervals(bands)))
            second[flow][bands] = kwh - first[flow][bands]
    return [invoice(home, before, "apportioned", first), invoice(home, after, "apportioned", second)]


def as_billed(it):
    days = tuple(date.fromisoformat(it[end]) for end in ("first_day", "last_day"))
    lines = [(x["flow"], tuple(x["bands"]), x["kwh"], Decimal(x["price"]), Decimal(x["amount"])) for x in it["lines"]]
    charges = [(charge["name"], Decimal(charge["amount"])) for charge in it["charges"]]
    return (it["meter"], it["district"], days, it["basis"], it["estimated"], lines, charges, Decimal(it["total"]))


def check_invoices(homes, statements):
    expected = sorted(it for home in homes for it in invoices(home, statements))
    billed = sorted(map(as_billed, documents("invoices.jsonl")))
    require(len(billed) == len(expected), f"there are {len(billed)} invoices, and should be {len(expected)}")
    for ours, theirs in zip(expected, billed, strict=True):
        require(ours == theirs, f"the office billed\n{theirs}\nand the readings give\n{ours}")
    print(f"All {len(billed)} invoices are equal, line by line: {sum(it[-1] for it in billed)} {TARIFF['currency']}.")


def check_district(district, homes, statements):
    balances = {it["band"]: it for it in documents("balances.jsonl") if it["district"] == district}
    counted = [[home.wh[k] for home in homes if home.is_counted(k)] for k in range(len(TIMES))]
    for band in [*NAMES, None]:
        readings = [it for it, own in zip(counted, BANDS, strict=True) if band in (own, None)]
        totals = [it for it in readings if len(it) >= METERS_MIN]
        ours = (sum(map(sum, totals)), len(readings) - len(totals), len(readings) * len(homes) - sum(map(len, totals)))
        theirs = tuple(balances[band][it] for it in ("counted_wh", "refused_intervals", "missed_readings"))
        require(ours == theirs, f"{district}, {band}: counted, refused and missed are {theirs}, and not {ours}")

    whole, own = balances[None], [it for (place, _), it in statements.items() if place == district]
    stated_wh = 1000 * sum(sum(it["import"].values()) - sum(it["export"].values()) for it in own)
    require(whole["stated_wh"] == stated_wh, f"{district} states {whole['stated_wh']} Wh, and not {stated_wh}")
    hidden_wh = sum(wh - wh // 2 for home in homes if home.event == "cheat" for wh in home.wh)
    if hidden_wh:
        require(whole["verdict"] == "under_stated", f"{hidden_wh} Wh are hidden in {district}, unnoticed")
        require(abs(whole["gap_wh"] + hidden_wh) <= whole["rounding_wh"], f"the gap is not the {hidden_wh} Wh hidden")
        print(
            f"{district} shows its cheat: {hidden_wh / 1000:.0f} kWh were hidden, {-whole['gap_wh'] / 1000:.0f} are "
            f"missing, and {-whole['explained_min_wh'] / 1000:.0f} would be tolerated."
        )
    else:
        require(all(it["verdict"] == "closes" for it in balances.values()), f"{district} is honest, and does not close")
        print(f"{district} closes in every band, though {whole['missed_readings']} readings are in no total.")


def main():
    homes = [Home.read(row) for row in rows("homes.csv")]
    events = {home.event for home in homes}
    require(events >= {"solar", "outage", "late", "move", "dead", "cheat"}, f"the week has only {events}")
    require(len({time.utcoffset() for time in TIMES}) == 2, "the clocks do not change")
    living = (home for home in homes if home.event != "dead")
    statements = {(it.district, it.meter): {flow: it.figures(flow) for flow in ("import", "export")} for it in living}
    require(any(any(it["export"].values()) for it in statements.values()), "nobody feeds in")
    check_invoices(homes, statements)
    for district in sorted({home.district for home in homes}):
        check_district(district, [home for home in homes if home.district == district], statements)


if __name__ == "__main__":
    main()
