use super::*;
use crate::Table;
use crate::testing::{CUTOFF, METERS, context, entry};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::lane::{Batch, Body, Entry, Head};

struct Rig {
    wait: SealWait,
    lanes: Lanes,
    table: Table,
    cx: Context,
    /// Those of operators 5 and 7.
    round_trips_ms: [u64; 2],
}

impl Rig {
    fn new() -> Self {
        let cx = context();
        Self {
            wait: SealWait::new(900_000, CUTOFF),
            lanes: Lanes::new(&cx),
            table: Table::new(METERS),
            cx,
            round_trips_ms: [0; 2],
        }
    }

    fn follow(&mut self, authors: impl IntoIterator<Item = u8>, body: Body) {
        for author in authors.into_iter().map(Operator) {
            let previous = self.lanes.lane(author).head();
            let batch = Batch { author, previous, body: body.clone(), signature: Signature([0; 64]) };
            self.lanes.apply(batch.head(&self.cx.scope), &batch, &mut self.table);
        }
    }

    /// How much longer the seal waits unless it hears more, so long after the cutoff.
    ///
    /// Operator 7 has just said that it is checking, or that it
    /// has been done since some time after the cutoff.
    fn left_ms(&mut self, since_ms: u64, done_ms: Option<u64>) -> Option<u64> {
        self.cx.clock.set(CUTOFF + since_ms);
        self.lanes.settle(&self.table);
        self.wait.observe(&self.lanes, &self.cx);
        let (now, done_at) = (self.cx.now(), done_ms.map(|ms| Uptime(CUTOFF + ms)));
        let word = |from, done_at, round_trip_ms| Word {
            from: Operator(from),
            heard_at: now,
            done_at,
            heads: &[],
            round_trip_ms,
        };
        let [fifth_ms, seventh_ms] = self.round_trips_ms;
        let fifth = self.lanes.lane(Operator(5)).is_settled().then(|| word(5, Some(now), fifth_ms));
        let words = fifth.into_iter().chain([word(7, done_at, seventh_ms)]);
        Some(self.wait.deadline(words, &self.lanes, &self.cx)?.max(now) - now)
    }
}

fn passes(entries: &[Entry]) -> Body {
    Body::Attested { passes: entries.to_vec(), fails: Vec::new() }
}

#[test]
fn the_seal_waits_for_five_lanes_and_then_a_moment_for_a_peer_that_says_that_it_is_done() {
    let mut rig = Rig::new();
    rig.follow(1..=4, Body::End);
    assert_eq!([0, 500].map(|ms| rig.left_ms(ms, Some(0))), [None, None]);
    rig.follow([5], Body::End);
    assert_eq!([500, 749, 750].map(|ms| rig.left_ms(ms, Some(0))), [250, 1, 0].map(Some));
    assert_eq!([3_000, 8_900].map(|ms| rig.left_ms(ms, Some(ms))), [250, 100].map(Some));
}

#[test]
fn a_peer_that_is_checking_is_not_waited_for_if_it_has_cheated_or_has_hung_up() {
    let mut rig = Rig::new();
    rig.follow(1..=6, Body::End);
    rig.wait.hung_up.insert(Operator(7));
    assert_eq!(rig.left_ms(0, None), Some(0));
    rig.wait.hung_up = [Operator(6)].into_iter().collect();
    assert_eq!(rig.left_ms(0, None), Some(2_500));
    rig.lanes.convict(Operator(7));
    assert_eq!(rig.left_ms(0, None), Some(0));
}

#[test]
fn a_pass_is_waited_for_until_its_meter_has_some_report_certified() {
    for (holder, certified) in [(7, entry(0, 1)), (7, entry(0, 2)), (1, entry(0, 2))] {
        let mut rig = Rig::new();
        rig.follow([holder], passes(&[entry(0, 1)]));
        rig.follow(1..=7, Body::End);
        rig.follow(2..=4, passes(&[certified]));
        assert_eq!(rig.left_ms(0, None), Some(2_500));
        rig.follow(5..=6, passes(&[certified]));
        assert_eq!(rig.left_ms(0, None), Some(0));
    }
}

