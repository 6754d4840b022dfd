//! What the tests of single parts share. None of it needs keys or a committee.

use crate::reports::{Location, ReportIndex};
use crate::{Action, Clock, Context, Key, Origin, Table, Tuning};
use gridsum_protocol::lane::{Entry, Scope, Slot};
use gridsum_protocol::{Hash, Operator, OperatorSet, ReportId, Threshold, UnixMs};

pub const METERS: usize = 70;
pub const CUTOFF: UnixMs = 60_000;

/// Operator 1 of seven, as interval 0 opens.
pub fn context() -> Context {
    let scope = Scope { committee: Hash::default(), roster: Hash::default(), interval: 0, slice: 0 };
    let mut clock = Clock::new(0, CUTOFF);
    clock.set(0);
    Context::new(scope, Operator(1), Threshold::new(7).unwrap(), Tuning::default(), clock)
}

/// One of a meter's reports.
pub fn entry(slot: Slot, version: u8) -> Entry {
    Entry { slot, id: ReportId([version; 32]) }
}

pub fn store(table: &mut Table, entry: Entry, origin: Origin) -> Key {
    let key = table.intern(&entry);
    ReportIndex::note_stored(key, Location::new(key.0, 0), table);
    table[key].signed |= origin == Origin::Peer;
    key
}

/// So many operators, of whom operator 1 is the last to be included.
pub fn operators(count: u8) -> OperatorSet {
    (8 - count..=7).map(Operator).collect()
}

pub fn actions(cx: &mut Context) -> Vec<Action> {
    std::iter::from_fn(|| cx.poll_action()).collect()
}
