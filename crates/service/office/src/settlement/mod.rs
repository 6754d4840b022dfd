//! One period's invoices, export, reconciliation, final series and losses.
//! All are computed from the store when asked for, and write only the means that estimates are made of.
//!
//! Meters are read a page at a time, so memory grows only with the number of recent moves.

mod accounts;
mod apportion;
mod carried;
mod contracts;
mod displayed;
mod doubts;
mod estimate;
mod export;
mod invoices;
mod losses;
mod notices;
mod parts;
mod peers;
mod reconciliation;
mod series;
mod summary;
mod tariff;
mod usage;

pub use contracts::Tariffs;
pub use displayed::Displayed;
pub use doubts::Mark;
pub use invoices::{Basis, Bill, CsvRow};
pub use losses::Loss;
pub use notices::Notices;
pub use reconciliation::{ALLOWANCE_DEFAULT, Balance, Verdict};
pub use series::{Caveat, Point, Series, Source};
pub use summary::Summary;

use crate::moves::Moves;
use crate::store::{Period, Store};
use anyhow::{Context, ensure};
use gridsum_protocol::billing::{BANDS_MAX, Stay};
use gridsum_protocol::row::utc;
use jiff::civil::Date;
use std::collections::BTreeMap;
use std::sync::Arc;
use tariff::Tariff;
use tokio::sync::{Mutex, OnceCell};

/// A number for each band.
type ByBand<T> = [T; BANDS_MAX];

/// One period. Estimates go by the statements that were in when the first was needed, so open a new one for each run.
#[derive(Clone)]
pub struct Settlement {
    store: Store,
    period: Arc<Period>,
    /// The periods that estimates look back on, the latest first.
    earlier: Arc<[Period]>,
    /// All periods, in order.
    periods: Arc<[Period]>,
    /// The moves in this period and the earlier ones, as the table has them.
    moves: Arc<Moves>,
    estimator: Arc<OnceCell<estimate::Estimator>>,
    /// The other periods that display figures have reached into, by their keys.
    others: Arc<Mutex<BTreeMap<i64, Settlement>>>,
}

impl Settlement {
    /// The period that includes this day, or else [the default](crate::store::Progress::is_default).
    pub async fn open(store: &Store, day: Option<Date>) -> anyhow::Result<Self> {
        store.catch_up().await?;
        let day = match day {
            Some(day) => day,
            None => store.progress().await?.iter().find(|it| it.is_default).map(|it| it.first_day).context(
                "no statement has come yet; meters that bill send them a while (--call-after) after a period",
            )?,
        };
        let periods = store.periods().await?;
        let position = periods.iter().position(|period| period.day(day).is_some());
        let position = position.with_context(|| {
            format!("no calendar includes {day}; `gridsum office status` lists the periods")
        })?;
        let earlier = periods[..position].iter().rev().take(estimate::LOOK_BACK);
        let earlier: Arc<[Period]> = earlier.cloned().collect();
        // If this count is damaged, the office has passed over amendments.
        store.adoptions().await?;
        let first_day = earlier.last().unwrap_or(&periods[position]).first_day;
        let moves = Moves::scan(store, first_day, periods[position].last_day).await?.into();
        let period = periods[position].clone().into();
        Ok(Self {
            store: store.clone(),
            period,
            earlier,
            periods: periods.into(),
            moves,
            estimator: Arc::default(),
            others: Arc::default(),
        })
    }

    /// The same period as a store has it now. It keeps the means for estimates, which take long to work out.
    pub(crate) async fn in_store(&self, store: &Store) -> anyhow::Result<Self> {
        let fresh = Self::open(store, Some(self.period.first_day)).await?;
        let has_same_periods = fresh.periods.len() == self.periods.len();
        Ok(if has_same_periods { Self { estimator: self.estimator.clone(), ..fresh } } else { fresh })
    }

    /// The period.
    pub fn period(&self) -> &Period {
        &self.period
    }

    /// Fails unless the period's days before this one are over, or by default all. Estimates would bill the future.
    pub async fn ensure_over(&self, until_day: Option<u8>) -> anyhow::Result<()> {
        let (period, until_day) = (&self.period, until_day.unwrap_or(self.whole().until_day));
        let end = period.calendar.midnight(until_day.into());
        // A rehearsal's days do not go by the clock.
        let is_over = period.start(end) <= utc(gridsum_client::now_ms())
            || self.store.next_interval().await? >= end
            || self.store.believed_meters(period).await? > 0;
        ensure!(
            is_over,
            "the period from {} to {} is not over, so only a household that has left can be billed, with `invoices --meter`",
            period.first_day,
            period.last_day
        );
        Ok(())
    }

    async fn other(&self, period: &Period) -> anyhow::Result<Self> {
        let mut others = self.others.lock().await;
        if let Some(other) = others.get(&period.key()) {
            return Ok(other.clone());
        }
        let other = Self::open(&self.store, Some(period.first_day)).await?;
        Ok(others.entry(period.key()).or_insert(other).clone())
    }

    /// How many intervals each band has in a stay.
    fn intervals(&self, stay: Stay) -> ByBand<u64> {
        self.period.band_intervals(stay)
    }

    fn whole(&self) -> Stay {
        gridsum_billing::civil::whole(&self.period.calendar)
    }
}
