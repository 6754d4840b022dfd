//! One period's invoices, reconciliation and losses. All are computed from the store when asked for, and write nothing.
//!
//! Meters are read a page at a time, so memory does not grow with their number.

mod accounts;
mod estimate;
mod invoices;
mod losses;
mod reconciliation;
mod tariff;

pub use invoices::{Basis, Bill, CsvRow};
pub use losses::Loss;
pub use reconciliation::{ALLOWANCE_DEFAULT, Balance, Verdict};
pub use tariff::Tariff;

use crate::store::{Period, Store};
use anyhow::Context;
use gridsum_protocol::billing::{BANDS_MAX, Stay};
use jiff::civil::Date;
use std::sync::Arc;
use tokio::sync::OnceCell;

/// A number for each band.
type ByBand<T> = [T; BANDS_MAX];

/// One period. Estimates go by the statements that were in when the first was needed, so open a new one for each run.
#[derive(Clone)]
pub struct Settlement {
    store: Store,
    period: Arc<Period>,
    /// The periods that estimates look back on, the latest first.
    earlier: Arc<[i64]>,
    /// How many intervals each band has before each day, and after the last.
    intervals_before: Arc<[ByBand<u64>]>,
    estimator: Arc<OnceCell<estimate::Estimator>>,
}

impl Settlement {
    /// The period that includes this day, or by default the latest of which there is a statement.
    pub async fn open(store: &Store, day: Option<Date>) -> anyhow::Result<Self> {
        let mut periods = store.periods().await?;
        let latest = sqlx::query_scalar::<_, i64>("SELECT COALESCE(MAX(period), -1) FROM statements");
        let latest = latest.fetch_one(store.pool()).await?;
        let position = match day {
            Some(day) => periods.iter().position(|period| period.day(day).is_some()).with_context(|| {
                format!("no calendar includes {day}; `gridsum office status` lists the periods")
            }),
            None => periods.iter().position(|period| period.key() == latest).context(
                "no statement has come yet; meters that bill send them a while (--call-after) after a period",
            ),
        }?;
        let earlier = periods[..position].iter().rev().take(estimate::LOOK_BACK).map(Period::key).collect();
        let period = periods.swap_remove(position);

        let (calendar, mut so_far) = (&period.calendar, ByBand::default());
        let before = |day: usize| {
            let yesterday = calendar.midnight(day.saturating_sub(1))..calendar.midnight(day);
            yesterday.filter_map(|interval| calendar.band(interval)).for_each(|band| so_far[band] += 1);
            so_far
        };
        let intervals_before = (0..=calendar.days.len()).map(before).collect();
        Ok(Self {
            store: store.clone(),
            period: period.into(),
            earlier,
            intervals_before,
            estimator: Arc::default(),
        })
    }

    /// The period.
    pub fn period(&self) -> &Period {
        &self.period
    }

    /// How many intervals each band has in a stay.
    fn intervals(&self, stay: Stay) -> ByBand<u64> {
        let [from, until] =
            [stay.from_day, stay.until_day].map(|day| &self.intervals_before[usize::from(day)]);
        std::array::from_fn(|band| until[band] - from[band])
    }

    fn whole(&self) -> Stay {
        gridsum_billing::civil::whole(&self.period.calendar)
    }
}
