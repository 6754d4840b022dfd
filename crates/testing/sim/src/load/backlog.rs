//! Many intervals on cores that take time: how the totals come after a stall, or in an overload.

use super::host::Host;
use super::world::{Agenda, Cargo};
use super::{CLOSE_MS, City, Path, Strategy, Trial};
use crate::machine::{self, elapsed_ms};
use commonware_runtime::deterministic::{self, Context};
use commonware_runtime::{Clock, Runner as _};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, Operator};
use std::sync::Arc;
use std::time::Duration;

const STEP_MS: u64 = 10;
/// The meters send in so many uploads, evenly over the window.
const UPLOADS: u64 = 10;
/// A run ends this long after its last cutoff, with totals or without.
const PATIENCE_MS: u64 = 180_000;

/// What to try. The first three honest operators are away until just before a close.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// For how many intervals they are away.
    pub stalled: Interval,
    /// In what way.
    pub absence: Absence,
    /// How many intervals have readings. At most [`Self::INTERVALS`].
    pub intervals: Interval,
    /// The share of an interval that one operator's cores need to check all its reports.
    pub load: f64,
    /// How one of the other operators lies, if it does.
    pub liar: Option<Strategy>,
}

/// How operators are away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// They hear their meters and each other, and none of the rest.
    Partition,
    /// Their processes are down.
    Down,
    /// The same, and the first of them returns with an empty disk.
    Wiped,
}

impl Backlog {
    /// The schedule of its city, in a run's own time.
    pub const SCHEDULE: Schedule = Schedule {
        first_close_ms: CLOSE_MS + 1_000,
        interval_ms: 10_000,
        cutoff_ms: 8_000,
        window_ms: 2_000,
    };
    /// For how many intervals its city has reports.
    pub const INTERVALS: Interval = 13;

    /// When the absent operators return.
    pub fn heal_ms(&self) -> u64 {
        Self::SCHEDULE.opening(self.stalled)
    }

    /// Plays it on this thread. Returns, for each interval, when an honest operator that stayed had its exact totals of all meters.
    pub fn run(&self, city: &Arc<City>) -> Vec<Option<u64>> {
        let config = deterministic::Config::new().with_cycle(Duration::from_micros(20));
        let runner = deterministic::Runner::new(config.with_start_time(machine::moment(0)));
        crate::log::keep(false, || runner.start(|context| self.play(context, city))).0
    }

    async fn play(&self, context: Context, city: &Arc<City>) -> Vec<Option<u64>> {
        let (agenda, schedule, away) = (Agenda::default(), Self::SCHEDULE, &city.honest[..3]);
        let report_time =
            Duration::from_millis(schedule.interval_ms).mul_f64(self.load / city.parcels.len() as f64);
        let start = async |operator: Operator, last: Option<&Host>| {
            let liars = self.liar.filter(|_| operator == city.suspects[0]);
            let (sending_ms, path) = (0..0, Path::Uploads);
            let trial = Trial { liars, narrow_mbit_s: 1, others_mbit_s: 1, sending_ms, path, accidents: &[] };
            Host::start(&context, (operator, report_time), &trial, city, &agenda, last).await
        };
        let mut hosts = Vec::new();
        for operator in city.committee.threshold().operators() {
            hosts.push(start(operator, None).await);
        }
        let (mut published, mut uploads) = (vec![None; self.intervals as usize], 0);
        let (mut is_stalled, is_down) = (self.stalled > 0, self.absence != Absence::Partition);
        away.iter().filter(|_| is_stalled && is_down).for_each(|it| hosts[it.index()].kill());
        while published.contains(&None)
            && elapsed_ms(&context) < schedule.cutoff(self.intervals) + PATIENCE_MS
        {
            context.sleep(Duration::from_millis(STEP_MS)).await;
            let now_ms = elapsed_ms(&context);
            if is_stalled && now_ms >= self.heal_ms() {
                is_stalled = false;
                for &operator in away.iter().filter(|_| is_down) {
                    if self.absence == Absence::Wiped && operator == away[0] {
                        hosts[operator.index()].wipe();
                    }
                    hosts[operator.index()] = start(operator, Some(&hosts[operator.index()])).await;
                }
            }
            let is_away = |operator| is_stalled && away.contains(&operator);
            let due = Vec::from_iter(agenda.lock().extract_if(..=now_ms, |_, _| true).flat_map(|it| it.1));
            for (to, cargo) in due {
                match cargo {
                    Cargo::Message { from, bytes, .. } if is_away(from) == is_away(to) => {
                        hosts[to.index()].inbox.deliver(city.link_key(from), bytes)
                    }
                    _ => {}
                }
            }
            let (interval, part) = (uploads / UPLOADS, uploads % UPLOADS);
            if interval < self.intervals
                && now_ms >= schedule.close(interval) + part * schedule.window_ms / UPLOADS
            {
                uploads += 1;
                let parcels = city.parcels_of(interval).iter().skip(part as usize).step_by(UPLOADS as usize);
                let hearers = hosts.iter().filter(|host| !(is_down && is_away(host.operator)));
                hearers.for_each(|host| host.hand_over(interval, parcels.clone(), Duration::ZERO));
            }
            let archive = hosts[city.honest[4].index()].worker.archive();
            let is_new =
                |(interval, at_ms): &(_, &mut Option<_>)| at_ms.is_none() && archive.is_published(*interval);
            for (interval, at_ms) in (0..).zip(&mut published).filter(is_new) {
                if let Some(totals) = archive.totals(interval).await {
                    totals.verify(&city.committee).expect("a quorum signed the totals");
                    assert_eq!(
                        totals.statements[0].wh(),
                        Some(city.parcels.len() as i64),
                        "interval {interval}"
                    );
                    *at_ms = Some(now_ms);
                }
            }
        }
        published
    }
}
