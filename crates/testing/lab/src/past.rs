//! A made-up past for readers to try: months of signed totals, with no nodes and no meters behind them.
//!
//! The real read API serves it as all seven operators. Each interval is made and signed when it is asked for, from its
//! number alone. The first district is always too small, and the second goes dark for two hours on every third day.

use anyhow::Context;
use axum::{Json, routing};
use futures::stream::{self, BoxStream};
use gridsum_api::{Archive, Missing, Pieces};
use gridsum_client::now_ms;
use gridsum_fixtures::played::Signers;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::cover::{Count, Fate};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::rehearsal::{Rehearsal, lab_utility};
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, Statement};
use gridsum_protocol::{Hash, Interval, MeterId, Operator, Slice, Threshold};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use std::f64::consts::TAU;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use tokio::net::TcpListener;

const DAY_MS: u64 = 86_400_000;
const DAY_INTERVALS: u64 = 96;

/// The totals of a committee that began at midnight UTC some days ago.
pub struct Past {
    committee: Arc<Committee>,
    rehearsal: Rehearsal,
    districts: u32,
    /// One home stands for each district, which tells readers that none has an industrial meter.
    roster: Roster,
    gap: Option<Interval>,
    /// The newest that has been made, which every reader asks all seven for.
    newest: Mutex<Option<Arc<Publication>>>,
}

impl Past {
    /// Starts serving on seven ports of this machine. The interval `gap` was never published.
    pub async fn serve(
        days: u16,
        districts: u32,
        gap: Option<Interval>,
        interval_ms: u64,
    ) -> anyhow::Result<Arc<Committee>> {
        let (threshold, mut listeners) = (Threshold::new(7).context("seven make a committee")?, Vec::new());
        for _ in threshold.operators() {
            listeners.push(TcpListener::bind("127.0.0.1:0").await?);
        }
        let places: Vec<_> = listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?;
        let addresses = |operator: Operator, _| {
            let place = places[usize::from(operator.0) - 1];
            (place.to_string(), format!("http://{place}"))
        };
        let names = Vec::from_iter((1..=districts).map(|district| name(district, districts)));
        let key = gridsum_crypto::pad::ExchangeSecret::from_seed(&[0; 32]).public();
        let home = |meter| Enrolment { meter, class: Class::Household, signing_key: key, exchange_key: key };
        let roster = Roster::new(names.iter().map(String::as_str).zip((1..).map(home)))?;
        let mut rehearsal = Rehearsal::new(threshold, 1, roster.digest(), addresses, &mut rand::rng());
        let first_day = (now_ms() / DAY_MS).saturating_sub(days.into());
        let cutoff_ms = rehearsal.terms.schedule.cutoff_ms.min(interval_ms / 2);
        rehearsal.terms.schedule = Schedule::new(first_day * DAY_MS + interval_ms, interval_ms, cutoff_ms);
        rehearsal.terms.utility = lab_utility().public();
        let committee = Arc::new(rehearsal.sign()?);

        let past = Arc::new(Self {
            committee: committee.clone(),
            rehearsal,
            districts,
            roster,
            gap,
            newest: Mutex::default(),
        });
        let next = past.clone();
        let status = move || {
            let next = next.latest().map_or(0, |latest| latest + 1);
            std::future::ready(Json(
                json!({ "next": next, "now_ms": now_ms(), "intervals": [], "peers": [] }),
            ))
        };
        let router = gridsum_api::router(past, Default::default())?
            .route("/v1/status", routing::get(status).layer(gridsum_api::any_origin()))
            .merge(gridsum_api::page::router(&gridsum_api::page::Config::pinned(&committee)));
        for listener in listeners {
            tokio::spawn(axum::serve(listener, router.clone()).into_future());
        }
        Ok(committee)
    }

