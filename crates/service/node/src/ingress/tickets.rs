//! The forms in which a ticket reaches a worker, and the one check of them all.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_aggregator::Seat;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::Credential;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::ticket::{ShortTicket, ShortTickets, Ticket, TicketKey};
use gridsum_protocol::{Hash, Operator, ReportId};

/// A ticket, with all that it covers but the report's id. Its encoding is part of the data folder's format.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum ShownTicket {
    /// With a report, from its meter or a gateway.
    Report(Credential),
    /// In a poll with this digest.
    Poll(Credential, Hash),
    /// In an envelope, after these tickets for peers.
    Envelope(Credential, ShortTickets),
    /// From this operator's relay. Whoever checks it must allow that relay only one wrong try for the meter.
    Forwarded(Operator, ShortTicket),
    /// In an envelope that asks for a note.
    EnvelopeForNote(Credential, ShortTickets),
}

impl ShownTicket {
    pub fn uploaded(ticket: Ticket) -> Self {
        Self::Report(Credential { counter: 0, ticket })
    }

    /// Checks it, and returns the key that it was made with. If the meter's pads have not been derived yet, the
    /// answer is `Busy`, since deriving them here would hold up the socket. A meter whose key gives no pads has no good
    /// ticket. It must not get `Busy`, or anyone could have reports wait in its name at every node.
    pub fn check(&self, seat: &Seat, slot: Slot, id: &ReportId) -> Result<TicketKey, Notice> {
        seat.keyring.knows(slot).then_some(()).ok_or(Notice::Busy)?;
        let key = seat.keyring.ticket_key(slot).ok_or(Notice::BadTicket)?;
        if self.is_made_with(&key, id) {
            return Ok(key);
        }
        let (former, slot) = seat.former_row(slot).ok_or(Notice::BadTicket)?;
        self.check(former, slot, id)
    }

    /// Leaves in `keys` only those that their tickets were made with, at a fraction of the cost of a check each. Only the
    /// forms that come in bulk are tried, so a ticket whose key is gone is still to be checked.
    pub fn keep_makers<'a>(
        all: impl Iterator<Item = (&'a Self, &'a ReportId)> + Clone,
        keys: &mut [Option<TicketKey>],
    ) {
        let keyed = || all.clone().zip(&*keys).filter_map(|((it, id), key)| Some((it, key.as_ref()?, id)));
        let long = TicketKey::tickets(keyed().filter_map(|(it, key, id)| match it {
            Self::Report(it) => Some((key, id, it.counter)),
            _ => None,
        }));
        let forwarded = keyed().filter(|(it, ..)| matches!(it, Self::Forwarded(..)));
        let short = TicketKey::short_tickets(forwarded.map(|(_, key, id)| (key, id)));
        let (mut long, mut short) = (long.iter(), short.iter());
        for ((shown, _), key) in all.zip(keys) {
            *key = key.filter(|_| match shown {
                Self::Report(it) => long.next() == Some(&it.ticket),
                Self::Forwarded(_, ticket) => short.next() == Some(ticket),
                _ => false,
            });
        }
    }

    pub fn is_made_with(&self, key: &TicketKey, id: &ReportId) -> bool {
        match self {
            Self::Report(it) => it.ticket == key.ticket(id, it.counter),
            Self::Poll(it, digest) => it.ticket == key.ticket(digest, it.counter),
            Self::Envelope(it, tickets) => it.ticket == key.envelope_ticket(id, it.counter, tickets, false),
            Self::EnvelopeForNote(it, tickets) => {
                it.ticket == key.envelope_ticket(id, it.counter, tickets, true)
            }
            Self::Forwarded(_, ticket) => *ticket == key.short_ticket(id),
        }
    }
}
