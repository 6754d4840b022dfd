//! A period at a glance. Working it out reads every statement three times, so viewers share one and keep it a while.

use super::failure;
use crate::settlement::{ALLOWANCE_DEFAULT, Balance, Basis, Bill, Tariff};
use crate::{Settlement, Store};
use axum::http::StatusCode;
use futures::TryStreamExt;
use gridsum_billing::Decimal;
use gridsum_http::Problem;
use gridsum_protocol::label::Label;
use jiff::civil::Date;
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// An overview is kept for so many times as long as it took, which bounds the share of the database's time that viewers take.
const KEEP_FACTOR: u32 = 10;
const KEEP_MIN: Duration = Duration::from_secs(1);
/// How many invoices of each kind are listed. The downloads have all.
const LISTED_MAX: usize = 200;

#[derive(Clone, Serialize)]
pub(super) struct Overview {
    pub balances: Vec<Balance>,
    /// `None` if the tariff cannot be used.
    invoices: Option<Invoices>,
    tariff_error: Option<String>,
}

#[derive(Clone, Default, Serialize)]
struct Invoices {
    currency: String,
    stated: Pile,
    estimated: Pile,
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
    total: Decimal,
}

/// An overview, with what it was made from, so that a home's bill agrees with it.
pub(super) struct Settled {
    pub settlement: Settlement,
    pub overview: Overview,
    tariff: Option<Tariff>,
    expires: Instant,
}

pub(super) struct Overviews {
    store: Store,
    tariff: PathBuf,
    /// By the period's first day.
    kept: Arc<Mutex<BTreeMap<Date, Arc<Settled>>>>,
}

impl Overviews {
    pub fn new(store: Store, tariff: PathBuf) -> Self {
        Self { store, tariff, kept: Arc::default() }
    }

    /// That of the period which includes a day. One is worked out at a time, and is finished even if its viewer leaves.
    pub async fn get(&self, day: Date) -> Result<Arc<Settled>, Problem> {
        let periods = self.store.periods().await.map_err(failure)?;
        let period = periods.iter().find(|period| period.day(day).is_some());
        let day = period.ok_or_else(|| Problem::not_found(format!("no calendar includes {day}")))?.first_day;
        let (mut kept, store, tariff) =
            (self.kept.clone().lock_owned().await, self.store.clone(), self.tariff.clone());
        kept.retain(|_, settled| settled.expires > Instant::now());
        if let Some(settled) = kept.get(&day) {
            return Ok(settled.clone());
        }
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
        let tariff = Tariff::read(tariff, &settlement.period().calendar);
        let mut overview = Overview {
            balances: settlement.reconcile(ALLOWANCE_DEFAULT).await?,
            invoices: None,
            tariff_error: tariff.as_ref().err().map(|error| format!("{error:#}")),
        };
        if let Ok(tariff) = &tariff {
            let add =
                |sums, page: Vec<Bill>| std::future::ready(Ok(page.into_iter().fold(sums, Invoices::add)));
            overview.invoices = Some(settlement.invoices(tariff).try_fold(Invoices::default(), add).await?);
        }
        let expires = Instant::now() + KEEP_MIN.max(began.elapsed() * KEEP_FACTOR);
        Ok(Self { settlement, overview, tariff: tariff.ok(), expires })
    }

    pub fn tariff(&self) -> Result<&Tariff, Problem> {
        let mistake = || self.overview.tariff_error.clone().unwrap_or_default();
        self.tariff.as_ref().ok_or_else(|| Problem::new(StatusCode::CONFLICT, mistake()))
    }
}

impl Invoices {
    fn add(mut self, Bill { invoice, district, basis, .. }: Bill) -> Self {
        let pile = if invoice.estimated { &mut self.estimated } else { &mut self.stated };
        (pile.count, pile.total) = (pile.count + 1, pile.total.saturating_add(invoice.total));
        if pile.first.len() < LISTED_MAX {
            pile.first.push(Listed { meter: Label(invoice.meter), district, basis, total: invoice.total });
        }
        Self { currency: invoice.currency, ..self }
    }
}
