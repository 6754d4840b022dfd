//! The ticket keys and *pads* that a worker shares with its meters. A pad is a key for pseudorandom secret sharing
//! (Cramer, Damgård and Ishai, TCC 2005).

use crate::Seat;
use gridsum_crypto::Point;
use gridsum_crypto::pad::{Pad, operator_pads};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::ticket::TicketKey;
use std::ops::Deref;
use std::sync::OnceLock;

/// Each meter's pads, derived on first use. Deriving costs ten times as much as verifying a report, so the
/// node fills this ahead of time and keeps a copy on disk.
pub struct Keyring {
    /// By slot.
    meters: Vec<OnceLock<MeterKeys>>,
    /// By slot, the meters' public keys from which pads are derived. Every report's masks depend on its meter's too.
    exchange_keys: Box<[Point]>,
}

struct MeterKeys {
    pads: Pads,
    ticket_key: TicketKey,
}

/// These are most of a worker's memory, so the usual number is kept in place. A box for each meter costs 24 bytes more,
/// and a second wait for memory with each report.
#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
enum Pads {
    /// An operator of seven is outside 15 coalitions.
    OfSeven([Pad; 15]),
    Other(Box<[Pad]>),
}

impl From<Box<[Pad]>> for MeterKeys {
    fn from(pads: Box<[Pad]>) -> Self {
        let ticket_key = TicketKey::new(&pads);
        // They are cloned, and not moved, so that the box is wiped.
        let in_place = <&[Pad; 15]>::try_from(&*pads).ok().cloned();
        Self { pads: in_place.map_or(Pads::Other(pads), Pads::OfSeven), ticket_key }
    }
}

impl Deref for Pads {
    type Target = [Pad];

    fn deref(&self) -> &[Pad] {
        match self {
            Self::OfSeven(pads) => pads,
            Self::Other(pads) => pads,
        }
    }
}

impl Keyring {
    pub(crate) fn new(exchange_keys: Vec<Point>) -> Self {
        Self {
            meters: exchange_keys.iter().map(|_| OnceLock::new()).collect(),
            exchange_keys: exchange_keys.into(),
        }
    }

    /// A meter's pads, if they are known. They are empty if its key is not a group element.
    pub fn get(&self, slot: Slot) -> Option<&[Pad]> {
        self.meters.get(slot as usize)?.get().map(|keys| &*keys.pads)
    }

    /// The key of a meter's tickets, if its pads are known.
    pub fn ticket_key(&self, slot: Slot) -> Option<TicketKey> {
        self.meters.get(slot as usize)?.get().filter(|keys| !keys.pads.is_empty()).map(|keys| keys.ticket_key)
    }

    /// Supplies pads that were derived earlier, for the same meter key and the same keyset.
    pub fn restore(&self, slot: Slot, pads: Box<[Pad]>) {
        self.fill(slot, || pads);
    }

    pub(crate) fn exchange_key(&self, slot: Slot) -> Point {
        self.exchange_keys[slot as usize]
    }

    pub(crate) fn pads(&self, seat: &Seat, slot: Slot) -> Option<&[Pad]> {
        let MeterKeys { pads, .. } = self.fill(slot, || {
            let key = self.exchange_key(slot);
            let (meter, keyset) = (seat.roster.meter(slot).meter, seat.committee.keyset());
            operator_pads(&keyset, meter, &key, &seat.secrets.coalitions).unwrap_or_default().into()
        })?;
        (!pads.is_empty()).then_some(&**pads)
    }

    /// Gives a meter its pads, unless it has them.
    fn fill(&self, slot: Slot, pads: impl FnOnce() -> Box<[Pad]>) -> Option<&MeterKeys> {
        Some(self.meters.get(slot as usize)?.get_or_init(|| pads().into()))
    }
}
