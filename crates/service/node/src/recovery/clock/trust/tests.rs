use super::*;

const TRUE_MS: UnixMs = 1_800_000_000_000;
const DAY: i64 = 86_400_000;
const HOLD_S: u64 = HOLD_MS / 1000;

/// One worker of seven. Every clock is given by how far it is ahead of the true time.
#[derive(Default)]
struct Worker {
    trust: Trust,
    elapsed_ms: u64,
    outage_ms: u64,
    first_opening_ms: UnixMs,
    meters_agree: bool,
    /// Each one's wall clock and trusted time.
    peers: Vec<(i64, Option<i64>)>,
}

impl Worker {
    fn running() -> Self {
        let mut worker = Self::default();
        assert_eq!(worker.run(0, 1), Some(0));
        worker
    }

    fn inheriting(ahead_ms: i64) -> Self {
        let inherited = ClockReading { wall_ms: TRUE_MS.saturating_add_signed(ahead_ms), monotonic_ms: 0 };
        Self { trust: Trust::inheriting(Some(inherited)), ..Self::default() }
    }

    /// What its heartbeats say of the time that it trusts.
    fn offer(&self) -> Option<i64> {
        self.trust.offered_ms(self.elapsed_ms).map(|ms| ms as i64 - (TRUE_MS + self.elapsed_ms) as i64)
    }

    /// Runs with its wall clock this far ahead. Returns how far its time then is, if it trusts any.
    fn run(&mut self, ahead_ms: i64, seconds: u64) -> Option<i64> {
        let mut result = None;
        for _ in 0..seconds {
            self.elapsed_ms += 1000;
            let time = |ahead_ms| (TRUE_MS + self.elapsed_ms).saturating_add_signed(ahead_ms);
            let now = ClockReading { wall_ms: time(ahead_ms), monotonic_ms: self.elapsed_ms };
            let heard = |&(wall, trusted): &(i64, Option<i64>)| {
                (PeerClock { wall_ms: time(wall), trusted_ms: trusted.map(time) }, self.elapsed_ms)
            };
            let peers = self.peers.iter().map(heard).collect();
            let Self { outage_ms, first_opening_ms, meters_agree, .. } = *self;
            self.trust.review(
                now,
                &ClockEvidence { peers, witnesses: 3, quorum: 5, meters_agree, outage_ms, first_opening_ms },
            );
            result = self.trust.trusted.map(|_| self.trust.time(now) as i64 - time(0) as i64);
        }
        result
    }
}

#[test]
fn a_small_step_is_followed_at_once_and_many_do_not_add_up() {
    let mut worker = Worker::running();
    assert_eq!(worker.run(-3_000, 1), Some(-3_000));
    assert_eq!(worker.run(4_000, 1), Some(4_000));
    let times: Vec<_> = (2..1000).map(|steps| worker.run(4_000 * steps, 1).unwrap()).collect();
    assert_eq!(times.iter().max(), Some(&8_000));
}

#[test]
fn a_jump_is_ignored_though_two_liars_confirm_it_and_four_more_clocks_show_it() {
    for jump_ms in [DAY, -DAY, 10_001] {
        let mut worker = Worker::running();
        worker.peers = [vec![(jump_ms, Some(jump_ms)); 2], vec![(jump_ms, Some(0)); 4]].concat();
        assert_eq!(worker.run(jump_ms, HOLD_S), Some(0));
        assert_eq!(worker.run(0, 1), Some(0));
        assert_eq!(worker.run(jump_ms, HOLD_S), Some(0), "a jump that comes again must hold again");
    }
}

#[test]
fn a_machine_that_may_have_stood_still_vouches_for_no_upper_bound() {
    let worker = Worker::running();
    let now = |ahead_ms| ClockReading { wall_ms: TRUE_MS + 1000 + ahead_ms, monotonic_ms: 1000 };
    assert_eq!(worker.trust.vouched_ms(now(3_600_000)), TRUE_MS + 1000);
    assert_eq!([0, 3_600_000].map(|it| worker.trust.present_ms(now(it))), [Some(TRUE_MS + 1000), None]);
}

#[test]
fn a_corrected_clock_is_believed_as_soon_as_three_peers_confirm_it() {
    let mut worker = Worker::default();
    assert_eq!(worker.run(-60_000, 1), Some(-60_000));
    worker.peers = vec![(0, Some(0)); 2];
    assert_eq!(worker.run(0, 5), Some(-60_000));
    worker.peers.push((DAY, Some(0)));
    assert_eq!(worker.run(0, 1), Some(0));
}

