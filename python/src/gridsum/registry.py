"""The roster that a history makes. An audit derives it, or operators could sign any sizes that suited them."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from .amendments import Amendment, Consent, RosterChange
from .errors import require
from .roster import DISTRICTS_MAX, METERS_MAX, District, Enrolment, Roster


def derive(first: Roster, amendments: Iterable[Amendment]) -> Roster:
    registry = _Registry(first)
    for amendment in amendments:
        if isinstance(amendment.change, RosterChange):
            registry.change(amendment.change, amendment.place.sequence)
        elif isinstance(amendment.change, Consent):
            registry.consent(amendment.change)
    return registry.roster()


@dataclass(slots=True)
class _Meter:
    """What is remembered of a number, even after its meter was removed."""

    district: str
    row: Enrolment | None
    approved: bool = False
    """It counts towards its district's size."""
    vouched: bool = False
    moving: tuple[str, Enrolment] | None = None
    named_by: int = -1
    """The sequence of the last roster change that named it."""


class _Registry:
    def __init__(self, first: Roster) -> None:
        self._meters: dict[int, _Meter] = {}
        for district in first.districts:
            whole = not district.unvouched and district.size == len(district.meters)
            require(whole, f"the first roster does not vouch for exactly the meters of {district.name!r}")
            for number, row in district.meters.items():
                self._meters[number] = _Meter(district.name, row, approved=True, vouched=True)

    def change(self, change: RosterChange, sequence: int) -> None:
        for number in change.remove:
            if meter := self._meters.get(number):
                meter.row, meter.moving, meter.vouched, meter.named_by = None, None, False, sequence
        for name, row in change.enrol:
            meter = self._meters.setdefault(row.meter, _Meter(name, row))
            if name == meter.district:
                meter.vouched = meter.vouched and meter.row == row
                meter.row, meter.moving = row, None
            else:
                meter.moving = (name, row)
            meter.named_by = sequence

    def consent(self, consent: Consent) -> None:
        for number in consent.release:
            if meter := self._meters.get(number):
                meter.approved = meter.vouched = False
        for name, number in consent.vouch:
            if meter := self._meters.get(number):
                if meter.moving and meter.moving[0] == name:
                    meter.row, meter.moving = meter.moving[1], None
                meter.district, meter.approved = name, True
                # A row that the utility touched after the operators looked is not the one that they approved.
                meter.vouched = meter.row is not None and meter.named_by < consent.seen.sequence

    def roster(self) -> Roster:
        sizes = Counter(meter.district for meter in self._meters.values() if meter.approved)
        rows: dict[str, list[Enrolment]] = defaultdict(list)
        for meter in self._meters.values():
            if meter.row is not None:
                rows[meter.district].append(meter.row)

        districts, room = [], METERS_MAX
        for name in sorted(sizes.keys() | rows.keys(), key=str.encode):
            meters = {row.meter: row for row in sorted(rows[name])[:room]}
            room -= len(meters)
            unvouched = frozenset(number for number in meters if not self._meters[number].vouched)
            if meters or sizes[name]:
                districts.append(District(name, meters, sizes[name], unvouched))
        kept = sorted(districts, key=lambda district: district.size == 0)[:DISTRICTS_MAX]
        return Roster(tuple(sorted(kept, key=lambda district: district.name.encode())))
