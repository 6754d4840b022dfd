use super::*;
use crate::testing::{CUTOFF, METERS, context, entry, operators};

struct Rig {
    lanes: Lanes,
    table: Table,
    cx: Context,
}

impl Rig {
    fn new() -> Self {
        let cx = context();
        Self { lanes: Lanes::new(&cx), table: Table::new(METERS), cx }
    }

    fn follow(&mut self, authors: impl IntoIterator<Item = u8>, body: Body) {
        for author in authors.into_iter().map(Operator) {
            let previous = self.lanes.lane(author).head();
            let batch = Batch { author, previous, body: body.clone(), signature: Signature([0; 64]) };
            self.lanes.apply(batch.head(&self.cx.scope), &batch, &mut self.table);
        }
    }

    fn frozen(&self) -> Vec<u8> {
        self.lanes.those(|lane| lane.frozen).iter().map(|operator| operator.0).collect()
    }

    fn may_seal_at(&mut self, now: u64) -> bool {
        self.cx.clock.set(now);
        self.lanes.may_seal(
            operators(7).iter().map(|it| (it, Uptime::default())),
            900_000,
            &self.table,
            &self.cx,
        )
    }
}

fn passes(entries: &[Entry]) -> Body {
    Body::Attested { passes: entries.to_vec(), fails: Vec::new() }
}

fn fails(entries: &[Entry]) -> Body {
    Body::Attested { passes: Vec::new(), fails: entries.to_vec() }
}

#[test]
fn a_report_is_counted_as_certified_once_with_its_fifth_pass() {
    let mut rig = Rig::new();
    for author in 1..=7 {
        rig.follow([author], passes(&[entry(0, 1), entry(1, 1)]));
        assert_eq!(rig.lanes.certified(), if author < 5 { 0 } else { 2 });
    }
}

#[test]
fn a_lane_that_passes_or_fails_one_meter_twice_is_frozen() {
    let mut rig = Rig::new();
    rig.follow([2], passes(&[entry(0, 1)]));
    rig.follow([2, 3], fails(&[entry(0, 2)]));
    rig.follow([1], fails(&[entry(0, 2)]));
    assert!(rig.frozen().is_empty());
    rig.follow([2], passes(&[entry(0, 3)]));
    rig.follow([3], fails(&[entry(0, 3)]));
    assert_eq!(rig.frozen(), [2, 3]);
}

#[test]
fn only_a_lanes_first_seal_is_news() {
    let mut rig = Rig::new();
    rig.follow([2, 2], Body::Seal(vec![Head::default(); 7]));
    assert!(matches!([(); 2].map(|()| rig.lanes.poll_event()), [Some(LaneEvent::Sealed(..)), None]));
}

#[test]
fn a_lane_is_settled_once_it_has_ended_and_every_pass_before_that_is() {
    let mut rig = Rig::new();
    rig.follow([2], passes(&[entry(0, 1), entry(1, 1), entry(2, 1)]));
    rig.follow([2, 3], Body::End);
    assert!(rig.lanes.lane(Operator(3)).is_settled());
    for (slot, mark) in [(0, (0, 1)), (1, (0, 2)), (2, (1, 0))] {
        rig.follow(4..=7, passes(&[entry(slot, 1)]));
        rig.lanes.settle(&rig.table);
        let lane = rig.lanes.lane(Operator(2));
        assert_eq!((lane.settled, lane.is_settled()), (mark, slot == 2));
    }
}

#[test]
fn the_seal_waits_a_moment_for_a_live_peer_but_not_for_one_that_cheats() {
    let mut rig = Rig::new();
    rig.follow(1..=4, Body::End);
    assert!(!rig.may_seal_at(1_000) && !rig.may_seal_at(5_000));
    rig.follow(5..=6, Body::End);
    let due = 5_000 + rig.cx.tuning.grace_ms;
    assert!(!rig.may_seal_at(5_000) && !rig.may_seal_at(due - 1) && rig.may_seal_at(due));

    let mut rig = Rig::new();
    rig.follow(1..=6, Body::End);
    rig.lanes.convict(Operator(7));
    assert!(rig.may_seal_at(0));
}

