//! The one way into a round. Whatever brought a report or a question, it becomes an [`Arrival`] here.
//!
//! There are two steps, so that a caller can apply its own limits between them. [`AdmissionQueue::check`] is the same for
//! all: the roster, the ticket and the cutoff. [`AdmissionQueue::admit`] has the rules that differ by [`Source`]. Neither
//! waits, so any thread may take them.

use super::admission::{Novelty, UNANSWERED};
use super::{AdmissionQueue, ShownTicket};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_aggregator::{Arrival, Asker, Relaying, Seat};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::Subject;
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Interval, Operator, UnixMs};

/// How many are looked up together: few enough that their rows stay in the processor's nearest cache.
const CHECKED_AT_ONCE: usize = 128;

/// A report, or a question about one, as it came.
#[derive(Clone, Copy)]
pub(super) struct Incoming<'a> {
    /// The interval is the one that the sender names, which the report's own may not be.
    pub subject: Subject,
    pub report: Option<&'a Report>,
    pub ticketed: TicketedArrival,
}

/// When and with what ticket something came. Its encoding is part of the data folder's format.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct TicketedArrival {
    pub arrived_ms: UnixMs,
    pub ticket: ShownTicket,
}

/// What has a good ticket, and a slot in the round.
#[derive(Clone, Copy)]
pub(super) struct Checked<'a> {
    pub entry: Entry,
    pub report: Option<&'a Report>,
    pub on_time: bool,
}

/// How something came.
#[derive(Clone, Copy)]
pub(super) enum Source {
    /// From its meter, which wants this worker's own verdict.
    Datagram(Novelty),
    /// The same, after it has waited because it was over a rate limit.
    Overflow,
    /// From its meter, for this worker to relay.
    Envelope,
    /// From a gateway. One that knows that it is late only asks for verdicts.
    Upload { is_late: bool },
    /// From this operator's relay.
    Forward(Operator),
    /// By any of those ways, before the round was open.
    Waiting,
}

impl<'a> Incoming<'a> {
    pub fn report(interval: Interval, report: &'a Report, ticketed: TicketedArrival) -> Self {
        Self { subject: Subject { interval, ..report.into() }, report: Some(report), ticketed }
    }

    /// Finds the meter in a roster, and checks that the report's header fits its row.
    pub fn screen(&self, seat: &Seat) -> Result<Slot, Notice> {
        match self.report {
            Some(report) => seat.screen(self.subject.interval, report.header()),
            None => seat.find(self.subject.meter),
        }
    }

    /// Checks the ticket, and returns the key that it was made with.
    ///
    /// A short ticket that is good under a former row is no wrong try, so whoever has that row's key can guess freely at the
    /// present row's. Beside a former row, a forwarded report therefore needs its signature too.
    pub fn key(&self, seat: &Seat, slot: Slot) -> Result<TicketKey, Notice> {
        self.key_given(seat, slot, None)
    }

    /// The same, where the ticket may be known already to have been made with the key of the meter's present row.
    fn key_given(&self, seat: &Seat, slot: Slot, known: Option<TicketKey>) -> Result<TicketKey, Notice> {
        let key = known.map_or_else(|| self.ticketed.ticket.check(seat, slot, &self.subject.id), Ok)?;
        let may_be_guessed = matches!(self.ticketed.ticket, ShownTicket::Forwarded(..))
            && seat
                .former_row(slot)
                .is_some_and(|(former, slot)| former.keyring.ticket_key(slot) != Some(key));
        let is_signed =
            |it: &Report| it.claim(seat.roster.meter(slot).signing_key).verify(&seat.committee.keyset());
        (!may_be_guessed || self.report.is_none_or(is_signed)).then_some(key).ok_or(Notice::BadTicket)
    }
}

