//! The second epoch of a run that has a handover, and the committees that some operators approve in rivalry to it.

use gridsum_fixtures::{Keys, Maker};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::{Interval, Operator};
use std::sync::Arc;

/// Short, so that an ordinary fault can outlast it.
pub(crate) const NOTICE_INTERVALS: Interval = 3;
/// The operators approve the next committee in time for this interval's totals.
pub(crate) const ANNOUNCEMENT: Interval = 3;
/// The first interval that can then adopt the handover.
pub(crate) const ADOPTION: Interval = ANNOUNCEMENT + NOTICE_INTERVALS + 1;
/// Meters report to the new committee from this interval on. If faults move the handover, some address the wrong one.
pub(crate) const BOUNDARY: Interval = ADOPTION + NOTICE_INTERVALS;
/// The operator that leaves. A newcomer takes its number.
pub(crate) const REPLACED: Operator = Operator(2);

/// A committee with all its secrets, and the means to make reports for it.
pub(crate) struct Epoch {
    pub committee: Arc<Committee>,
    pub secrets: Vec<OperatorSecrets>,
    pub maker: Maker,
}

impl Epoch {
    pub fn new(keys: Keys, rehearsal: &Rehearsal) -> Self {
        Self {
            committee: sign(rehearsal),
            secrets: rehearsal.operators.clone(),
            maker: Maker::with_terms(keys, &rehearsal.terms).expect("the terms keep every rule"),
        }
    }
}

/// A committee to follow `first`, with a newcomer and coalition keys that are both drawn from `keys`.
pub(crate) fn successor(first: &Rehearsal, keys: Keys) -> Rehearsal {
    let workers = first.terms.members[0].workers.len() as _;
    let mut next = keys.rehearsal(first.terms.first_roster, workers, |_, _| Default::default());
    for stayer in keys.threshold.operators().filter(|operator| *operator != REPLACED).map(Operator::index) {
        next.terms.members[stayer] = first.terms.members[stayer].clone();
        next.operators[stayer].signing = first.operators[stayer].signing.clone();
    }
    (next.terms.epoch, next.terms.previous) = (1, first.terms.fingerprint());
    (next.terms.schedule, next.terms.notice_intervals) = (first.terms.schedule, first.terms.notice_intervals);
    next
}

pub(crate) fn sign(rehearsal: &Rehearsal) -> Arc<Committee> {
    Arc::new(rehearsal.sign().expect("the terms keep every rule"))
}
