"""Whether what a quorum signed is right: steps 4 to 9 of the wire format's audit. There is no I/O here."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise

from . import cover, group
from .committee import Committee
from .errors import Invalid, require
from .history import History
from .lists import Listed
from .meters import meter_id
from .receipt import Receipt
from .roster import District, Enrolment, Roster
from .stub import Stub
from .totals import Publication, Published, Statement, verify_figures


@dataclass(frozen=True)
class Audit:
    """The result of auditing one interval. It is true if the interval passed."""

    interval: int
    signers: tuple[int, ...]
    reports: int
    """How many listed reports were found good."""
    findings: tuple[str, ...]
    """What is wrong, each with its place."""
    grounds: tuple[tuple[int, int, str], ...] = ()
    """For each signature on a change that holds: the interval that adopted it, the operator, and its stated ground."""

    @property
    def passed(self) -> bool:
        return not self.findings

    def __bool__(self) -> bool:
        return self.passed

    def __str__(self) -> str:
        if self.passed:
            return f"Interval {self.interval} passed the audit: {self.reports} signed reports add up to its totals."
        return "\nWrong: ".join((f"Interval {self.interval} failed the audit.", *self.findings))


@dataclass(frozen=True)
class _Tally:
    """What a set of reports adds up to."""

    shift: int = 0
    """By how much the commitment's value is above the readings: their classes' shifts, less their offsets."""
    commitment: group.Point = group.IDENTITY

    def __add__(self, other: "_Tally") -> "_Tally":
        return _Tally(self.shift + other.shift, group.add(self.commitment, other.commitment))

    def verify_opening(self, statement: Statement) -> None:
        if isinstance(total := statement.outcome, Published):
            opened = group.commit(total.wh + self.shift, group.scalar(total.blinding))
            require(opened == self.commitment, f"the listed reports' commitments do not add up to {total.wh} Wh")


class Auditor:
    """Checks one verified publication, and notes what is wrong rather than stopping at it."""

    def __init__(
        self, committee: Committee, publication: Publication, former: Mapping[int, Enrolment] | None = None
    ) -> None:
        """In an overlap, a meter's row among the `former` ones counts beside its own."""
        self._former = former or {}
        self._committee = committee
        self._publication = publication
        self._interval = publication.signed.summary.interval
        self._findings: list[str] = []
        self._reports = 0
        self._grounds: tuple[tuple[int, int, str], ...] = ()
        self._listed: set[Listed] = set()

    def check_shape(self, history: History, roster: Roster) -> bool:
        """Whether the statements match the roster that the history makes. If not, nothing else can be checked."""
        self._grounds = tuple(
            (adoption.proof.summary.interval, backing.operator, backing.ground.name.lower())
            for adoption in history.in_force(self._interval)
            for backing in adoption.certificate.backings
        )
        statements, summary = self._publication.statements, self._publication.signed.summary
        with self._at("the totals"):
            in_charge = history.epochs.in_charge(self._interval)
            require(in_charge.fingerprint == summary.committee, "the history puts another committee in charge")
            require(roster.digest == summary.roster, "their roster is not the one that the history makes")
            names = [*(district.name for district in roster.districts), None]
            require(
                [each.district for each in statements] == names, "they are not one for each district and the system"
            )
            slices, districts = self._committee.slices, len(roster.districts)
            is_under_system = slices > 1 and statements[-1].list
            parts = [0] * districts + [slices] if is_under_system else [slices] * districts + [0]
            require([len(each.list) for each in statements] == parts, "a list does not have one part for each worker")
        return not self._findings

    def check_totals(
        self, roster: Roster, lists: Sequence[Sequence[list[Listed]]], stubs: Mapping[bytes, Stub]
    ) -> None:
        """`lists[slice][district]` must already match its signed root, and `stubs` is keyed by id."""
        *statements, system = self._publication.statements
        tallies = {}
        for index, (district, statement) in enumerate(zip(roster.districts, statements, strict=True)):
            parts = [of_slice[index] for of_slice in lists]
            self._listed.update(*parts)
            with self._at(statement.place):
                tally = self._tally(district, parts, stubs)
                if tally is not None:
                    self._verify_district(statement, district, parts)
                    tallies[statement.district] = tally
                    tally.verify_opening(statement)
        # A district whose figures are in doubt would only be reported a second time.
        if len(tallies) == len(statements):
            with self._at(system.place):
                covered = cover.verify_system(self._committee.terms, system.row, [each.row for each in statements])
                sum((tallies[name] for name, *_ in covered), _Tally()).verify_opening(system)

    def check_receipts(self, receipts: Iterable[Receipt]) -> None:
        for receipt in receipts:
            with self._at(f"the receipt of meter {meter_id(receipt.meter)}"):
                require(receipt.interval == self._interval, f"it is for interval {receipt.interval}")
                listed = Listed(receipt.meter, receipt.report) in self._listed
                if receipt.verify(self._committee) == "saved":
                    require(listed, "the report was saved, but is not on the list")
                else:
                    require(not listed, "the report was rejected, but is on the list")

    def conclude(self) -> Audit:
        signers = sorted(endorsement.operator for endorsement in self._publication.signed.signatures)
        return Audit(self._interval, tuple(signers), self._reports, tuple(self._findings), self._grounds)

    def _tally(self, district: District, parts: list[list[Listed]], stubs: Mapping[bytes, Stub]) -> _Tally | None:
        """Adds up a district's listed reports, unless one of them is at fault."""
        commitments, shift = [], 0
        for slice_index, part in enumerate(parts):
            require(all(a.meter < b.meter for a, b in pairwise(part)), "its list is out of order, or repeats a meter")
            for entry in part:
                with self._at(f"meter {meter_id(entry.meter)}"):
                    require(entry.meter in district.meters, f'it is not enrolled in "{district.name}"')
                    require(self._committee.slice_of(entry.meter) == slice_index, "it is listed by the wrong worker")
                    require(entry.report in stubs, "the listed report does not exist")
                    enrolment, stub = district.meters[entry.meter], stubs[entry.report]
                    self._verify_report(stub, entry.meter, enrolment)
                    commitments.append(group.point(stub.commitment))
                    shift += stub.meter_class.shift - stub.offset
        self._reports += len(commitments)
        if len(commitments) < sum(map(len, parts)):
            return None
        return _Tally(shift, group.total(commitments))

    def _verify_report(self, stub: Stub, meter: int, enrolment: Enrolment) -> None:
        require(stub.meter == meter, "the listed report is another meter's")
        require(stub.epoch == self._committee.terms.epoch, "the listed report is of another epoch")
        require(stub.interval == self._interval, "the listed report is of another interval")
        if (former := self._former.get(meter, enrolment)) != enrolment:
            with suppress(Invalid):
                return self._verify_row(stub, former)
        return self._verify_row(stub, enrolment)

    def _verify_row(self, stub: Stub, enrolment: Enrolment) -> None:
        require(stub.meter_class == enrolment.meter_class, "the listed report is of another class")
        stub.verify_signature(enrolment.signing_key, self._committee.keyset)

    def _verify_district(self, statement: Statement, district: District, parts: list[list[Listed]]) -> None:
        verify_figures(statement.row, counted=sum(map(len, parts)), enrolled=len(district.meters))
        cover.verify_alone(self._committee.terms, [statement.row])

    @contextmanager
    def _at(self, place: str) -> Iterator[None]:
        try:
            yield
        except Invalid as error:
            self._findings.append(f"{place}: {error}")
