//! A period at a glance. Working it out reads every statement three times, so viewers share one and keep it a while.

use super::{ViewState, failure, first_day};
use crate::settlement::{ALLOWANCE_DEFAULT, Balance, Basis, Bill, Mark, Summary, Tariffs};
use crate::{Settlement, Store};
use futures::TryStreamExt;
use gridsum_billing::Decimal;
use gridsum_client::now_ms;
use gridsum_http::Problem;
use gridsum_protocol::UnixMs;
use gridsum_protocol::label::Label;
use jiff::civil::Date;
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tokio::sync::Mutex;

/// An overview is kept for so many times as long as it took, which bounds the share of the database's time that viewers take.
const KEEP_FACTOR: u32 = 10;
const KEEP_MIN: Duration = Duration::from_secs(1);
/// How many invoices of each kind are listed. The downloads have all.
const LISTED_MAX: usize = 200;
/// Those with a [`Mark`] are few, and each has to be looked at, so so many times more are listed.
const MARKED_FACTOR: usize = 10;
/// How many of each kind all the districts' own lists share, and the fewest that each may have.
const LISTED_BY_DISTRICT: (usize, usize) = (200_000, 5);

#[derive(Clone, Serialize)]
pub(super) struct Overview {
    /// When it was begun.
    as_of_ms: UnixMs,
    /// When `office run` was last seen by then.
    heartbeat_ms: Option<UnixMs>,
    balances: Vec<Balance>,
    /// The file for the meters that have no contract.
    tariff: String,
    /// `None` if the tariff cannot be used.
    invoices: Option<Invoices>,
    tariff_error: Option<String>,
}

#[derive(Clone, Default, Serialize)]
pub(super) struct Invoices {
    currency: String,
    stated: Pile,
    estimated: Pile,
    /// Only the marks that some have.
    #[serde(flatten)]
    marked: BTreeMap<Mark, Pile>,
    summary: Summary,
}

#[derive(Clone, Default, Serialize)]
struct Pile {
    count: u64,
    total: Decimal,
    /// In order of meter.
    first: Vec<Listed>,
}

#[derive(Clone, Serialize)]
struct Listed {
    meter: Label,
    district: String,
    basis: Basis,
    marks: Vec<Mark>,
    total: Decimal,
}

/// An overview, and the settlement that made it. That has its estimates ready, so one home's bill is quick.
pub(super) struct Settled {
    pub settlement: Settlement,
    pub overview: Overview,
    pub by_district: BTreeMap<String, Invoices>,
    expires: Instant,
    /// When its tariff file was last changed.
    tariff_time: Option<SystemTime>,
    /// The [identity](Store::identity) of its database.
    database: String,
}

/// By the period's first day.
#[derive(Default)]
pub(super) struct Overviews(Arc<Mutex<BTreeMap<Date, Arc<Settled>>>>);

impl ViewState {
    /// That of the period which includes a day. One is worked out at a time, and is finished even if its viewer leaves.
    pub(super) async fn settled(&self, store: &Store, day: Date) -> Result<Arc<Settled>, Problem> {
        let (day, mut kept) = (first_day(store, day).await?, self.overviews.0.clone().lock_owned().await);
        let database = store.identity().await.map_err(failure)?;
        let is_current = |it: &Settled| it.database == database && it.tariff_time == changed(&self.tariff);
        kept.retain(|_, settled| settled.expires > Instant::now() && is_current(settled));
        if let Some(settled) = kept.get(&day) {
            return Ok(settled.clone());
        }
        let (store, tariff) = (store.clone(), self.tariff.clone());
        let work = async move {
            let settled = Arc::new(Settled::new(&store, day, &tariff).await?);
            kept.insert(day, settled.clone());
            Ok(settled)
        };
        tokio::spawn(work).await.unwrap_or_else(|error| Err(error.into())).map_err(failure)
    }
}

impl Settled {
    /// A mistake in the tariff costs the invoices, and not the reconciliation.
    async fn new(store: &Store, day: Date, tariff: &Path) -> anyhow::Result<Self> {
        let (began, settlement) = (Instant::now(), Settlement::open(store, Some(day)).await?);
        let (tariff_time, name, database) =
            (changed(tariff), tariff.display().to_string(), store.identity().await?);
        let tariff = Tariffs::read(tariff, &settlement).await;
        let mut overview = Overview {
            as_of_ms: now_ms(),
            heartbeat_ms: store.last_heartbeat().await?,
            tariff: name,
            balances: settlement.reconcile(ALLOWANCE_DEFAULT).await?,
            invoices: None,
            tariff_error: tariff.as_ref().err().map(|error| format!("{error:#}")),
        };
        let mut by_district = BTreeMap::from_iter(
            overview.balances.iter().map(|balance| (balance.district.clone(), Invoices::default())),
        );
        if let Ok(tariff) = &tariff {
            let (shared, fewest) = LISTED_BY_DISTRICT;
            let listed_max = (shared / by_district.len().max(1)).clamp(fewest, LISTED_MAX);
            let (mut all, mut pages) = (Invoices::default(), std::pin::pin!(settlement.invoices(tariff)));
            while let Some(page) = pages.try_next().await? {
                for bill in &page {
                    all.add(bill, LISTED_MAX);
                    by_district.entry(bill.district.clone()).or_default().add(bill, listed_max);
                }
            }
            overview.invoices = Some(all);
        }
        store.check_unreplaced()?;
        let expires = Instant::now() + KEEP_MIN.max(began.elapsed() * KEEP_FACTOR);
        Ok(Self { settlement, overview, by_district, expires, tariff_time, database })
    }
}

impl Invoices {
    fn add(&mut self, bill: &Bill, listed_max: usize) {
        self.summary.add(bill);
        let pile = if bill.invoice.estimated { &mut self.estimated } else { &mut self.stated };
        pile.add(bill, listed_max);
        bill.marks()
            .for_each(|mark| self.marked.entry(mark).or_default().add(bill, listed_max * MARKED_FACTOR));
        self.currency.clone_from(&bill.invoice.currency);
    }
}

impl Pile {
    fn add(&mut self, bill: &Bill, listed_max: usize) {
        let Bill { invoice, district, basis, .. } = bill;
        (self.count, self.total) = (self.count + 1, self.total.saturating_add(invoice.total));
        if self.first.len() < listed_max {
            let (meter, district, marks) = (Label(invoice.meter), district.clone(), bill.marks().collect());
            self.first.push(Listed { meter, district, basis: *basis, marks, total: invoice.total });
        }
    }
}

fn changed(path: &Path) -> Option<SystemTime> {
    path.metadata().ok()?.modified().ok()
}
