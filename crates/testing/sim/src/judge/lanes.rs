//! How far honest workers follow a liar's lane.

use super::wire::own_batches;
use super::{Judge, Rule};
use crate::log;
use gridsum_aggregator::message::{Message, Status};
use gridsum_protocol::Interval;
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Lanes {
    /// The batches that liars have sent whole, by the head that each makes.
    batches: BTreeMap<Head, Batch>,
    /// The heads that have been judged already.
    judged: BTreeSet<Head>,
}

impl Judge {
    pub(super) fn note_liars_batches(&self, host: usize, interval: Interval, message: &Message) {
        let peer = self.plan.hosts[host];
        for form in own_batches(peer.operator, message) {
            if let Form::Whole(batch) = form {
                let scope = self.stock.seat(peer, self.term(interval)).scope(interval);
                self.lanes.lock().batches.insert(batch.head(&scope), batch);
            }
        }
    }

    /// The batch in which a lane attests a meter for the second time is the last that may be followed.
    pub(super) fn require_frozen(&self, host: usize, status: &Status) {
        let Lanes { batches, judged } = &mut *self.lanes.lock();
        for head in status.heads.iter().filter(|head| batches.contains_key(head) && judged.insert(**head)) {
            let branch: Vec<_> =
                std::iter::successors(batches.get(head), |batch| batches.get(&batch.previous)).collect();
            log::count("lanes.followed_to_a_lie", u64::from(attests_twice(&branch)));
            if attests_twice(&branch[1..]) {
                let liar = branch[0].author;
                let detail = format!("host {host} still follows operator {liar}, who attested a meter twice");
                self.fail(Rule::Lane, detail);
            }
        }
    }
}

fn attests_twice(branch: &[&Batch]) -> bool {
    let (mut passed, mut failed) = (BTreeSet::new(), BTreeSet::new());
    let repeats =
        |entries: &[Entry], slots: &mut BTreeSet<_>| entries.iter().any(|it| !slots.insert(it.slot));
    branch.iter().any(|batch| match &batch.body {
        Body::Attested { passes, fails } => repeats(passes, &mut passed) || repeats(fails, &mut failed),
        Body::End
        | Body::Seal(_)
        | Body::Lost(_)
        | Body::Disowned(_)
        | Body::Annexed(..)
        | Body::Afar(_)
        | Body::Booted
        | Body::Named(_) => false,
    })
}