    fn statements(&self, interval: Interval) -> Vec<Statement> {
        let mut rng = ChaCha8Rng::seed_from_u64(interval);
        let (day, quarter) = (interval / DAY_INTERVALS, interval % DAY_INTERVALS);
        let home_wh = 110.0 - 60.0 * (TAU * (quarter as f64 - 20.0) / 96.0).cos() + 6.0 * (day % 7) as f64;
        let count = |district: u32| {
            let size = if district == 0 { 42 } else { 4000 + u64::from(district) * 617 % 2000 };
            let is_dark = district == 1 && day % 3 == 0 && (48..56).contains(&quarter);
            // A large district always misses a meter, so that it has an estimate at whatever time it is looked at.
            let missing_max = size / 100;
            let counted =
                if is_dark { size / 10 } else { size - rng.random_range(missing_max.min(1)..=missing_max) };
            Count { counted, enrolled: size }
        };
        let counts: Vec<_> = (0..self.districts).map(count).collect();
        let ruling = self.committee.terms().rule().apply(counts.iter().copied());
        let outcome = |wh, refusal: Option<Refusal>| match refusal {
            Some(reason) => Outcome::Refused { reason },
            None => Outcome::Published { wh, blinding: [0; 32] },
        };
        let (mut statements, mut system_wh) = (Vec::new(), 0);
        for (number, (count, fate)) in (1..).zip(counts.into_iter().zip(ruling.fates)) {
            let wh = (count.counted as f64 * home_wh * rng.random_range(0.9..1.1)) as i64;
            system_wh += if matches!(fate, Fate::Withheld(_)) { 0 } else { wh };
            let list = vec![Part { count: count.counted as u32, root: Hash::default() }];
            statements.push(Statement::new(
                Some(&name(number, self.districts)),
                outcome(wh, fate.refusal()),
                count,
                list,
            ));
        }
        statements.push(Statement::new(
            None,
            outcome(system_wh, ruling.system.err()),
            ruling.system_count,
            Vec::new(),
        ));
        statements
    }

    fn sign(&self, interval: Interval) -> Arc<Publication> {
        let (count, roster) = (self.committee.threshold().quorum(), self.roster.digest());
        Arc::new(Signers { of: &self.rehearsal, count, roster }.publish(interval, self.statements(interval)))
    }
}

/// All have as many digits, so that they are in the roster's order.
fn name(district: u32, districts: u32) -> String {
    format!("District {district:0digits$}", digits = districts.to_string().len().max(3))
}

impl Archive for Past {
    fn committee_chain(&self) -> Arc<CommitteeChain> {
        Arc::new(CommitteeChain::new(self.committee.clone()))
    }

    fn slice(&self) -> Slice {
        0
    }

    fn latest(&self) -> Option<Interval> {
        let schedule = self.committee.schedule();
        schedule.last_closed(now_ms().saturating_sub(schedule.cutoff_ms))
    }

    fn changes(&self) -> BoxStream<'static, ()> {
        let schedule = *self.committee.schedule();
        Box::pin(stream::unfold(self.latest().map_or(0, |latest| latest + 1), move |next| async move {
            tokio::time::sleep(Duration::from_millis(schedule.cutoff(next).saturating_sub(now_ms()) + 1))
                .await;
            Some(((), next + 1))
        }))
    }

    fn has(&self, interval: Interval) -> bool {
        Some(interval) <= self.latest() && Some(interval) != self.gap
    }

    fn publication(&self, interval: Interval) -> Result<Arc<Publication>, Missing> {
        if !self.has(interval) {
            return Err(Missing::Absent);
        }
        if Some(interval) != self.latest() {
            return Ok(self.sign(interval));
        }
        let mut newest = self.newest.lock().unwrap_or_else(PoisonError::into_inner);
        newest.take_if(|newest| newest.interval() != interval);
        Ok(newest.get_or_insert_with(|| self.sign(interval)).clone())
    }

    fn adoption(&self, _: u32) -> Result<Pieces, Missing> {
        Err(Missing::Absent)
    }

    fn roster(&self, digest: &Hash) -> Result<Pieces, Missing> {
        let bytes = (*digest == self.roster.digest()).then(|| self.roster.encode()).ok_or(Missing::Absent)?;
        Ok(Box::new(std::iter::once(Ok(bytes))))
    }

    fn entries(&self, _: Interval, _: Range<usize>) -> Result<Vec<Listed>, Missing> {
        Err(Missing::Pruned)
    }

    fn position(&self, _: Interval, _: MeterId) -> Result<Option<usize>, Missing> {
        Err(Missing::Pruned)
    }

    fn leaves(&self, _: Interval, _: usize) -> Result<Vec<Hash>, Missing> {
        Err(Missing::Pruned)
    }

    fn stubs(&self, _: Interval) -> Result<Pieces, Missing> {
        Err(Missing::Pruned)
    }

    fn intervals_with_evidence(&self, _: RangeInclusive<Interval>) -> Vec<Interval> {
        Vec::new()
    }

    fn evidence(&self, _: Interval) -> Vec<Evidence> {
        Vec::new()
    }
}
