use super::*;
use futures::FutureExt;
use gridsum_aggregator::Owner;
use gridsum_protocol::Operator;
use std::num::NonZeroUsize;

const MINUTE: u64 = 60_000;

/// Intervals last five minutes, and have their cutoffs a minute after their closes.
fn demand(interval: Interval) -> Demand {
    Demand {
        cutoff: (5 * interval + 1) * MINUTE,
        interval_ms: 5 * MINUTE,
        meters: 2_000,
        admitted: 1_000,
        ..Demand::default()
    }
}

fn bulk(interval: Interval) -> Claim {
    Claim { interval, owner: Owner::Round, reports: 512 }
}

/// Four intervals pass without totals in one state, and then comes another. Each has the milliseconds for a check. Returns
/// the order of the rounds after the last cutoff.
fn order(before: (Demand, u64), after: (Demand, u64)) -> Vec<Interval> {
    let mut ranking = Ranking::default();
    for (minute, (state, check_ms)) in (0..=16).map(|it| (it, before)).chain([(16, after)]) {
        for interval in 0..=minute / 5 {
            let it = Demand { cutoff: demand(interval).cutoff, ..state };
            ranking.note(minute * MINUTE, interval, it, Duration::from_millis(check_ms));
        }
    }
    let mut order = Vec::from_iter(0..4);
    order.sort_by_key(|it| ranking.rank(*it));
    order
}

#[test]
fn the_live_interval_passes_the_backlog_of_a_stall_even_if_the_cores_then_seem_too_slow() {
    assert_eq!(order((demand(0), 150), (Demand { has_bulk: true, ..demand(0) }, 450)), [3, 0, 1, 2]);
}

#[test]
fn in_an_overload_of_the_cores_or_the_links_the_oldest_goes_first_until_that_is_over() {
    let checks = |check_ms| (Demand { has_bulk: true, ..demand(0) }, check_ms);
    let fetches = |fetched_per_s| (Demand { has_honest_supplier: true, fetched_per_s, ..demand(0) }, 1);
    for (slow, quick) in [(checks(450), checks(150)), (fetches(0.5), fetches(5.0))] {
        assert_eq!([order(slow, slow), order(slow, quick)], [[0, 1, 2, 3], [3, 0, 1, 2]]);
    }
}

#[test]
fn a_worker_that_restarts_in_an_overload_turns_to_the_oldest_once_two_live_rounds_have_fallen_behind() {
    let mut ranking = Ranking::default();
    let firsts = [10, 12, 15, 16, 17].map(|minute| {
        for interval in 0..=minute / 5 {
            let it = Demand { is_late: interval < 2, has_bulk: true, ..demand(interval) };
            ranking.note(minute * MINUTE, interval, it, Duration::from_millis(450));
        }
        (0..3).min_by_key(|it| ranking.rank(*it)).unwrap()
    });
    assert_eq!(firsts, [2, 2, 2, 2, 0]);
}

#[test]
fn a_round_that_is_decided_after_its_deadline_waits_for_neither_the_backlog_nor_the_next_live_one() {
    let mut ranking = Ranking::default();
    for interval in 0..3 {
        let it = Demand { is_nearly_done: interval == 1, has_bulk: true, ..demand(interval) };
        ranking.note(demand(2).cutoff, interval, it, Duration::ZERO);
    }
    assert!(ranking.rank(1) < ranking.rank(2) && ranking.rank(2) < ranking.rank(0));
}

#[test]
fn a_backlog_that_only_peers_are_checking_crowds_its_rounds_and_all_but_its_next_two_are_far_off() {
    let turns = |is_certifying| {
        let mut ranking = Ranking::default();
        for interval in 0..5 {
            let it = Demand { is_certifying: is_certifying && interval == 0, ..demand(interval) };
            ranking.note(demand(4).cutoff + 1, interval, it, Duration::ZERO);
        }
        [0, 1, 2, 3, 4].map(|it| ranking.turn(it))
    };
    assert_eq!(turns(false), [Turn::Free; 5]);
    assert_eq!(turns(true), [Turn::Free, Turn::Crowded, Turn::FarOff, Turn::FarOff, Turn::Crowded]);
}

#[test]
fn a_live_round_that_lacks_only_its_last_certificates_at_the_next_cutoff_stays_before_the_backlog() {
    let is_first = |certified| {
        let (mut ranking, cutoff) = (Ranking::default(), demand(1).cutoff);
        for (now, interval) in [(cutoff, 0), (cutoff, 1), (cutoff + 15_000, 1)] {
            let it = Demand { interval_ms: 15_000, certified, ..demand(interval) };
            ranking.note(now, interval, it, Duration::ZERO);
        }
        ranking.rank(1) < ranking.rank(0)
    };
    assert_eq!([0, 990].map(is_first), [false, true]);
}