impl AdmissionQueue {
    /// Checks what has come under the round's terms, and returns it with its ticket's key.
    pub(super) fn check<'a>(&self, incoming: Incoming<'a>) -> Result<(Checked<'a>, TicketKey), Notice> {
        self.check_given(incoming, None)
    }

    /// The same for a report that has waited. A forward was counted against its peer's tries when it was kept, so
    /// nothing that the peer has tried since can undo it.
    pub(super) fn check_kept<'a>(&self, incoming: Incoming<'a>) -> Result<Checked<'a>, Notice> {
        let slot = incoming.screen(&self.seat)?;
        Ok(self.checked(incoming, slot, incoming.key(&self.seat, slot)?))
    }

    /// The same for many, each as it is taken from the iterator. Their meters are looked up, and their tickets hashed, side by side.
    pub(super) fn check_all<'a>(
        &self,
        all: &[Incoming<'a>],
    ) -> impl Iterator<Item = Result<(Checked<'a>, TicketKey), Notice>> {
        all.chunks(CHECKED_AT_ONCE).flat_map(move |some| {
            let slots = Vec::from_iter(some.iter().map(|it| self.seat.roster.slot(it.subject.meter)));
            let mut keys = Vec::from_iter(slots.iter().map(|slot| self.seat.keyring.ticket_key((*slot)?)));
            self.prefetch(slots.into_iter().flatten());
            ShownTicket::keep_makers(some.iter().map(|it| (&it.ticketed.ticket, &it.subject.id)), &mut keys);
            some.iter().zip(keys).map(move |(incoming, known)| self.check_given(*incoming, known))
        })
    }

    #[inline]
    fn check_given<'a>(
        &self,
        incoming: Incoming<'a>,
        known: Option<TicketKey>,
    ) -> Result<(Checked<'a>, TicketKey), Notice> {
        let slot = incoming.screen(&self.seat)?;
        let key = match incoming.ticketed.ticket {
            ShownTicket::Forwarded(relay, _) if self.relayed.has_guessed(slot, relay) => {
                Err(Notice::BadTicket)
            }
            ShownTicket::Forwarded(relay, _) => {
                // After this, `Busy` means that it is wrong for the meter's row, and cannot yet be checked for the former one.
                self.seat.keyring.knows(slot).then_some(()).ok_or(Notice::Busy)?;
                incoming
                    .key_given(&self.seat, slot, known)
                    .inspect_err(|_| self.relayed.note_guess(slot, relay))
            }
            _ => incoming.key_given(&self.seat, slot, known),
        }?;
        Ok((self.checked(incoming, slot, key), key))
    }

    #[inline]
    fn checked<'a>(&self, incoming: Incoming<'a>, slot: Slot, key: TicketKey) -> Checked<'a> {
        let Incoming { subject, report, ticketed } = incoming;
        let entry = Entry { slot: self.place(slot, report, key), id: subject.id };
        Checked { entry, report, on_time: ticketed.arrived_ms <= self.cutoff }
    }

    /// Makes the arrival, which the caller must submit. Its answer goes to `asker`, if there is one.
    ///
    /// What the roster bounds is always admitted. Anything else is a repeat, and gives `None` if there is no room for it,
    /// or the round has no use for it.
    pub(super) fn admit(&self, checked: Checked, source: Source, asker: Option<Asker>) -> Option<Arrival> {
        let Checked { entry: entry @ Entry { slot, .. }, report, on_time } = checked;
        let (is_asked, asker) = (asker.is_some(), asker.unwrap_or(Asker::new(UNANSWERED, 0)));
        let report = report.map(|report| report.bytes().clone());
        let mut it =
            Arrival { asker, entry, report, on_time, waits: false, wants_custody: false, relaying: None };
        let is_admitted = match source {
            Source::Datagram(novelty) => {
                it.waits = novelty == Novelty::First;
                it.waits || self.has_room_for_repeat()
            }
            Source::Overflow => self.has_room_for_overflow(),
            Source::Envelope => {
                it.relaying = Some(Relaying::Begun);
                it.report.is_some() && self.is_first(slot, on_time)
            }
            Source::Upload { is_late } => {
                // Anyone who has seen a ticket can send a late upload, so it must not count as the first report on time.
                let is_admitted = self.is_first(slot, on_time && !is_late) || self.has_room_for_repeat();
                it.report = it.report.filter(|_| !is_late);
                it.waits = true;
                is_admitted
            }
            Source::Forward(relay) => {
                let is_news = it.report.is_some() && self.relayed.note_forwarded(slot);
                it.report = it.report.filter(|_| self.is_first(slot, on_time));
                it.relaying = (is_news && it.report.is_none()).then_some(Relaying::Overtaken);
                it.waits = is_asked && self.relayed.note_question(slot, relay);
                is_news || it.report.is_some() || it.waits || (self.has_room_for_repeat() && is_asked)
            }
            Source::Waiting => on_time,
        };
        is_admitted.then_some(it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_meter::{Dealer, MeterSecret, Recipient};
    use gridsum_protocol::Threshold;
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::roster::{Class, Roster};
    use gridsum_protocol::slice_roster::SliceRoster;
    use rand::SeedableRng;

    /// The old device's report with the new one's ticket stands for the try at which the two tickets are the same.
    #[test]
    fn a_peer_with_a_former_key_gains_nothing_by_its_free_tries_at_the_present_rows_short_ticket() {
        let (old, new, secret) = (0, 1, |device: usize| MeterSecret::from_bytes([device as u8; 32]));
        let roster = |device| Roster::new([("A", secret(device).enrolment(7, Class::Household))]).unwrap();
        let (threshold, rng) = (Threshold::new(4).unwrap(), &mut rand::rngs::StdRng::seed_from_u64(1));
        let all = Rehearsal::new(threshold, 1, roster(new).digest(), |_, _| Default::default(), rng);
        let seat = Seat::new(all.sign().unwrap(), &roster(new), all.operators[0].clone(), 0).unwrap();
        let seat = seat.with_former(SliceRoster::new(&roster(old), |_| true)).unwrap();
        seat.warm(0);
        let (queue, recipient) = (AdmissionQueue::new(seat.into(), 0), Recipient::new(&all.terms).unwrap());
        let dealers = [old, new].map(|device| Dealer::new(7, Class::Household, secret(device), &recipient));
        let slot = |(signer, ticketer): (usize, usize)| {
            let report = dealers[signer].report(0, 1).unwrap();
            let ticket = dealers[ticketer].ticket_keys()[0].short_ticket(&report.id());
            let ticketed =
                TicketedArrival { arrived_ms: 0, ticket: ShownTicket::Forwarded(Operator(2), ticket) };
            queue.check(Incoming::report(0, &report, ticketed)).map(|(it, _)| it.entry.slot)
        };
        assert_eq!([(old, old), (new, new), (old, new)].map(slot), [Ok(1), Ok(0), Err(Notice::BadTicket)]);
    }
}
