use super::*;
use crate::testing::{CUTOFF, METERS, context, entry, operators};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::lane::{Batch, Body, Entry, Head};

struct Rig {
    wait: SealWait,
    lanes: Lanes,
    table: Table,
    cx: Context,
}

impl Rig {
    fn new() -> Self {
        let cx = context();
        Self { wait: SealWait::default(), lanes: Lanes::new(&cx), table: Table::new(METERS), cx }
    }

    fn follow(&mut self, authors: impl IntoIterator<Item = u8>, body: Body) {
        for author in authors.into_iter().map(Operator) {
            let previous = self.lanes.lane(author).head();
            let batch = Batch { author, previous, body: body.clone(), signature: Signature([0; 64]) };
            self.lanes.apply(batch.head(&self.cx.scope), &batch, &mut self.table);
        }
    }

    fn may_seal_at(&mut self, now: u64) -> bool {
        self.cx.clock.set(now);
        let alive = operators(7).iter().map(|it| (it, Uptime::default()));
        self.wait.may_seal(alive, 900_000, &mut self.lanes, &self.table, &self.cx)
    }
}

fn passes(entries: &[Entry]) -> Body {
    Body::Attested { passes: entries.to_vec(), fails: Vec::new() }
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

/// How long after the cutoff the seal comes, if operator 7 says for ever that it is checking and so many have sealed.
fn wait_for_a_dawdler(interval_ms: u64, sealed: u8) -> Option<u64> {
    let mut rig = Rig::new();
    rig.follow(1..=6, Body::End);
    rig.follow(2..2 + sealed, Body::Seal(vec![Head::default(); 7]));
    (0..60_000).step_by(50).find(|since_ms| {
        rig.cx.clock.set(CUTOFF + since_ms);
        rig.wait.may_seal(
            [(Operator(7), rig.cx.now())].into_iter(),
            interval_ms,
            &mut rig.lanes,
            &rig.table,
            &rig.cx,
        )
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
            rig.wait.may_seal(
                [(Operator(7), rig.cx.now())].into_iter(),
                900_000,
                &mut rig.lanes,
                &rig.table,
                &rig.cx,
            )
        });
        assert_eq!(sealed_ms, Some(due_ms), "{is_sixth_prompt}, {late_ms} ms");
    }
}
