//! Statements against signed totals. A meter that tells the two sides different things shows here, in aggregate.
//!
//! The *gap* is the energy billed less the energy counted. Among honest meters it is the energy that missed its cutoff,
//! blurred by rounding, merged bands and estimates. Each of those widens the range that the gap must lie in.

use super::accounts::Account;
use super::estimate::Estimator;
use super::{ByBand, Settlement};
use crate::store::list;
use futures::TryStreamExt;
use gridsum_protocol::billing::{Figure, Statement};
use serde::Serialize;
use sqlx::AssertSqlSafe;
use std::collections::BTreeMap;

/// A reading that one side lacks may be so many times a typical one, and a silent meter so many times its estimate.
pub const ALLOWANCE_DEFAULT: f64 = 3.0;

/// One district in one band, or in all. Energy is net, in Wh.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Balance {
    /// The district.
    pub district: String,
    /// `None` for the whole period, where merged bands blur nothing.
    pub band: Option<String>,
    /// How many meters are billed here.
    pub meters: u64,
    /// How many of those are estimated, for some days at least.
    pub silent_meters: u64,
    /// The sum of the statements.
    pub stated_wh: i64,
    /// The sum of the estimates.
    pub estimated_wh: i64,
    /// The sum of the signed totals. `None` if all were refused.
    pub counted_wh: Option<i64>,
    /// How many of the totals were refused.
    pub refused_intervals: u64,
    /// Readings that are in no total: late, lost, or of a refused interval.
    pub missed_readings: u64,
    /// Their energy, if each was like the mean of the statements.
    pub missed_wh: i64,
    /// Stated and estimated, less counted.
    pub gap_wh: Option<i64>,
    /// How much of the gap rounding alone can explain, at most.
    pub rounding_wh: i64,
    /// The lowest gap that is explained.
    pub explained_min_wh: i64,
    /// The highest.
    pub explained_max_wh: i64,
    /// Whether the gap is between the two.
    pub verdict: Verdict,
}

/// What a gap says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It is explained.
    Closes,
    /// Meters told the committee of more energy than they stated.
    UnderStated,
    /// Meters stated more energy than they told the committee of.
    UnderCounted,
    /// There is nothing to compare: totals are still to come or all refused, or no meter has stated.
    Unknown,
}

impl Settlement {
    /// For each district in order, each band and then the whole period. See [`ALLOWANCE_DEFAULT`].
    pub async fn reconcile(&self, allowance: f64) -> anyhow::Result<Vec<Balance>> {
        let (calendar, estimator) = (&self.period.calendar, self.estimator().await?);
        let is_complete = self.store.next_interval().await? >= calendar.period().end;
        let mut districts = Districts::new();
        let mut pages = self.accounts();
        while let Some(page) = pages.try_next().await? {
            page.iter().for_each(|account| self.enter(&mut districts, account, estimator));
        }
        self.enter_totals(&mut districts).await?;

        let mut balances = Vec::new();
        for (name, district) in &districts {
            let bands = calendar.names.iter().map(Some).zip(&district.bands).chain([(None, &district.whole)]);
            balances.extend(bands.map(|(band, tally)| {
                let balance = tally.balance(name, district, allowance);
                let verdict = if is_complete { balance.verdict } else { Verdict::Unknown };
                Balance { band: band.cloned(), verdict, ..balance }
            }));
        }
        Ok(balances)
    }

    fn enter(&self, districts: &mut Districts, account: &Account, estimator: &Estimator) {
        let mut enrolled_here = 0;
        for (name, intervals) in &account.enrolled {
            match *name == account.district {
                true => enrolled_here += intervals.end - intervals.start,
                false => self.enter_mismatch(
                    districts.entry(name.clone()).or_default(),
                    0,
                    intervals.end - intervals.start,
                ),
            }
        }
        let (district, silences) =
            (districts.entry(account.district.clone()).or_default(), self.silences(account));
        district.meters += 1;
        district.silent_meters += u64::from(!silences.is_empty());
        let mut billed = 0;
        for statement in &account.statements {
            self.enter_statement(district, statement);
            billed += self.period.metered_intervals(statement);
        }
        for stay in silences.into_iter().flat_map(|silence| account.households(silence)) {
            billed += self.intervals(stay).iter().sum::<u64>();
            for (flow, figures) in estimator.estimate(self, account, stay).figures.iter().enumerate() {
                for (band, figure) in figures.iter().enumerate() {
                    district.both(band, |tally| tally.estimated[flow] += figure.kwh as f64 * 1000.0);
                }
            }
        }
        self.enter_mismatch(district, billed, enrolled_here);
    }

    fn enter_statement(&self, district: &mut District, statement: &Statement) {
        let (kwh, intervals) = (self.kwh_by_band(statement), self.intervals(statement.stay));
        let all = intervals.iter().sum::<u64>() as f64;
        let metered = self.period.metered_intervals(statement) as f64;
        district.whole.add_stay(kwh.map(|kwh| kwh.iter().sum()), metered);
        for band in 0..self.period.calendar.names.len() {
            district.bands[band].add_stay(kwh.map(|kwh| kwh[band]), intervals[band] as f64 * metered / all);
        }
        for (flow, figures) in [&statement.import, &statement.export].into_iter().enumerate() {
            for figure in figures {
                district.whole.add_rounding(flow, figure);
                for band in figure.bands() {
                    let tally = &mut district.bands[band];
                    tally.add_rounding(flow, figure);
                    if figure.bands.count_ones() > 1 {
                        // All of a merged figure, or none of it, may belong to this band.
                        let share = kwh[flow][band] * 1000.0;
                        tally.merged.widen(flow, share, figure.kwh as f64 * 1000.0 - share);
                    }
                }
            }
        }
    }

