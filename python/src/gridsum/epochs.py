"""Which committee is in charge of which interval."""

from contextlib import suppress
from operator import attrgetter

from . import clock
from .amendments import Place, handover_digest
from .committee import CardUrl, Committee, Member
from .encoding import Record
from .errors import Invalid, require
from .totals import SignedSummary

_CLOCK_ERROR_MS = 60_000


class Epochs:
    """A trusted committee and its successors, each verified against the one before."""

    def __init__(self, trusted: Committee) -> None:
        self._reigns = [(0, trusted)]

    @property
    def newest(self) -> Committee:
        return self._reigns[-1][1]

    @property
    def current(self) -> Committee:
        """Whom to ask: the committee of the interval that closed last. A newer one may not be running yet."""
        return self.in_charge(self._last_closed())

    @property
    def first_contestable(self) -> int:
        """The first interval that could belong to a successor of which we have not heard."""
        first, committee = self._reigns[-1]
        return first + committee.terms.notice_intervals

    def in_charge(self, interval: int) -> Committee:
        """The only committee whose word counts for an interval. A retired one's keys may have leaked since."""
        return next(committee for first, committee in reversed(self._reigns) if first <= max(0, interval))

    def is_overdue(self, interval: int) -> bool:
        """Whether a committee that is well has published the interval by now."""
        return clock.now_ms() > self.in_charge(interval).terms.schedule.due_ms(interval)

    def may_have_closed(self, interval: int) -> bool:
        return interval <= self.newest.terms.schedule.last_closed(clock.now_ms() + _CLOCK_ERROR_MS)

    def operator_at(self, url: str) -> bytes | None:
        """The key of the operator at a URL. None in the interval in which it passes from one to another."""
        closed = self._last_closed()
        keys = {self._holders(interval).get(url) for interval in (closed, closed + 1)} - {None}
        # Under an earlier holder's card, it is that one's authority which is trusted there.
        is_own_card = not isinstance(url, CardUrl) or (url.member.key in keys and not self._is_given_up(url))
        return keys.pop() if len(keys) == 1 and is_own_card else None

    def authority_at(self, url: str) -> bytes | None:
        """What the card that gave this URL names. If its operator has replaced that, the old one may be stolen."""
        return self._last_card(url).authority if isinstance(url, CardUrl) else None

    def follow(self, handover: "Handover") -> None:
        self._reigns.append((self.check(handover), handover.committee))

    def begin_with(self, earlier: Committee, handovers: "list[Handover]") -> None:
        """Puts a committee before the earliest, if any of these proves that it hands over to that."""
        (_, earliest), *later = self._reigns
        for handover in (each for each in handovers if each.committee.fingerprint == earliest.fingerprint):
            with suppress(Invalid):
                self._reigns = [(0, earlier), (Epochs(earlier).check(handover), earliest), *later]

    def check(self, handover: "Handover") -> int:
        """The first interval of the committee that a handover from the newest brings."""
        first, committee = self._reigns[-1]
        handover.verify(committee)
        adopted = handover.adoption.summary.interval
        require(adopted >= first, "the handover was adopted by a committee that was not in charge yet")
        return adopted + committee.terms.notice_intervals

    def contradicts(self, committee: Committee) -> bool:
        """Whether another committee is known for the same epoch."""
        known = (each for _, each in self._reigns if each.terms.epoch == committee.terms.epoch)
        return any(each.fingerprint != committee.fingerprint for each in known)

    def _is_given_up(self, url: CardUrl) -> bool:
        """Whether its operator has moved, so that whoever has the name now could get a public certificate for it."""
        card = self._last_card(url)
        return card.authority is None and all(worker.url != url for worker in card.workers)

    def _last_card(self, url: CardUrl) -> Member:
        """The last card of its operator in any epoch that has begun, unless its own card is newer still."""
        now = max(0, self._last_closed())
        cards = ((first, card) for first, committee in reversed(self._reigns) for card in committee.terms.members)
        known = (card for first, card in cards if card is url.member or (first <= now and card.key == url.member.key))
        return next(known, url.member)

    def _last_closed(self) -> int:
        return self.newest.terms.schedule.last_closed(clock.now_ms())

    def _holders(self, interval: int) -> dict[str, bytes]:
        """For each URL, the last operator to have been given it by that interval."""
        committees = (committee for first, committee in self._reigns if first <= max(0, interval))
        members = (member for committee in committees for member in committee.terms.members)
        return {worker.url: member.key for member in members for worker in member.workers}


class Handover(Record):
    """The amendment that names the next committee, with the signed summary that adopted it."""

    place: Place
    committee: Committee
    adoption: SignedSummary

    @property
    def digest(self) -> bytes:
        return handover_digest(self.place, self.committee)

    def verify(self, outgoing: Committee) -> None:
        self.adoption.verify(outgoing)
        require(self.adoption.summary.amendment == self.digest, "the operators adopted another amendment")
        verify_succession(outgoing, self.committee)


def verify_succession(outgoing: Committee, incoming: Committee) -> None:
    old, new = outgoing.terms, incoming.terms
    require((new.epoch, new.previous) == (old.epoch + 1, outgoing.fingerprint), "the committee is not the next")
    require(outgoing.is_early or not incoming.is_early, "the new committee is in an earlier form")
    for fixed in ("schedule.first_close_ms", "schedule.interval_ms", "notice_intervals", "first_roster"):
        require(attrgetter(fixed)(new) == attrgetter(fixed)(old), f"the new committee changes {fixed}")
    require(set(new.coalition_keys).isdisjoint(old.coalition_keys), "the new committee keeps a coalition key")
