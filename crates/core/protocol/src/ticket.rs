//! Tickets: how an operator tells a meter's report from junk, for the price of a hash.
//!
//! A ticket is a filter, and no part of a report's validity. A wrong one is the same as no delivery, and a right one
//! proves nothing to anyone else: the report's signature is still to be checked.

use crate::answer::Notice;
use crate::{Hash, ReportId, Threshold, wire};
use alloc::boxed::Box;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use gridsum_crypto::pad::Pad;
use gridsum_crypto::{hash, hash_secret};

/// Eight bytes of a keyed hash. Each guess at one costs a message to the operator, so that is plenty.
#[derive(Clone, Copy, Debug, Default, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub [u8; 8]);

impl PartialEq for Ticket {
    /// As one word, so that the time taken says nothing of how much of a guess was right.
    fn eq(&self, other: &Self) -> bool {
        u64::from_ne_bytes(self.0) == u64::from_ne_bytes(other.0)
    }
}

/// The key that one meter shares with one operator for one epoch. It opens no reading.
///
/// It is the hash of all the pads that the two share. Any `f` other operators lack one of those, that of their own
/// coalition, so they can make no ticket for it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TicketKey([u8; 16]);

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

    /// The ticket for a report's id, or for the digest of a parcel or a poll. A meter raises the counter with each datagram; in an upload it is 0.
    pub fn ticket(&self, ticketed: &(impl Copy + Into<Hash>), counter: u32) -> Ticket {
        let ticketed: Hash = (*ticketed).into();
        Ticket(truncate(hash("gridsum/1 ticket", &[&self.0, &ticketed.0, &counter.to_le_bytes()])))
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