#[test]
fn the_seal_waits_longer_for_a_lane_that_has_ended_and_not_settled() {
    let mut rig = Rig::new();
    rig.follow([7], passes(&[entry(0, 1)]));
    rig.follow(1..=7, Body::End);
    assert_eq!([0, 2_249, 2_250].map(|now| rig.may_seal_at(now)), [false, false, true]);
}

/// Operator 1 passed one report, was restored, and passed the other. The liars, 6 and 7, have a branch for each.
#[test]
fn of_two_certified_reports_of_one_meter_the_list_has_the_one_that_needs_no_provisional_pass() {
    for (acked, other) in [(entry(0, 1), entry(0, 2)), (entry(0, 2), entry(0, 1))] {
        let (mut earlier, mut later) = (Rig::new(), Rig::new());
        earlier.follow([1, 2, 3, 6, 7], passes(&[acked]));
        later.follow([1], Body::Booted);
        later.follow([1, 4, 5, 6, 7], passes(&[other, entry(1, 1)]));
        // A mark takes nothing from the passes before it.
        earlier.follow([6, 7], Body::Booted);
        let heads = [earlier.lanes.heads(), later.lanes.heads()].concat();
        let listed = |rig: &mut Rig, other: &Rig| {
            other
                .lanes
                .batches
                .iter()
                .for_each(|(head, it)| rig.lanes.keep(*head, &it.restore(&other.table)));
            let passers = rig.lanes.passers_for_list(heads.iter().copied(), &mut rig.table);
            let keys = rig.table.keys().filter(|key| passers[key.0 as usize].len() >= 5);
            BTreeSet::from_iter(keys.map(|key| (rig.table.slot(key), rig.table.id(key))))
        };
        let expected = BTreeSet::from([acked, entry(1, 1)].map(|it| (it.slot, it.id)));
        assert_eq!(listed(&mut earlier, &later), expected);
        assert_eq!(listed(&mut later, &earlier), expected);
    }
}

/// How long after the cutoff the seal comes, if operator 7 says for ever that it is checking and so many have sealed.
fn wait_for_a_dawdler(interval_ms: u64, sealed: u8) -> Option<u64> {
    let mut rig = Rig::new();
    rig.follow(1..=6, Body::End);
    rig.follow(2..2 + sealed, Body::Seal(vec![Head::default(); 7]));
    (0..60_000).step_by(50).find(|since_ms| {
        rig.cx.clock.set(CUTOFF + since_ms);
        rig.lanes.may_seal([(Operator(7), rig.cx.now())].into_iter(), interval_ms, &rig.table, &rig.cx)
    })
}

#[test]
fn no_lag_is_waited_for_once_three_have_sealed_or_beyond_a_third_of_an_interval() {
    let waits = [(900_000, 2), (900_000, 3), (12_000, 0)].map(|(ms, sealed)| wait_for_a_dawdler(ms, sealed));
    assert_eq!(waits, [9_000, 750, 4_000].map(Some));
}

/// Operator 5 may be far away. It is the fifth to settle if 6 is silent, and otherwise the sixth.
#[test]
fn a_dawdler_is_not_waited_for_once_another_lane_has_settled_late() {
    for (is_sixth_prompt, late_ms, due_ms) in
        [(false, 700, 9_000), (false, 1_500, 2_250), (true, 700, 9_000), (true, 1_500, 1_500)]
    {
        let mut rig = Rig::new();
        rig.follow((1..=4).chain(is_sixth_prompt.then_some(6)), Body::End);
        let sealed_ms = (0..60_000).step_by(50).find(|&since_ms| {
            rig.cx.clock.set(CUTOFF + since_ms);
            rig.follow((since_ms == late_ms).then_some(5), Body::End);
            rig.lanes.may_seal([(Operator(7), rig.cx.now())].into_iter(), 900_000, &rig.table, &rig.cx)
        });
        assert_eq!(sealed_ms, Some(due_ms), "{is_sixth_prompt}, {late_ms} ms");
    }
}
