//! The ticket keys and *pads* that a worker shares with its meters. A pad is a key for pseudorandom secret sharing
//! (Cramer, Damgård and Ishai, TCC 2005).

use crate::Seat;
use gridsum_crypto::pad::{Pad, operator_pads, operator_pads_all};
use gridsum_crypto::prefetch;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::ticket::TicketKey;
use std::iter::repeat_with;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// An operator of seven is outside 15 coalitions.
const USUAL_PADS: usize = 15;

/// Each meter's pads, derived on first use. Deriving costs ten times as much as verifying a report, so the
/// node fills this ahead of time and keeps a copy on disk.
pub struct Keyring {
    pads: Pads,
    /// By slot, the halves of each key, which are zero until they are written. Every arrival reads its key, so they are
    /// apart from the pads, in a table that mostly fits the processor's cache.
    ticket_keys: Box<[[AtomicU64; 2]]>,
}

/// By slot. These are most of a worker's memory, so the usual number is kept in place. A box for each meter costs 24 bytes
/// more, and a second wait for memory with each report.
enum Pads {
    Usual(Box<[OnceLock<Option<[Pad; USUAL_PADS]>>]>),
    Other(Box<[OnceLock<Box<[Pad]>>]>),
}

impl Keyring {
    /// Makes room for this many pads of each meter.
    pub(crate) fn new(meters: usize, pads: usize) -> Self {
        fn empty<T: Default>(meters: usize) -> Box<[T]> {
            repeat_with(T::default).take(meters).collect()
        }
        let pads = if pads == USUAL_PADS { Pads::Usual(empty(meters)) } else { Pads::Other(empty(meters)) };
        Self { pads, ticket_keys: empty(meters) }
    }

    /// A meter's pads, if they are known. They are empty if its key is not a group element.
    pub fn get(&self, slot: Slot) -> Option<&[Pad]> {
        match &self.pads {
            Pads::Usual(all) => all.get(slot as usize)?.get().map(|pads| pads.as_slice().as_flattened()),
            Pads::Other(all) => all.get(slot as usize)?.get().map(|pads| &**pads),
        }
    }

    /// Starts to bring a meter's pads into the processor's cache.
    pub(crate) fn prefetch(&self, slot: Slot) {
        match &self.pads {
            Pads::Usual(all) => all.get(slot as usize).into_iter().for_each(prefetch),
            Pads::Other(_) => self.get(slot).unwrap_or_default().iter().step_by(4).for_each(prefetch),
        }
    }

    /// Whether a meter's pads are known. This seldom has to read them.
    pub fn knows(&self, slot: Slot) -> bool {
        self.ticket_key(slot).is_some() || self.get(slot).is_some()
    }

    /// The key of a meter's tickets, if its pads are known.
    pub fn ticket_key(&self, slot: Slot) -> Option<TicketKey> {
        let kept = self.ticket_keys.get(slot as usize)?;
        let [low, high] = kept.each_ref().map(|half| u128::from(half.load(Relaxed)));
        if low != 0 && high != 0 {
            return Some(TicketKey((low | high << 64).to_le_bytes()));
        }
        // Threads that race here write the same halves.
        let key = TicketKey::new(self.get(slot).filter(|pads| !pads.is_empty())?);
        for (kept, half) in kept.iter().zip(key.0.as_chunks().0) {
            kept.store(u64::from_le_bytes(*half), Relaxed);
        }
        Some(key)
    }

    /// Supplies pads that were derived earlier, for the same meter key and the same keyset.
    pub fn restore(&self, slot: Slot, pads: Box<[Pad]>) {
        self.fill(slot, || pads);
    }

    pub(crate) fn pads(&self, seat: &Seat, slot: Slot) -> Option<&[Pad]> {
        self.fill(slot, || {
            let (row, keyset) = (seat.roster.meter(slot), seat.committee.keyset());
            operator_pads(&keyset, row.meter, &row.exchange_key, &seat.secrets.coalitions)
                .unwrap_or_default()
                .into()
        });
        self.get(slot).filter(|pads| !pads.is_empty())
    }

    /// Derives the pads that these meters lack, side by side.
    pub(crate) fn derive_all(&self, seat: &Seat, slots: impl Iterator<Item = Slot>) {
        let lacking = Vec::from_iter(slots.filter(|slot| !self.knows(*slot)));
        if lacking.is_empty() {
            return;
        }
        let rows = lacking.iter().map(|slot| seat.roster.meter(*slot));
        let meters = Vec::from_iter(rows.map(|row| (row.meter, row.exchange_key)));
        let all = operator_pads_all(&seat.committee.keyset(), &meters, &seat.secrets.coalitions);
        lacking
            .into_iter()
            .zip(all)
            .for_each(|(slot, pads)| self.restore(slot, pads.unwrap_or_default().into()));
    }

    /// Gives a meter its pads and its ticket key, unless it has them.
    fn fill(&self, slot: Slot, pads: impl FnOnce() -> Box<[Pad]>) {
        if slot as usize >= self.ticket_keys.len() || self.get(slot).is_some() {
            return;
        }
        match &self.pads {
            // They are cloned, and not moved, so that the box is wiped.
            Pads::Usual(all) => _ = all[slot as usize].get_or_init(|| pads().first_chunk().cloned()),
            Pads::Other(all) => _ = all[slot as usize].get_or_init(pads),
        }
        self.ticket_key(slot);
    }
}