    /// Notes intervals that only one side covers, as when a meter was replaced, or changed district.
    fn enter_mismatch(&self, district: &mut District, billed: u64, enrolled: u64) {
        let sizes = self.intervals(self.whole());
        for band in (0..self.period.calendar.names.len()).filter(|_| billed != enrolled) {
            let share = sizes[band] as f64 / sizes.iter().sum::<u64>() as f64;
            district.both(band, |tally| {
                tally.unenrolled += billed.saturating_sub(enrolled) as f64 * share;
                tally.unbilled += enrolled.saturating_sub(billed) as f64 * share;
            });
        }
    }

    async fn enter_totals(&self, districts: &mut Districts) -> anyhow::Result<()> {
        let calendar = &self.period.calendar;
        for band in 0..calendar.names.len() {
            let sql = format!(
                "SELECT district, CAST(SUM(net_wh) AS BIGINT), COUNT(refusal),
                        CAST(SUM(enrolled_meters - CASE WHEN net_wh IS NULL THEN 0 ELSE counted_meters END) AS BIGINT)
                 FROM totals WHERE interval_number IN ({}) AND district <> '' GROUP BY district",
                list(calendar.period().filter(|&interval| calendar.band(interval) == Some(band)))
            );
            let query =
                sqlx::query_as::<_, (String, Option<i64>, i64, i64)>(AssertSqlSafe(sql)).persistent(false);
            for (name, wh, refused, missed) in query.fetch_all(self.store.pool()).await? {
                districts.entry(name).or_default().both(band, |tally| {
                    tally.counted = tally.counted.into_iter().chain(wh).reduce(i64::saturating_add);
                    tally.refused += refused as u64;
                    tally.missed += missed as u64;
                });
            }
        }
        Ok(())
    }
}

type Districts = BTreeMap<String, District>;

#[derive(Default)]
struct District {
    meters: u64,
    silent_meters: u64,
    bands: ByBand<Tally>,
    whole: Tally,
}

impl District {
    fn both(&mut self, band: usize, add: impl Fn(&mut Tally)) {
        add(&mut self.bands[band]);
        add(&mut self.whole);
    }
}

/// Sums in Wh. Pairs are of import and export.
#[derive(Default)]
struct Tally {
    stated: [f64; 2],
    /// Over the stated intervals, the square of their meter's mean.
    squares: [f64; 2],
    stated_intervals: f64,
    estimated: [f64; 2],
    rounding: Explained,
    merged: Explained,
    counted: Option<i64>,
    refused: u64,
    missed: u64,
    /// Intervals that are billed here, though their meter was not enrolled here.
    unenrolled: f64,
    /// The reverse.
    unbilled: f64,
}

impl Tally {
    fn add_stay(&mut self, kwh: [f64; 2], intervals: f64) {
        self.stated_intervals += intervals;
        for (flow, wh) in kwh.map(|kwh| kwh * 1000.0).into_iter().enumerate() {
            self.stated[flow] += wh;
            self.squares[flow] += wh * wh / intervals.max(1.0);
        }
    }

    /// A figure of 0 cannot have been rounded up.
    fn add_rounding(&mut self, flow: usize, figure: &Figure) {
        self.rounding.widen(flow, if figure.kwh > 0 { 500.0 } else { 0.0 }, 500.0);
    }

    fn balance(&self, name: &str, district: &District, allowance: f64) -> Balance {
        let intervals = self.stated_intervals.max(1.0);
        let mut explained =
            Explained { min: self.rounding.min + self.merged.min, max: self.rounding.max + self.merged.max };
        for flow in 0..2 {
            // The root mean square leans towards the large meters, as the risk does.
            let reading_max = allowance * (self.squares[flow] / intervals).sqrt();
            explained.widen(
                flow,
                (self.missed as f64 + self.unenrolled) * reading_max,
                self.unbilled * reading_max,
            );
            explained.widen(flow, self.estimated[flow], (allowance - 1.0) * self.estimated[flow]);
        }
        let net = |[import, export]: [f64; 2]| (import - export).round() as i64;
        let (stated_wh, estimated_wh) = (net(self.stated), net(self.estimated));
        let gap_wh =
            self.counted.map(|counted| stated_wh.saturating_add(estimated_wh).saturating_sub(counted));
        let (explained_min_wh, explained_max_wh) =
            (explained.min.floor() as i64, explained.max.ceil() as i64);
        Balance {
            district: name.into(),
            band: None,
            meters: district.meters,
            silent_meters: district.silent_meters,
            stated_wh,
            estimated_wh,
            counted_wh: self.counted,
            refused_intervals: self.refused,
            missed_readings: self.missed,
            missed_wh: net(self.stated.map(|wh| wh / intervals * self.missed as f64)),
            gap_wh,
            rounding_wh: self.rounding.max.max(-self.rounding.min) as i64,
            explained_min_wh,
            explained_max_wh,
            verdict: match gap_wh.filter(|_| self.stated_intervals > 0.0) {
                None => Verdict::Unknown,
                Some(gap) if gap < explained_min_wh => Verdict::UnderStated,
                Some(gap) if gap > explained_max_wh => Verdict::UnderCounted,
                Some(_) => Verdict::Closes,
            },
        }
    }
}

/// A range of gaps around 0.
#[derive(Default)]
struct Explained {
    min: f64,
    max: f64,
}

impl Explained {
    /// Allows for so much more of one flow in the bills than in the totals, and so much less. Export counts negative.
    fn widen(&mut self, flow: usize, more: f64, less: f64) {
        let (up, down) = if flow == 0 { (more, less) } else { (less, more) };
        (self.min, self.max) = (self.min - down, self.max + up);
    }
}
