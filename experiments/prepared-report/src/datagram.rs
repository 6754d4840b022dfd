//! The envelopes in which a meter sends a report or either part, and the note that tells it who holds them.

use crate::report::{Statement, VERSION};
use alloc::vec::Vec;
use bulletproofs::{Hash, Operator, OperatorSet, Threshold, hash_secret};
use subtle::ConstantTimeEq;

/// `K_i`, which only the meter and operator `i` know.
pub type TicketKey = [u8; 16];

/// What an envelope carries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// An early part. Its subject is the early part's id.
    Early = 9,
    /// A closing. Its subject is the report's id.
    Closing = 10,
    /// A whole report. Its subject is the report's id.
    Whole = 11,
    /// The same, from a meter that wants its receipt only after the cutoff.
    WholeOnThinLink = 12,
}

const NOTE: u8 = 7;

/// The ticket that the relay hands on to a peer. Only an early part's covers the counter, so that a newer one wins.
pub fn ticket(key: &TicketKey, kind: Kind, subject: &Hash, counter: u16) -> [u8; 4] {
    let counter = if kind == Kind::Early { counter } else { 0 };
    mac("gridsum/2 ticket", &[key, &subject.0, &counter.to_le_bytes()])
}

/// An operator's word to the meter that the subject came in time, and is on its disk.
pub fn held(key: &TicketKey, subject: &Hash) -> [u8; 4] {
    mac("gridsum/2 held", &[key, &subject.0])
}

/// Wraps `body` for `relay`. `keys` has every operator's, in order.
pub fn wrap(
    keys: &[TicketKey],
    relay: Operator,
    kind: Kind,
    counter: u16,
    subject: &Hash,
    it: &Statement,
    body: &[u8],
) -> Vec<u8> {
    let mut bytes = [[VERSION, kind as u8], counter.to_le_bytes()].concat();
    let peers = keys.iter().enumerate().filter(|(index, _)| *index != relay.index());
    peers.for_each(|(_, key)| bytes.extend(ticket(key, kind, subject, counter)));
    bytes.extend(mac::<8>("gridsum/2 relay", &[&keys[relay.index()], &subject.0, &bytes]));
    if kind == Kind::Closing {
        bytes.extend(it.meter.to_le_bytes());
        bytes.extend((it.interval as u16).to_le_bytes());
    }
    bytes.extend(body);
    bytes
}

/// Whether the relay's own ticket holds, for the subject that it has worked out from the body.
pub fn is_ticketed(threshold: Threshold, key: &TicketKey, subject: &Hash, bytes: &[u8]) -> bool {
    let Some((covered, rest)) = bytes.split_at_checked(4 * threshold.size()) else { return false };
    let expected = mac::<8>("gridsum/2 relay", &[key, &subject.0, covered]);
    rest.first_chunk::<8>().is_some_and(|it| it.ct_eq(&expected).into())
}

/// The relay's note, with a tag or zeros for every operator. The relay cannot check tags, so it must not choose
/// among them: a liar would answer first, with junk.
pub fn note(tags: &[[u8; 4]]) -> Vec<u8> {
    [&[VERSION, NOTE], tags.as_flattened()].concat()
}

/// The operators whose tags in a note are right. It is no receipt, and proves nothing to anyone else.
pub fn holders(keys: &[TicketKey], subject: &Hash, bytes: &[u8]) -> OperatorSet {
    let tags =
        bytes.strip_prefix(&[VERSION, NOTE]).filter(|it| it.len() == 4 * keys.len()).unwrap_or_default();
    let is_right = |(_, (key, tag)): &(u8, (&TicketKey, &[u8]))| held(key, subject).ct_eq(tag).into();
    (1..).zip(keys.iter().zip(tags.chunks(4))).filter(is_right).map(|(number, _)| Operator(number)).collect()
}

fn mac<const N: usize>(tag: &str, parts: &[&[u8]]) -> [u8; N] {
    hash_secret(tag, parts).0.as_chunks().0[0]
}
