//! Tickets: how an operator tells a meter's report from junk, for the price of a hash.
//!
//! A ticket is a filter, and no part of a report's validity. A wrong one is the same as no delivery, and a right one
//! proves nothing to anyone else: the report's signature is still to be checked.

use crate::answer::Notice;
use crate::custody::CustodyTicket;
use crate::datagram::envelope_kind;
use crate::note::{SavedTag, UploadTag};
use crate::{Hash, Operator, ReportId, Threshold, wire};
use alloc::boxed::Box;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};
use core::fmt;
use gridsum_crypto::pad::Pad;
use gridsum_crypto::{hash, hash_each, hash_secret};

const TICKET: &str = "gridsum/1 ticket";
const SHORT_TICKET: &str = "gridsum/2 ticket";
const CUSTODY: &str = "gridsum/2 custody";

/// Eight bytes of a keyed hash. Each guess at one costs a message to the operator, so that is plenty.
#[derive(Clone, Copy, Debug, Default, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub [u8; 8]);

impl PartialEq for Ticket {
    /// As one word, so that the time taken says nothing of how much of a guess was right.
    fn eq(&self, other: &Self) -> bool {
        u64::from_ne_bytes(self.0) == u64::from_ne_bytes(other.0)
    }
}

/// The four bytes that a relay shows a peer. They could be guessed in time, so they are taken only from a peer, which has
/// one wrong try for each meter in an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortTicket(pub [u8; 4]);

/// A report's short ticket for each operator but its relay, in order. With Borsh it is `count: u8 || tickets`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShortTickets {
    count: u8,
    tickets: [[u8; 4]; 9],
}

impl ShortTickets {
    /// Tickets a report, given its meter's key for each operator in turn.
    pub fn new(id: &ReportId, keys: &[TicketKey], relay: Operator) -> Self {
        let mut all = Self::default();
        let peers = keys.iter().enumerate().filter(|(index, _)| *index != relay.index());
        for (ticket, (_, key)) in all.tickets.iter_mut().zip(peers) {
            *ticket = key.short_ticket(id).0;
            all.count += 1;
        }
        all
    }

    /// The ticket that `relay` is to show `peer`. One that is missing is as good as a wrong one.
    pub fn of(&self, peer: Operator, relay: Operator) -> ShortTicket {
        ShortTicket(self.tickets.get(peer.index() - usize::from(peer > relay)).copied().unwrap_or_default())
    }

    /// The tickets, back to back.
    pub fn as_bytes(&self) -> &[u8] {
        self.tickets[..self.count.into()].as_flattened()
    }

    /// Reads so many tickets.
    pub(crate) fn read(count: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let mut all = Self { count, ..Self::default() };
        let tickets = all.tickets.get_mut(..count.into()).ok_or(io::ErrorKind::InvalidData)?;
        reader.read_exact(tickets.as_flattened_mut())?;
        Ok(all)
    }
}

impl BorshSerialize for ShortTickets {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for ShortTickets {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(u8::deserialize_reader(reader)?, reader)
    }
}

/// The key that one meter shares with one operator for one epoch. It opens no reading.
///
/// It is the hash of all the pads that the two share. Any `f` other operators lack one of those, that of their own
/// coalition, so they can make no ticket for it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TicketKey(pub [u8; 16]);

