//! The ticket keys and *pads* that a worker shares with its meters. A pad is a key for pseudorandom secret sharing
//! (Cramer, Damgård and Ishai, TCC 2005).

use crate::Seat;
use gridsum_crypto::pad::{Pad, operator_pads};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::ticket::TicketKey;
use std::ops::Deref;
use std::sync::OnceLock;

/// Each meter's pads, derived on first use. Deriving costs ten times as much as verifying a report, so the
/// node fills this ahead of time and keeps a copy on disk.
pub struct Keyring(Vec<OnceLock<MeterKeys>>);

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
    pub(crate) fn new(meters: usize) -> Self {
        Self((0..meters).map(|_| OnceLock::new()).collect())
    }

    /// A meter's pads, if they are known. They are empty if its key is not a group element.
    pub fn get(&self, slot: Slot) -> Option<&[Pad]> {
        self.0.get(slot as usize)?.get().map(|keys| &*keys.pads)
    }

    /// The key of a meter's tickets, if its pads are known.
    pub fn ticket_key(&self, slot: Slot) -> Option<TicketKey> {
        self.0.get(slot as usize)?.get().filter(|keys| !keys.pads.is_empty()).map(|keys| keys.ticket_key)
    }

    /// Supplies pads that were derived earlier, for the same meter key and the same keyset.
    pub fn restore(&self, slot: Slot, pads: Box<[Pad]>) {
        if let Some(cell) = self.0.get(slot as usize) {
            cell.get_or_init(|| pads.into());
        }
    }

    pub(crate) fn pads(&self, seat: &Seat, slot: Slot) -> Option<&[Pad]> {
        let MeterKeys { pads, .. } = self.0.get(slot as usize)?.get_or_init(|| {
            let (meter, keyset) = (seat.roster.meter(slot), seat.committee.keyset());
            let pads = operator_pads(&keyset, meter.meter, &meter.exchange_key, &seat.secrets.coalitions);
            pads.unwrap_or_default().into_boxed_slice().into()
        });
        (!pads.is_empty()).then_some(&**pads)
    }
}
