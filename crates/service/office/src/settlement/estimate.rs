//! What a meter probably used while it stated nothing: its own last statement, scaled by how its peers' use has changed since.
//!
//! An estimate uses statements alone. Taking the others' from the district's total would be closer, but would
//! charge one home for everyone's rounding and for every lie, and would be its statement without its guards.

use super::accounts::Account;
use super::{Basis, ByBand, Settlement};
use futures::TryStreamExt;
use gridsum_protocol::billing::{Figure, Statement, Stay};
use gridsum_protocol::cover::METERS_MIN;
use std::collections::HashMap;

/// How many periods back a meter's last statement is looked for.
pub(super) const LOOK_BACK: usize = 3;
const IMPORT: usize = 0;
const HOUSEHOLDS: usize = 0;
/// A hacked meter can state anything, and would set its neighbours' bills. So one that averages more than this part of
/// its class's largest reading is nobody's peer. For a household's quarter hours that is 16 kW, day and night.
pub(super) const PEER_LOAD_MAX: f64 = 1.0 / 8.0;
/// Peers' use is believed to rise or fall by this factor at most. Where few export, one of them decides it.
const GROWTH_MAX: f64 = 4.0;

/// Each class's peers: in each district, and in all.
#[derive(Default)]
pub(super) struct Estimator {
    by_district: HashMap<String, [Peers; 2]>,
    everywhere: [Peers; 2],
}

/// Sums over the statements of meters that are alike. Pairs are of import and export.
#[derive(Default)]
struct Peers {
    meters: u32,
    kwh: [ByBand<f64>; 2],
    intervals: ByBand<f64>,
    /// For each earlier period, the mean kWh an interval of those that stated in both: then, and now.
    then: [[f64; 2]; LOOK_BACK],
    now: [[f64; 2]; LOOK_BACK],
}

/// The energy of a stay, or of a part of it.
pub(super) struct Estimate {
    pub basis: Basis,
    /// Import and export, with a figure for each band.
    pub figures: [Vec<Figure>; 2],
}

impl Settlement {
    /// Reads every statement of the period, the first time that it is called.
    pub(super) async fn estimator(&self) -> anyhow::Result<&Estimator> {
        let add = |mut all: Estimator, page: Vec<Account>| {
            for account in page {
                let class = usize::from(account.is_industrial);
                let near = all.by_district.entry(account.district.clone()).or_default();
                if let Some(latest) = account.statements.last() {
                    near[class].add(self, &account, latest);
                    all.everywhere[class].add(self, &account, latest);
                }
            }
            std::future::ready(Ok(all))
        };
        self.estimator.get_or_try_init(|| self.accounts().try_fold(Estimator::default(), add)).await
    }

    /// A statement's import and export in each band. A merged figure is shared by the bands' numbers of intervals.
    pub(super) fn kwh_by_band(&self, statement: &Statement) -> [ByBand<f64>; 2] {
        let intervals = self.intervals(statement.stay);
        [&statement.import, &statement.export].map(|figures| {
            let mut kwh = ByBand::default();
            for figure in figures {
                // A short stay may have no interval of a band.
                let weight = |band: usize| (intervals[band] as f64).max(f64::EPSILON);
                let all: f64 = figure.bands().map(weight).sum();
                figure.bands().for_each(|band| kwh[band] = figure.kwh as f64 * (weight(band) / all));
            }
            kwh
        })
    }
}

impl Estimator {
    /// `share` is the part of the stay's intervals that is to be estimated, from 0 to 1.
    pub fn estimate(&self, settlement: &Settlement, account: &Account, stay: Stay, share: f64) -> Estimate {
        let class = usize::from(account.is_industrial);
        let near = self.by_district.get(&account.district).map(|peers| &peers[class]);
        // The silent meter's owner reads the estimate on its invoice, and the mean of a few statements hides none.
        let are_enough = |peers: &&Peers| peers.meters >= METERS_MIN && peers.mean(IMPORT) > 0.0;
        let peers = near.into_iter().chain([&self.everywhere[class]]).find(are_enough);
        let peers = peers.unwrap_or(&self.everywhere[HOUSEHOLDS]);
        let last = account.past.iter().enumerate().find_map(|(age, rates)| Some((age, (*rates)?)));
        let (basis, rates) = match last {
            Some((age, rates)) => (Basis::History, [0, 1].map(|flow| rates[flow] * peers.growth(age, flow))),
            // Nothing shows that this home feeds in, so it gets no credit.
            None => (Basis::Peers, [peers.mean(IMPORT), 0.0]),
        };
        let intervals = settlement.intervals(stay);
        let figures = [0, 1].map(|flow| {
            let figure = |band: usize| {
                let rate =
                    (rates[flow] * peers.shape(flow, band)).min(account.class().shift() as f64 / 1000.0);
                Figure { bands: 1 << band, kwh: (rate * intervals[band] as f64 * share).round() as u64 }
            };
            (0..settlement.period.calendar.names.len()).map(figure).collect()
        });
        Estimate { basis, figures }
    }
}

impl Peers {
    fn add(&mut self, settlement: &Settlement, account: &Account, statement: &Statement) {
        let (kwh, intervals) = (settlement.kwh_by_band(statement), settlement.intervals(statement.stay));
        let metered = settlement.period.metered_intervals(statement) as f64;
        let rates = kwh.map(|kwh| kwh.iter().sum::<f64>() / metered);
        let mut all_rates = account.past.iter().flatten().chain([&rates]).flatten();
        if all_rates.any(|rate| rate * 1000.0 > account.class().shift() as f64 * PEER_LOAD_MAX) {
            return;
        }
        self.meters += 1;
        let share = metered / intervals.iter().sum::<u64>() as f64;
        self.intervals.iter_mut().zip(intervals).for_each(|(sum, count)| *sum += count as f64 * share);
        for (flow, kwh) in kwh.iter().enumerate() {
            self.kwh[flow].iter_mut().zip(kwh).for_each(|(sum, kwh)| *sum += kwh);
            for (age, past) in account.past.iter().enumerate() {
                let Some(past) = past else { continue };
                self.then[age][flow] += past[flow];
                self.now[age][flow] += rates[flow];
            }
        }
    }

    /// In kWh an interval.
    fn mean(&self, flow: usize) -> f64 {
        ratio(self.kwh[flow].iter().sum(), self.intervals.iter().sum()).unwrap_or(0.0)
    }

    /// How an interval of this band compares with the mean.
    fn shape(&self, flow: usize, band: usize) -> f64 {
        ratio(self.kwh[flow][band], self.intervals[band] * self.mean(flow)).unwrap_or(1.0)
    }

    fn growth(&self, age: usize, flow: usize) -> f64 {
        ratio(self.now[age][flow], self.then[age][flow])
            .map_or(1.0, |it| it.clamp(1.0 / GROWTH_MAX, GROWTH_MAX))
    }
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}
