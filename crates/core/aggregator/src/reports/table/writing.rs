//! Every way to change what the table says of a report.
//!
//! Any part of a round may read a candidate, or add a blank one, but each field has one writer. The fields lie together
//! only because they must share a cache line. So a method here takes its writer's `Owner`, which no other module can make.
//!
//! | field | writer |
//! |---|---|
//! | `location` | `reports/` |
//! | `passes`, `fails`, which passes are provisional, and declarations of loss | `lanes.rs` |
//! | `verification`, `signed`, `due` | `verify/` |
//! | `waiter` | `admission/waiters.rs` |
//! | `asked` | `sync/reports/fetcher.rs` |
//! | whether it is summed, and listed | `totals/` |

use super::{Inclusion, Key, Location, Table, Verification, grow};
use crate::{Asker, admission, lanes, sync, totals, verify};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Operator, OperatorSet};
use std::mem::replace;

impl Table {
    pub(in crate::reports) fn set_location(&mut self, key: Key, location: Option<Location>) {
        let before = replace(&mut self.row_mut(key).location, location);
        self.stored += usize::from(before.is_none() && location.is_some());
    }

    pub fn add_pass(&mut self, _: lanes::Owner, key: Key, author: Operator) {
        self.row_mut(key).passes.insert(author);
    }

    /// Notes that an author's pass of a meter is provisional. The caller has checked that the slot exists.
    pub fn add_provisional(&mut self, _: lanes::Owner, slot: Slot, author: Operator) {
        self.provisional.resize(self.slots, OperatorSet::default());
        self.provisional[slot as usize].insert(author);
    }

    pub fn add_fail(&mut self, _: lanes::Owner, key: Key, author: Operator) {
        self.row_mut(key).fails.insert(author);
    }

    /// Notes that an author has declared its pass of a meter lost. The caller has checked that the slot exists.
    pub fn add_loss(&mut self, _: lanes::Owner, slot: Slot, author: Operator) {
        self.losses.resize(self.slots, OperatorSet::default());
        self.losses[slot as usize].insert(author);
    }

    pub fn set_verification(&mut self, _: verify::Owner, key: Key, verification: Verification) {
        self.row_mut(key).verification = verification;
    }

    /// Returns whether it was known to be signed before.
    pub fn set_signed(&mut self, _: verify::Owner, key: Key) -> bool {
        replace(&mut self.row_mut(key).signed, true)
    }

    /// Returns whether it was due before.
    pub fn set_due(&mut self, _: verify::Owner, key: Key, due: bool) -> bool {
        replace(&mut self.row_mut(key).due, due)
    }

    pub fn set_waiter(&mut self, _: admission::Owner, key: Key, waiter: Option<Asker>) {
        self.row_mut(key).is_awaited = waiter.is_some();
        let len = self.len();
        grow(&mut self.waiters, len, None)[key.0 as usize] = waiter;
    }

    pub fn set_asked(&mut self, _: sync::FetcherOwner, key: Key, asked: bool) {
        self.row_mut(key).asked = asked;
    }

    pub fn inclusion_mut(&mut self, _: totals::Owner, key: Key) -> &mut Inclusion {
        &mut self.row_mut(key).inclusion
    }
}

/// Tests of one part set up what the others would have written.
#[cfg(test)]
impl std::ops::IndexMut<Key> for Table {
    fn index_mut(&mut self, key: Key) -> &mut super::Candidate {
        self.row_mut(key)
    }
}

#[cfg(test)]
impl Table {
    pub fn inclusion_for_test(&mut self, key: Key) -> &mut Inclusion {
        &mut self.row_mut(key).inclusion
    }
}
