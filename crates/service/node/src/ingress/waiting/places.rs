//! Gives a meter one waiting report for each row and committee under which one could come to count.
//!
//! So no device takes the place of its replacement, and no report to one committee that of a report to the next.

use gridsum_aggregator::Seat;
use gridsum_protocol::MeterId;
use gridsum_protocol::lane::Slot;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// One of a meter's places.
#[derive(Clone, Copy)]
pub(super) enum Place {
    /// That of its row under the newest known terms.
    Present,
    /// That of a former row, or of a change that may yet be adopted, by a hash of the row and the epoch.
    Other(u64),
}

impl Place {
    pub fn other(seat: &Seat, slot: Slot) -> Self {
        let row = seat.roster.meter(slot);
        let name = (seat.committee.terms().epoch, row.class as u8, row.signing_key.0, row.exchange_key.0);
        Self::Other(BuildHasherDefault::<DefaultHasher>::default().hash_one(name))
    }
}

/// The places that are taken in one interval.
#[derive(Default)]
pub(super) struct Places {
    present: BTreeSet<MeterId>,
    others: BTreeSet<(MeterId, u64)>,
}

impl Places {
    /// Returns whether it was free.
    pub fn take(&mut self, meter: MeterId, place: Place) -> bool {
        match place {
            Place::Present => self.present.insert(meter),
            Place::Other(name) => self.others.insert((meter, name)),
        }
    }

    pub fn free_all_of(&mut self, meter: MeterId) {
        self.present.remove(&meter);
        self.others.extract_if((meter, 0)..=(meter, u64::MAX), |_| true).for_each(drop);
    }

    pub fn present_rows(&self) -> usize {
        self.present.len()
    }

    pub fn taken(&self) -> usize {
        self.present.len() + self.others.len()
    }
}