impl TicketKey {
    /// The operator's side, from the pads that it shares with the meter.
    pub fn new<'a>(pads: impl IntoIterator<Item = &'a Pad>) -> Self {
        let parts: Vec<_> = pads.into_iter().map(|pad| &pad.0[..]).collect();
        Self(truncate(hash_secret("gridsum/1 ticket key", &parts)))
    }

    /// The meter's side: a key for each operator in turn, from the pads of all coalitions.
    pub fn for_each_operator(threshold: Threshold, pads: &[Pad]) -> Box<[Self]> {
        let shared_with = |operator| {
            let coalitions = threshold.coalitions().zip(pads);
            coalitions.filter(move |(coalition, _)| !coalition.contains(operator)).map(|(_, pad)| pad)
        };
        threshold.operators().map(|operator| Self::new(shared_with(operator))).collect()
    }

    /// The ticket for a report's id, or for the digest of a poll. A meter raises the counter with each datagram; in an upload it is 0.
    pub fn ticket(&self, ticketed: &(impl Copy + Into<Hash>), counter: u32) -> Ticket {
        let ticketed: Hash = (*ticketed).into();
        Ticket(truncate(hash(TICKET, &[&self.0, &ticketed.0, &counter.to_le_bytes()])))
    }

    /// The ticket that a relay shows this operator.
    pub fn short_ticket(&self, id: &ReportId) -> ShortTicket {
        ShortTicket(truncate(hash(SHORT_TICKET, &[&self.0, &id.0])))
    }

    /// [`Self::ticket`] for many reports, side by side.
    pub fn tickets<'a>(all: impl Iterator<Item = (&'a Self, &'a ReportId, u32)>) -> Vec<Ticket> {
        let hashes = hash_each(TICKET, all, |(key, id, counter), message| {
            message.put_all(&[&key.0, &id.0, &counter.to_le_bytes()])
        });
        hashes.into_iter().map(|hash| Ticket(truncate(hash))).collect()
    }

    /// [`Self::short_ticket`] for many reports, side by side.
    pub fn short_tickets<'a>(all: impl Iterator<Item = (&'a Self, &'a ReportId)>) -> Vec<ShortTicket> {
        let hashes = hash_each(SHORT_TICKET, all, |(key, id), message| message.put_all(&[&key.0, &id.0]));
        hashes.into_iter().map(|hash| ShortTicket(truncate(hash))).collect()
    }

    /// The relay's own ticket in an envelope. It covers all the bytes before it, and nobody can make it from them: one
    /// relay cannot set the others to work.
    pub fn envelope_ticket(
        &self,
        id: &ReportId,
        counter: u32,
        tickets: &ShortTickets,
        wants_note: bool,
    ) -> Ticket {
        let (head, counter) = ([wire::DATAGRAM_VERSION, envelope_kind(wants_note)], counter.to_le_bytes());
        Ticket(truncate(hash("gridsum/2 relay", &[&self.0, &id.0, &head, &counter, tickets.as_bytes()])))
    }

    /// What shows a meter, in a note, that this operator has said `saved` of its report. It is given out for no other reason.
    pub fn saved_tag(&self, id: &ReportId) -> SavedTag {
        SavedTag(truncate(hash("gridsum/2 saved", &[&self.0, &id.0])))
    }

    /// What shows a meter, through its relay, that its report has reached this operator on time. It promises no ack.
    pub fn held_tag(&self, id: &ReportId) -> SavedTag {
        SavedTag(truncate(hash("gridsum/2 held", &[&self.0, &id.0])))
    }

    /// The same through its gateway.
    pub fn upload_tag(&self, id: &ReportId) -> UploadTag {
        let [a, b, c, ..] = self.derive("gridsum/2 uploaded", &id.0);
        [a, b, c]
    }

    /// What a request for custody shows beside its own ticket, so that nobody else can ask for it in the meter's name.
    pub fn custody_ticket(&self, id: &ReportId, counter: u32) -> CustodyTicket {
        truncate(hash("gridsum/2 custody request", &[&self.0, &id.0, &counter.to_le_bytes()]))
    }

    /// The end of a [`crate::custody::CustodyTag`] that begins with these bytes.
    pub fn custody_mac(&self, id: &ReportId, said: [u8; 2]) -> [u8; 5] {
        truncate(hash(CUSTODY, &[&self.0, &id.0, &said]))
    }

    /// [`Self::custody_mac`] for many reports, side by side.
    pub(crate) fn custody_macs(all: &[(Self, &ReportId)], said: [u8; 2]) -> impl Iterator<Item = [u8; 5]> {
        let hashes = hash_each(CUSTODY, all, |(key, id), message| message.put_all(&[&key.0, &id.0, &said]));
        hashes.into_iter().map(truncate)
    }

    /// Bits that only the meter and this operator can work out, and that differ for each `purpose` and `input`.
    pub fn derive(&self, purpose: &str, input: &[u8]) -> [u8; 8] {
        truncate(hash(purpose, &[&self.0, input]))
    }

    /// What shows a meter that a notice is the operator's answer to the datagram with this counter.
    pub fn notice_tag(&self, id: &ReportId, counter: u32, notice: Notice, wait_ms: u16) -> Ticket {
        let said = wire::encode(&(counter, notice, wait_ms));
        Ticket(truncate(hash("gridsum/1 notice", &[&self.0, &id.0, &said])))
    }
}

impl fmt::Debug for TicketKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TicketKey(..)")
    }
}

fn truncate<const N: usize>(hash: Hash) -> [u8; N] {
    core::array::from_fn(|index| hash.0[index])
}