#[test]
fn a_correction_of_every_clock_is_believed_once_it_has_held_whatever_two_liars_say() {
    let mut worker = Worker::running();
    worker.peers = [vec![(i64::MAX, None), (i64::MIN, Some(i64::MAX))], vec![(DAY, Some(0)); 4]].concat();
    assert_eq!(worker.run(DAY, HOLD_S), Some(0));
    assert_eq!(worker.run(DAY, 1), Some(DAY));
}

#[test]
fn a_jump_that_three_peers_contradict_is_never_believed() {
    let mut worker = Worker::running();
    worker.peers = vec![(0, Some(0)); 3];
    assert_eq!(worker.run(DAY, 10 * HOLD_S), Some(0));
}

#[test]
fn peers_cannot_set_the_time() {
    let mut worker = Worker::running();
    worker.peers = vec![(DAY, Some(DAY)); 6];
    assert_eq!(worker.run(0, 10 * HOLD_S), Some(0));
}

#[test]
fn after_a_start_the_wait_grows_with_the_outage_that_the_clock_shows() {
    for (outage_ms, wait_s) in [(120_000, 0), (900_000, 26), (3_600_000, 116), (DAY as u64, HOLD_S)] {
        let mut worker = Worker { outage_ms, peers: vec![(0, None); 6], ..Worker::default() };
        assert_eq!(worker.run(0, wait_s), None);
        assert_eq!(worker.run(0, 1), Some(0));
    }
}

#[test]
fn a_worker_that_was_long_away_is_confirmed_by_those_that_stayed() {
    let mut worker = Worker { outage_ms: DAY as u64, peers: vec![(0, Some(0)); 3], ..Worker::default() };
    assert_eq!(worker.run(DAY, 2 * HOLD_S), None);
    assert_eq!(worker.run(0, 1), Some(0));
}

#[test]
fn a_clock_that_was_behind_before_the_first_interval_is_corrected_at_once() {
    let mut worker = Worker { first_opening_ms: TRUE_MS, ..Worker::default() };
    assert_eq!(worker.run(-DAY, 1), Some(-DAY));
    worker.outage_ms = DAY as u64;
    assert_eq!(worker.run(DAY, 60), Some(-DAY), "a jump past the first interval must still hold");
    (worker.outage_ms, worker.peers) = (0, vec![(-DAY, Some(-DAY)); 3]);
    assert_eq!(worker.run(0, 1), Some(-DAY), "three peers' wall clocks disagree");
    worker.peers.pop();
    assert_eq!(worker.run(0, 1), Some(0));
    assert_eq!(worker.run(60_000, 1), Some(0), "the first interval has opened");
}

#[test]
fn after_an_outage_a_quorum_of_clocks_and_the_meters_together_confirm_the_clock_and_neither_alone() {
    let starting = |agreeing, meters_agree| Worker {
        outage_ms: DAY as u64,
        peers: vec![(0, None); agreeing],
        meters_agree,
        ..Worker::default()
    };
    assert_eq!(starting(4, true).run(0, 1), Some(0));
    assert_eq!([starting(3, true).run(0, 600), starting(6, false).run(0, 600)], [None, None]);

    let mut running = Worker { peers: vec![(DAY, Some(0)); 6], meters_agree: true, ..Worker::running() };
    assert_eq!(running.run(DAY, 600), Some(0), "a worker that has a trusted time keeps to it");
}

#[test]
fn a_jump_that_three_restarted_peers_confirmed_ends_as_soon_as_the_clocks_are_mended() {
    for (jump_ms, lasts_s, after) in [(-30_000, 4, 0), (30_000, HOLD_S - 2, 0), (30_000, HOLD_S + 2, 30_000)]
    {
        let mut worker = Worker::running();
        worker.peers = [vec![(jump_ms, Some(jump_ms)); 3], vec![(jump_ms, Some(0)); 3]].concat();
        worker.run(jump_ms, lasts_s);
        worker.peers = vec![(0, Some(jump_ms)); 6];
        assert_eq!(worker.run(0, 1), Some(after));
    }
}

#[test]
fn a_jump_is_ignored_though_three_peers_have_restarted_during_it() {
    let mut restarted = Worker { peers: vec![(60_000, Some(0)); 4], ..Worker::default() };
    assert_eq!(restarted.run(60_000, 1), Some(60_000));
    let mut worker = Worker::running();
    worker.peers = [vec![(60_000, restarted.offer()); 3], vec![(60_000, Some(0)); 3]].concat();
    assert_eq!(worker.run(60_000, 1), Some(0));
}

