//! What homes use, and what their meters state of it.

use gridsum_protocol::billing::{Calendar, Figure, Statement, Stay};
use gridsum_protocol::{Interval, MeterId, wire};

pub const WEEK: Stay = Stay { from_day: 0, until_day: 7 };

/// Net Wh. Homes differ in size, and each tenth has panels that outdo it around noon.
pub fn reading(meter: MeterId, interval: Interval) -> i64 {
    let noise = i64::from(wire::digest("noise", &(meter, interval)).0[0]);
    let sun = if meter.is_multiple_of(10) && (40..60).contains(&(interval % 96)) { 900 } else { 0 };
    (40 + noise) * (1 + meter as i64 % 3) - sun
}

/// Import has a figure for each band, and export one for all, as a solar home's has.
pub fn statement(
    calendar: &Calendar,
    meter: MeterId,
    stay: Stay,
    reading: impl Fn(Interval) -> i64,
) -> Statement {
    let figure = |bands: u16, sign: i64| {
        let intervals = calendar.intervals(stay).filter(|&it| bands >> calendar.band(it).unwrap() & 1 == 1);
        let wh: i64 = intervals.map(|interval| (sign * reading(interval)).max(0)).sum();
        Figure { bands, kwh: (wh as u64 + 500) / 1000 }
    };
    let count = calendar.names.len();
    let (import, export) =
        ((0..count).map(|band| figure(1 << band, 1)).collect(), vec![figure((1 << count) - 1, -1)]);
    Statement {
        meter,
        calendar: calendar.digest(),
        stay,
        import,
        export,
        spread: vec![0; count],
        unmetered: 0,
        over_class: false,
        falls: Default::default(),
        has_ratio: false,
        carried: 0,
    }
}

pub fn honest(calendar: &Calendar, meter: MeterId) -> Statement {
    statement(calendar, meter, gridsum_billing::civil::whole(calendar), |interval| reading(meter, interval))
}