#[test]
fn the_seal_waits_longer_for_a_lane_that_has_ended_and_not_settled() {
    let mut rig = Rig::new();
    rig.follow([7], passes(&[entry(0, 1)]));
    rig.follow(1..=6, Body::End);
    assert_eq!(rig.left_ms(LAG_MS_MAX, None), Some(750));
    rig.follow([7], Body::End);
    assert_eq!(rig.left_ms(LAG_MS_MAX, None), Some(2_250));
}

/// How long after the cutoff the seal comes, if operator 7 says for ever that it is checking and so many have sealed.
fn wait_for_a_dawdler(interval_ms: u64, sealed: u8) -> Option<u64> {
    let mut rig = Rig { wait: SealWait::new(interval_ms, CUTOFF), ..Rig::new() };
    rig.follow(1..=6, Body::End);
    rig.follow(2..2 + sealed, Body::Seal(vec![Head::default(); 7]));
    (0..60_000).step_by(50).find(|&since_ms| rig.left_ms(since_ms, None) == Some(0))
}

#[test]
fn no_lag_is_waited_for_once_three_have_sealed_or_beyond_a_third_of_an_interval() {
    let waits = [(900_000, 2), (900_000, 3), (12_000, 0)].map(|(ms, sealed)| wait_for_a_dawdler(ms, sealed));
    assert_eq!(waits, [9_000, 750, 4_000].map(Some));
}

/// Operator 5 is the fifth to settle if 6 is silent, and otherwise the sixth. It may be late because it is busy, or far away.
#[test]
fn a_dawdler_is_waited_for_less_the_farther_away_the_author_of_a_settled_lane_is() {
    for (is_sixth_prompt, late_ms, round_trip_ms, due_ms) in [
        (false, 700, 1_400, 9_000),
        (false, 1_500, 100, 9_000),
        (false, 1_500, 3_000, 5_000),
        (false, 1_500, 4_000, 2_250),
        (true, 700, 1_400, 9_000),
        (true, 1_500, 100, 9_000),
        (true, 1_500, 4_000, 1_500),
    ] {
        let mut rig = Rig { round_trips_ms: [round_trip_ms, 4_000], ..Rig::new() };
        rig.follow((1..=4).chain(is_sixth_prompt.then_some(6)), Body::End);
        let sealed_ms = (0..60_000).step_by(50).find(|&since_ms| {
            rig.follow((since_ms == late_ms).then_some(5), Body::End);
            rig.left_ms(since_ms, None) == Some(0)
        });
        assert_eq!(sealed_ms, Some(due_ms), "{is_sixth_prompt}, {late_ms} ms, {round_trip_ms} ms");
    }
}

/// Operator 7 hands over a report each second for so long, and never says that it is done.
#[test]
fn reports_that_are_handed_over_put_the_limit_off_only_into_time_that_the_deadline_leaves() {
    for (interval_ms, cutoff_ms, round_trips_ms, for_ms, due_ms) in [
        (900_000, 60_000, [0, 0], 3_000, 9_000),
        (900_000, 60_000, [0, 0], 11_000, 14_000),
        (900_000, 60_000, [0, 0], 60_000, 20_000),
        (300_000, 60_000, [1_000, 0], 60_000, 15_000),
        (900_000, 60_000, [0, 1_000], 60_000, 15_000),
        (900_000, 60_000, [0, 4_000], 60_000, 9_000),
        (900_000, 110_000, [0, 0], 60_000, 9_000),
        (900_000, 110_000, [1_000, 0], 60_000, 5_000),
        (900_000, 300_000, [1_000, 0], 60_000, 9_000),
        (60_000, 20_000, [0, 0], 60_000, 9_000),
    ] {
        let mut rig = Rig { wait: SealWait::new(interval_ms, cutoff_ms), round_trips_ms, ..Rig::new() };
        rig.follow(1..=6, Body::End);
        let sealed_ms = (0..60_000).step_by(50).find(|&since_ms| {
            if since_ms % 1_000 == 0 && since_ms <= for_ms {
                rig.follow(1..=7, passes(&[entry((since_ms / 1_000) as u32, 1)]));
            }
            rig.left_ms(since_ms, None) == Some(0)
        });
        assert_eq!(sealed_ms, Some(due_ms), "{interval_ms}, {cutoff_ms}, {round_trips_ms:?}, {for_ms}");
    }
}
