//! Who lives where, what they use, and what happens to them.

use super::loads::Loads;
use anyhow::Result;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, MeterId, UnixMs};
use std::fs;
use std::ops::Range;
use std::path::Path;

pub(super) const HOUR_MS: u64 = 3_600_000;
/// Monday 20 October 2025, at midnight in Zurich. It has to be past, or the office would not yet call for statements.
pub(super) const START_MS: UnixMs = 1_760_911_200_000;
/// The clocks go back on Sunday.
pub(super) const HOURS: u64 = 7 * 24 + 1;
/// Each needs 50 readings for a total, and Harbour loses some.
pub(super) const DISTRICTS: [(&str, usize); 2] = [("Harbour", 54), ("Hill", 50)];

/// What befalls the first homes of Harbour, and in which hours of the week.
const MISHAPS: [(Range<usize>, Event, Range<u64>); 6] = [
    (0..1, Event::Solar, 0..HOURS),
    (1..3, Event::Outage, 44..47),
    (3..4, Event::Move, 72..HOURS),
    (4..6, Event::Late, 78..84),
    // So many that Harbour's total is refused.
    (6..12, Event::Late, 90..91),
    (12..13, Event::Dead, 156..HOURS),
];

/// The homes, and the length of their intervals.
pub(super) struct Story {
    pub homes: Vec<Home>,
    pub interval_ms: u64,
}

#[derive(Clone)]
pub(super) struct Home {
    pub meter: MeterId,
    /// A position in [`DISTRICTS`].
    pub district: usize,
    /// Its net energy in each interval.
    pub wh: Vec<i64>,
    pub event: Option<(Event, Range<Interval>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    /// It has panels.
    Solar,
    /// The meter takes no sample between the start and the end, while the registers move on.
    Outage,
    /// Another household moves in.
    Move,
    /// The link is down, and reports arrive after their cutoffs.
    Late,
    /// The meter is never heard from again.
    Dead,
    /// The meter reports the truth to the committee, and states half of it for its bill.
    Cheat,
}

impl Story {
    pub fn new(loads: Loads, interval_ms: u64) -> Self {
        let districts = (0..).zip(DISTRICTS).flat_map(|(district, (_, size))| vec![district; size]);
        let home = |((meter, wh), district)| Home { meter, district, wh, event: None };
        let mut story = Self { homes: loads.0.into_iter().zip(districts).map(home).collect(), interval_ms };
        for (homes, event, hours) in MISHAPS {
            let during = story.at_hour(hours.start)..story.at_hour(hours.end);
            story.homes[homes].iter_mut().for_each(|home| home.event = Some((event, during.clone())));
        }
        let (week, hill) = (0..story.at_hour(HOURS), story.homes.iter_mut().filter(|it| it.district == 1));
        if let Some(largest) = hill.max_by_key(|home| home.wh.iter().sum::<i64>()) {
            largest.event = Some((Event::Cheat, week));
        }
        story
    }

    /// The interval that starts so many hours into the week.
    pub fn at_hour(&self, hour: u64) -> Interval {
        hour * HOUR_MS / self.interval_ms
    }

    /// The meters to which this happens.
    pub fn meters(&self, event: Event) -> impl Iterator<Item = MeterId> {
        self.homes.iter().filter(move |home| home.during(event).is_some()).map(|home| home.meter)
    }

    /// Writes what only the homes know, so that anyone can work out their bills: `readings.csv` and `homes.csv`.
    pub fn write(&self, folder: &Path, schedule: &Schedule) -> Result<()> {
        let start = |interval| utc(schedule.start(interval));
        let row = |cell: &dyn Fn(&Home) -> String| Vec::from_iter(self.homes.iter().map(cell)).join(",");
        let mut readings = format!("start,{}\n", row(&|home| home.meter.to_string()));
        for interval in 0..self.at_hour(HOURS) {
            readings += &format!("{},{}\n", start(interval), row(&|it| it.wh[interval as usize].to_string()));
        }
        let mut homes = "meter,district,event,from,until\n".to_owned();
        for Home { meter, district, event, .. } in &self.homes {
            let event = event.as_ref().map_or(",,".into(), |(event, during)| {
                format!(
                    "{},{},{}",
                    format!("{event:?}").to_lowercase(),
                    start(during.start),
                    start(during.end)
                )
            });
            homes += &format!("{meter},{},{event}\n", DISTRICTS[*district].0);
        }
        fs::write(folder.join("readings.csv"), readings)?;
        Ok(fs::write(folder.join("homes.csv"), homes)?)
    }
}

impl Home {
    pub fn during(&self, event: Event) -> Option<Range<Interval>> {
        self.event.clone().filter(|(own, _)| *own == event).map(|(_, during)| during)
    }
}
