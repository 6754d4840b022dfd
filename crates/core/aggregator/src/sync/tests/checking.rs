//! Long batches, which jobs check and whose records are abridged.

use super::*;
use crate::testing::store;
use crate::{Origin, Record};
use gridsum_protocol::compact::CompactBatch;

/// Ten entries are long, and every meter's first report is stored.
fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.cx.tuning.long_entries = 10;
    (0..METERS as Slot).for_each(|slot| _ = store(&mut rig.table, entry(slot, 1), Origin::Meter));
    rig
}

fn three_long(author: u8) -> Vec<(Batch, Head)> {
    branch(author, [0..10, 10..20, 20..30].map(|slots| passes(slots, 1)))
}

impl Rig {
    fn hear_compact(&mut self, from: u8, batches: &[(Batch, Head)]) {
        for (batch, _) in batches {
            self.hear(from, Message::Compact(CompactBatch::new(batch, |_| true).unwrap())).unwrap();
        }
    }

    fn next_checks(&mut self) -> Option<BatchChecks> {
        let Task::CheckBatches(checks) = self.sync.lanes.next_task(&self.lanes, &self.table, &self.cx)?
        else {
            panic!("it is another task")
        };
        Some(checks)
    }

    /// Returns how many batches the job accepted.
    fn run_checks(&mut self, checks: &BatchChecks) -> usize {
        let batches = checks.run(&COMMITTEE.0);
        let count = batches.len();
        self.with(|sync, local| sync.take_checked(checks.author, batches, local));
        count
    }
}

#[test]
fn one_job_checks_all_the_long_batches_that_wait() {
    let mut rig = rig();
    rig.hear_compact(2, &three_long(2));
    let checks = rig.next_checks().unwrap();
    assert!(rig.next_checks().is_none());
    assert_eq!((rig.followed(2), rig.run_checks(&checks), rig.followed(2)), (0, 3, 3));
    assert_eq!(rig.lanes.lane(Operator(2)).head(), three_long(2)[2].1);
}

#[test]
fn a_lane_waits_only_briefly_for_a_core_and_not_at_all_after_the_cutoff() {
    let mut rig = rig();
    rig.hear_compact(2, &three_long(2)[..2]);
    let checks = rig.next_checks().unwrap();
    let followed = [99, 100].map(|now| (rig.run_to(now), rig.followed(2)).1);
    rig.run_checks(&checks);
    assert_eq!((followed, rig.followed(2)), ([0, 2], 2));
    rig.is_admitting = false;
    rig.hear_compact(2, &three_long(2)[2..]);
    assert_eq!(rig.followed(2), 3);
}

#[test]
fn a_job_stops_at_a_batch_that_is_forged_or_malformed_or_of_another_branch() {
    let mut forged = three_long(2);
    forged[1].0.signature.0[0] ^= 1;
    let twice = Body::Attested { passes: vec![entry(10, 1); 10], fails: Vec::new() };
    let malformed = branch(2, [passes(0..10, 1), twice]);
    let forked = [three_long(2).remove(0), branch(2, [passes(40..50, 1), passes(10..20, 1)]).remove(1)];
    for lane in [&forged[..], &malformed, &forked] {
        let mut rig = rig();
        rig.hear_compact(2, lane);
        let checks = rig.next_checks().unwrap();
        assert_eq!((rig.run_checks(&checks), rig.followed(2)), (1, 1));
        assert!(rig.next_checks().is_none(), "no batch gets a second job");
    }
}

#[test]
fn a_batch_of_meters_second_reports_is_left_to_the_round() {
    let mut rig = rig();
    (10..20).for_each(|slot| _ = store(&mut rig.table, entry(slot, 2), Origin::Peer));
    rig.hear_compact(2, &branch(2, [passes(0..10, 1), passes(10..20, 2), passes(20..30, 1)]));
    let checks = rig.next_checks().unwrap();
    assert_eq!((rig.run_checks(&checks), rig.followed(2)), (1, 3));
}

#[test]
fn the_log_has_an_id_once_and_gives_back_every_batch_unless_it_lacks_that_record() {
    let mut rig = rig();
    let mut rival = passes(0..10, 1);
    let Body::Attested { passes: entries, .. } = &mut rival else { unreachable!() };
    entries[3] = entry(3, 2);
    let lanes =
        [(2, passes(0..10, 1)), (3, passes(0..10, 1)), (4, rival.clone()), (5, rival), (6, passes(0..10, 1))];
    let batches = lanes.map(|(author, body)| branch(author, [body]).remove(0));
    for batch in &batches {
        rig.hear_compact(batch.0.author.0, std::slice::from_ref(batch));
        let checks = rig.next_checks().unwrap();
        assert_eq!(rig.run_checks(&checks), 1);
    }
    let abridged = |action| if let Action::Record(Record::Abridged(it)) = action { Some(it) } else { None };
    let records: Vec<_> = actions(&mut rig.cx).into_iter().filter_map(abridged).collect();
    let bytes = |index: usize| borsh::object_length(&records[index]).unwrap();
    assert_eq!([0, 2, 3, 4].map(|index| (bytes(index) - bytes(1)) / 34), [10, 1, 1, 1]);

    let mut replayed = Rig::new();
    assert_eq!(records[1].clone().restore(&replayed.table, &rig.cx.scope), None);
    for (record, (batch, head)) in records.into_iter().zip(batches) {
        assert_eq!(record.restore(&replayed.table, &rig.cx.scope).as_ref(), Some(&batch));
        assert_eq!(rig.lanes.get(&head).unwrap().restore(&rig.table), batch);
        replayed.lanes.apply(head, &batch, &mut replayed.table);
    }
}