#[test]
fn a_time_from_a_boot_is_offered_only_once_four_peers_agree_or_three_offer_it_or_it_has_held() {
    let offer = |booted, offering, seconds| {
        let mut peers = [vec![(60_000, None); booted], vec![(60_000, Some(60_000)); offering]].concat();
        peers.resize(6, (60_000, Some(0)));
        let mut worker = Worker { peers, ..Worker::default() };
        worker.run(60_000, seconds);
        worker.offer()
    };
    assert_eq!([offer(3, 0, HOLD_S), offer(1, 2, HOLD_S)], [None; 2]);
    assert_eq!([offer(4, 0, 1), offer(0, 3, 1), offer(0, 0, HOLD_S + 1)], [Some(60_000); 3]);
    assert_eq!(Worker::running().offer(), None, "it has heard nobody");
}

#[test]
fn of_five_that_start_together_one_with_a_wrong_clock_is_confirmed_as_soon_as_that_is_mended() {
    let mut wrong = Worker { peers: vec![(0, None); 4], ..Worker::default() };
    assert_eq!([wrong.run(60_000, 5), wrong.run(0, 1)], [Some(60_000); 2]);
    let mut right = Worker::running();
    right.peers = [vec![(0, None); 3], vec![(0, wrong.offer())]].concat();
    right.run(0, 1);
    wrong.peers = vec![(0, right.offer()); 4];
    assert_eq!((wrong.run(0, 1), wrong.offer()), (Some(0), Some(0)));
}

#[test]
fn processes_that_all_restart_during_a_jump_go_on_by_the_time_that_they_inherit() {
    for jump_ms in [60_000, -30_000, DAY] {
        let mut worker = Worker { meters_agree: true, ..Worker::inheriting(0) };
        worker.peers = [vec![(jump_ms, Some(jump_ms)); 2], vec![(jump_ms, None); 2]].concat();
        assert_eq!((worker.run(jump_ms, 10), worker.offer()), (None, Some(0)));
        worker.peers.splice(2.., vec![(jump_ms, worker.offer()); 3]);
        assert_eq!(worker.run(jump_ms, HOLD_S - 10), Some(0));
        assert_eq!((worker.run(jump_ms, 1), worker.offer()), (Some(jump_ms), Some(jump_ms)), "it has held");
    }
}

#[test]
fn a_time_that_was_inherited_across_a_standstill_is_never_trusted_and_gives_way_to_a_confirmed_clock() {
    let mut worker = Worker { peers: vec![(-DAY, Some(-DAY)); 2], ..Worker::inheriting(-DAY) };
    assert_eq!(worker.run(0, 60), None);
    worker.peers.extend([(0, Some(0)); 3]);
    assert_eq!((worker.run(0, 1), worker.offer()), (Some(0), Some(0)));
}

#[test]
fn an_ordinary_restart_needs_no_peer_to_trust_and_offer_its_time() {
    let mut worker = Worker::inheriting(0);
    assert_eq!((worker.run(300, 1), worker.offer()), (Some(300), Some(300)));
}

#[test]
fn the_wrong_time_of_a_boot_is_neither_followed_nor_offered_when_the_clock_shows_it_again() {
    let mut worker = Worker {
        peers: [vec![(0, Some(0)); 4], vec![(40_000, Some(40_000)); 2]].concat(),
        ..Worker::default()
    };
    assert_eq!([worker.run(40_000, 2), worker.run(0, 10)], [Some(40_000), Some(0)]);
    worker.peers[..4].fill((40_000, Some(0)));
    assert_eq!((worker.run(40_000, 5), worker.offer()), (Some(0), Some(0)));
}

/// All seven have agreed on the time, so long before the first interval opens.
fn before_the_first_interval(lead_ms: u64) -> Worker {
    let mut worker =
        Worker { first_opening_ms: TRUE_MS + lead_ms, peers: vec![(0, Some(0)); 6], ..Worker::default() };
    assert_eq!((worker.run(0, 1), worker.offer()), (Some(0), Some(0)));
    worker
}

