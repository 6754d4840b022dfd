//! Totals after a stall and in an overload, in simulated time.

use gridsum_sim::load::{Absence, Backlog, City, Strategy};
use std::sync::{Arc, LazyLock};

static CITY: LazyLock<Arc<City>> = LazyLock::new(|| Arc::new(City::for_backlogs(2_000)));
const INTERVAL_MS: u64 = Backlog::SCHEDULE.interval_ms;
/// A fetched report's signature is checked before it is verified.
const FETCHING: f64 = 1.25;

/// The cores are half used on a calm day. Returns how long after its cutoff the first interval without a fault has totals.
fn live_ms(stalled: u64, absence: Absence, liar: Option<Strategy>) -> u64 {
    let backlog = Backlog { stalled, absence, intervals: stalled + 1, load: 0.5, liar };
    let published = Vec::from_iter(backlog.run(&CITY).into_iter().map(|it| it.expect("it is published")));
    println!("{backlog:?}: healed at {}, published at {published:?}", backlog.heal_ms());
    let work_ms = (stalled as f64 * FETCHING + 1.0) * backlog.load * INTERVAL_MS as f64;
    let took_ms = published.iter().max().expect("there are some") - backlog.heal_ms();
    assert!(took_ms as f64 <= 1.15 * work_ms + 10_000.0, "{took_ms} ms for work of {work_ms}");
    published[stalled as usize] - Backlog::SCHEDULE.cutoff(stalled)
}

#[test]
fn after_three_intervals_in_a_partition_the_live_one_is_as_quick_as_ever() {
    assert!(live_ms(3, Absence::Partition, None) <= 5_000);
}

#[test]
fn so_it_is_after_three_operators_were_down_for_eleven() {
    assert!(live_ms(11, Absence::Down, None) <= 5_000);
}

#[test]
fn so_it_is_beside_a_liar_when_one_of_them_returns_with_an_empty_disk() {
    assert!(live_ms(7, Absence::Wiped, Some(Strategy::Phantom)) <= 5_000);
}

/// No round opens a notice past the oldest unpublished interval, so the live one must wait for that.
#[test]
fn after_a_stall_of_a_whole_notice_the_live_interval_waits_for_one_old_one() {
    assert!(live_ms(12, Absence::Down, None) <= 20_000);
}

#[test]
fn in_a_lasting_overload_totals_keep_coming_in_order_at_the_pace_of_the_cores() {
    let backlog = Backlog { stalled: 0, absence: Absence::Down, intervals: 10, load: 2.0, liar: None };
    let published = backlog.run(&CITY);
    println!("{published:?}");
    for (at_ms, count) in published.into_iter().zip(1..) {
        let work_ms = f64::from(count) * backlog.load * INTERVAL_MS as f64;
        assert!(
            at_ms.is_some_and(|it| (it - Backlog::SCHEDULE.close(0)) as f64 <= work_ms / 0.8),
            "{count}: {at_ms:?}"
        );
    }
}
