//! Writes the part of a worker's membership that comes from its operator's own files: its seats, and what the operator
//! has approved.

use super::{Confirmation, Discounts, Grounds, Preparation};
use crate::peers::Outbox;
use gridsum_aggregator::Seat;
use gridsum_protocol::Interval;
use gridsum_protocol::committee::Committee;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::watch;

/// The handle by which a worker is given its seats and its operator's approvals. Whoever starts the worker must keep it
/// supplied with a seat for each of [`super::Membership::terms_needed`].
#[derive(Clone)]
pub struct MembershipWriter {
    /// Each seat, by the first interval of its term.
    pub(crate) seats: watch::Sender<BTreeMap<Interval, Arc<Seat>>>,
    pub(crate) approved: watch::Sender<Vec<Arc<Committee>>>,
    pub(crate) grounds: watch::Sender<Grounds>,
    pub(crate) outbox: Outbox,
}

impl MembershipWriter {
    /// Supplies the seat for a term.
    pub fn take_seat(&self, term: Interval, seat: Arc<Seat>) {
        self.outbox.hook.attach(term, &seat, self.outbox.transport.clone());
        self.outbox.replies.size_for(&seat);
        self.seats.send_modify(|seats| drop(seats.insert(term, seat)));
    }

    /// Lets go of the seat for a term.
    pub fn leave_seat(&self, term: Interval) {
        self.seats.send_modify(|seats| drop(seats.remove(&term)));
    }

    /// Says which coming committees the operator has approved. Its lead worker signs for a handover to no other.
    pub fn approve(&self, committees: Vec<Arc<Committee>>) {
        self.approved.send_replace(committees);
    }

    /// Says which of the changes that wait this worker has the pads for. Its lead worker signs for no other.
    pub fn prepare(&self, changes: Vec<Preparation>) {
        self.grounds.send_modify(|grounds| grounds.prepared = changes);
    }

    /// Supplies the seats that hold the pads of changes which may come. In a stall they tell a report that needs such a
    /// change from a forgery.
    pub fn expect_seats(&self, seats: Vec<Arc<Seat>>) {
        self.grounds.send_modify(|grounds| grounds.coming_seats = seats);
    }

    /// Says which meters are to give no cover, in the intervals whose lanes have yet to begin.
    pub fn disown(&self, discounts: Discounts) {
        self.grounds.send_modify(|grounds| grounds.discounts = discounts);
    }

    /// Says whether the register disowns a mass of meters, and whether the operator is asked about that. Meanwhile no round
    /// opens, and reports wait on disk.
    pub(crate) fn note_mass(&self, is_mass: bool, is_asked: bool) {
        self.grounds.send_modify(|it| (it.is_mass, it.awaits_confirmation) = (is_mass, is_asked));
    }

    /// Says whether rounds wait for a first snapshot of the register.
    pub fn await_register(&self, is_awaited: bool) {
        self.grounds.send_modify(|grounds| grounds.awaits_register = is_awaited);
    }

    /// Says which application the operator has grounds for. Its lead worker signs for no other rows.
    pub fn confirm(&self, confirmation: Option<Confirmation>) {
        self.grounds.send_modify(|grounds| grounds.confirmation = confirmation);
    }
}