#[test]
fn a_jump_shortly_before_the_first_interval_is_ignored_like_any_other() {
    for (lead_ms, jump_ms) in [(6_000, 60_000), (3_600_000, 3_600_000)] {
        let mut worker = Worker { peers: vec![(jump_ms, Some(0)); 6], ..before_the_first_interval(lead_ms) };
        assert_eq!(worker.run(jump_ms, 3), Some(0));
    }
}

#[test]
fn a_restart_before_the_first_interval_takes_on_a_corrected_clock_at_once() {
    let mut worker = Worker { first_opening_ms: TRUE_MS + 600_000, ..Worker::inheriting(0) };
    assert_eq!(worker.run(600_000, 1), Some(600_000));
}

/// It looks like the correction of clocks that were all a day behind.
#[test]
fn one_from_a_day_before_it_is_followed_on_probation_until_it_has_held() {
    let mut worker = Worker { peers: vec![(DAY, Some(0)); 6], ..before_the_first_interval(DAY as u64) };
    assert_eq!((worker.run(DAY, HOLD_S), worker.trust.is_on_probation()), (Some(DAY), true));
    assert_eq!((worker.run(DAY, 2), worker.trust.is_on_probation()), (Some(DAY), false));
}

#[test]
fn a_jump_that_passed_for_a_correction_ends_as_soon_as_the_clocks_are_mended() {
    let mut worker = Worker { peers: vec![(DAY, Some(0)); 6], ..before_the_first_interval(DAY as u64) };
    worker.run(DAY, 3);
    worker.peers = vec![(0, Some(DAY)); 6];
    assert_eq!(worker.run(0, 1), Some(0));
}

/// How far ahead of the true time a machine that boots a minute ahead would end admission, and the time that it signs.
fn after_a_boot(peers: Vec<(i64, Option<i64>)>) -> [i64; 2] {
    let mut booted = Worker { peers, ..Worker::default() };
    booted.run(60_000, 10);
    let now = ClockReading { wall_ms: TRUE_MS + 70_000, monotonic_ms: 10_000 };
    [now.wall_ms.min(booted.trust.limit_ms(10_000).unwrap()), booted.trust.vouched_ms(now)]
        .map(|ms| ms as i64 - (TRUE_MS + 10_000) as i64)
}

#[test]
fn a_machine_that_boots_does_not_go_by_a_jump_that_three_peers_ignore() {
    let (alike, never) = (vec![(60_000, None); 3], -((TRUE_MS + 10_000) as i64));
    let liars = vec![(60_000, None), (60_000, Some(60_000)), (i64::MAX, Some(DAY))];
    for (others, steady) in [(&alike, (60_000, Some(0))), (&alike, (0, None)), (&liars, (60_000, Some(0)))] {
        assert_eq!(after_a_boot([others.clone(), vec![steady; 3]].concat()), [0, never]);
    }
}

/// Pins a limit: journal/bugs/bug-boots-follow-jump.md. Five right clocks beside two liars look just the same.
#[test]
fn five_machines_that_boot_with_one_time_go_by_it_whatever_the_other_two_offer() {
    assert_eq!(after_a_boot([vec![(60_000, None); 4], vec![(60_000, Some(0)); 2]].concat()), [60_000; 2]);
}

fn recalling(ahead_ms: i64, peers: Vec<(i64, Option<i64>)>) -> Worker {
    let mut worker = Worker { peers, ..Worker::default() };
    worker.trust.recall(ClockReading { wall_ms: TRUE_MS.saturating_add_signed(ahead_ms), monotonic_ms: 0 });
    worker
}

#[test]
fn five_machines_that_boot_with_one_time_go_by_the_one_that_their_anchors_have_kept() {
    let mut worker = recalling(0, [vec![(60_000, Some(0)); 4], vec![(60_000, Some(60_000)); 2]].concat());
    assert_eq!([1, 60].map(|seconds| worker.run(60_000, seconds)), [Some(0); 2]);
}

/// The anchor was paused for a minute. Peers have stayed up, or have booted in a blackout and offer nothing.
#[test]
fn a_time_from_an_anchor_that_has_lost_some_makes_no_report_earlier_and_soon_gives_way() {
    for (offer, seconds) in [(Some(0), 1), (None, 7)] {
        let mut worker = recalling(-60_000, vec![(0, offer); 4]);
        assert_eq!(worker.trust.time(ClockReading { wall_ms: TRUE_MS, monotonic_ms: 0 }), TRUE_MS);
        assert_eq!((worker.run(0, seconds), worker.offer()), (Some(0), Some(0)));
    }
}