#[test]
fn a_round_that_opens_late_goes_before_the_backlog_and_after_one_that_opened_in_time() {
    let mut ranking = Ranking::default();
    for (interval, is_late) in [(0, true), (1, true), (2, false)] {
        ranking.note(demand(1).cutoff, interval, Demand { is_late, ..demand(interval) }, Duration::ZERO);
    }
    assert!(ranking.rank(2) < ranking.rank(1) && ranking.rank(1) < ranking.rank(0));
}

#[test]
fn in_an_overload_rounds_are_crowded_and_the_oldest_yields_to_the_meters_of_a_later_one() {
    let state = |now, has_bulk| {
        let mut ranking = Ranking::default();
        for (now, interval) in [(0, 0), (0, 1), (now, 0), (now, 1)] {
            let cutoff = MINUTE * (interval + 1) + interval * 30_000;
            let it = Demand { cutoff, has_bulk, is_receiving: interval == 1, ..demand(0) };
            ranking.note(now, interval, it, Duration::from_millis(450));
        }
        ([0, 1].map(|it| ranking.is_crowded(it)), ranking.priority(0))
    };
    assert_eq!(state(MINUTE, true), ([false; 2], Priority::Low));
    assert_eq!(state(MINUTE + 2_000, false), ([false; 2], Priority::Usual));
    assert_eq!(state(MINUTE + 2_000, true), ([true; 2], Priority::Low));
}

#[test]
fn a_round_is_held_back_from_a_better_ones_suppliers_and_from_all_while_that_waits_for_cores() {
    let (scheduler, now) = (Scheduler::new(Cores::inline()), demand(9).cutoff);
    let [all, suppliers] = [1..8, 6..8].map(|peers| peers.map(Operator).collect());
    assert!(scheduler.note(now, 9, Demand { suppliers, ..demand(9) }, all).is_empty());
    assert_eq!(scheduler.note(now, 1, demand(1), all), suppliers);
    let _core = scheduler.run(bulk(1), |core| core).now_or_never().unwrap();
    let mut waiting = Box::pin(scheduler.run(bulk(9), drop));
    assert!((&mut waiting).now_or_never().is_none());
    assert_eq!(scheduler.note(now, 1, demand(1), all), all);
    drop(waiting);
    scheduler.forget(9);
    assert!(scheduler.note(now, 1, demand(1), all).is_empty());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn work_that_overdue_totals_wait_for_yields_to_no_other_program() {
    let scheduler = Scheduler::new(Cores::threads(NonZeroUsize::MIN).unwrap());
    let niceness = || rustix::process::nice(0).unwrap();
    let low = (niceness() + 10).min(19);
    for (since_cutoff_ms, is_published, is_receiving, expected) in [
        (0, false, false, low),
        (2_000, false, false, niceness()),
        (2_000, true, false, low),
        (4 * MINUTE, false, false, niceness()),
        (4 * MINUTE, false, true, low),
    ] {
        let now = demand(0).cutoff + since_cutoff_ms;
        scheduler.note(now, 0, Demand { is_published, ..demand(0) }, OperatorSet::default());
        scheduler.note(now, 1, Demand { is_receiving, ..demand(1) }, OperatorSet::default());
        assert_eq!(scheduler.run(bulk(0), move |_| niceness()).await, expected);
    }
}

/// A job of the usual priority would take its core.
#[test]
fn a_backlog_yields_to_the_live_rounds_checks_after_its_meters_have_sent() {
    let mut ranking = Ranking::default();
    (0..2).for_each(|it| {
        ranking.note(demand(1).cutoff, it, Demand { has_bulk: true, ..demand(it) }, Duration::ZERO)
    });
    assert_eq!(ranking.priority(0), Priority::Low);
}

#[test]
fn an_overdue_job_does_not_wait_for_one_that_other_programs_can_starve() {
    let (scheduler, now) = (Scheduler::new(Cores::inline()), demand(1).cutoff);
    (0..2).for_each(|it| _ = scheduler.note(now, it, demand(it), OperatorSet::default()));
    let cores = [1, 1, 0, 0].map(|it| scheduler.run(bulk(it), |core| core).now_or_never());
    assert_eq!(cores.each_ref().map(Option::is_some), [true, false, true, false]);
}
