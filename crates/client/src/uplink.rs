//! How one meter gets one report through: by way of its gateways, or straight to the operators.
//!
//! A gateway is trusted with nothing. Its receipt is verified, and its refusal or its silence only brings on the
//! next route. Connections last for one report, since a meter has nothing to say for the rest of the interval.

use crate::Follower;
use crate::access::AccessError;
use crate::courier::{Courier, CourierConfig, SendOptions};
use crate::link::{Link, LinkError};
use crate::now_ms;
use futures::stream::{FuturesUnordered, StreamExt};
use gridsum_meter::{Backoff, Posted};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::charter::Charter;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::wire;
use http::StatusCode;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Where a gateway takes a meter's upload.
pub const RELAY_PATH: &str = "/v1/relay";
/// No honest receipt is longer.
const RECEIPT_BYTES_MAX: usize = 8192;
/// How long a route has to itself once the cutoff has passed, and nothing is left to hurry for.
const HEAD_START_LATE: Duration = Duration::from_secs(5);
/// How long the two slowest operators are given to take a report that is already saved.
const STRAGGLER_GRACE: Duration = Duration::from_secs(1);

/// A meter's ways to the committee.
#[derive(Clone)]
pub struct Uplink {
    committee: Arc<Committee>,
    routes: Vec<Route>,
    config: CourierConfig,
}

/// One way to the committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Route {
    /// Through the gateway at this URL: one upload, and one receipt back.
    Gateway(String),
    /// To each operator.
    Direct,
}

impl Uplink {
    /// Checks the routes, which will be tried in this order. The tokens in `config` are shown to operators only.
    pub fn new(
        committee: Arc<Committee>,
        routes: Vec<Route>,
        config: CourierConfig,
    ) -> Result<Self, LinkError> {
        let config =
            CourierConfig { batching: None, connections: 1, straggler_grace: STRAGGLER_GRACE, ..config };
        let uplink = Self { committee, routes, config };
        for route in &uplink.routes {
            if let Route::Gateway(url) = route {
                uplink.link(url)?;
            }
        }
        Ok(uplink)
    }

    /// The same ways, to another epoch's committee.
    pub fn to(&self, committee: Arc<Committee>) -> Self {
        Self { committee, ..self.clone() }
    }

    /// Learns of new epochs by the same ways.
    pub fn follower(&self, charter: Charter) -> Result<Follower, AccessError> {
        let url = |route: &Route| if let Route::Gateway(url) = route { Some(url.clone()) } else { None };
        let gateways = self.routes.iter().filter_map(url).collect();
        Follower::new(charter, &self.config.access, gateways, self.routes.contains(&Route::Direct))
    }

    /// Sends a report until there is a verified receipt, every route has refused it, or `patience` has run out.
    ///
    /// The next route starts when one fails or has used its share of the time to the cutoff. Earlier ones go on.
    pub async fn send(&self, posted: &Posted, patience: Duration) -> Result<(Verdict, Receipt), Undelivered> {
        let trouble = Trouble::default();
        let race = async {
            let mut running = FuturesUnordered::new();
            for (index, route) in self.routes.iter().enumerate() {
                running.push(self.follow(route, posted, &trouble));
                let head_start = self.head_start(posted, patience, self.routes.len() - index);
                tokio::select! {
                    Some(answer) = first_answer(&mut running) => return Some(answer),
                    () = trouble.with(route) => {}
                    () = sleep(head_start) => {}
                }
            }
            first_answer(&mut running).await
        };
        let result = timeout(patience, race).await;
        let refused = result.is_ok();
        result.ok().flatten().ok_or_else(|| Undelivered { refused, reasons: trouble.reasons() })
    }

    /// An even share of the time left. A fixed short wait would send a whole fleet direct in every busy burst.
    fn head_start(&self, posted: &Posted, patience: Duration, routes_left: usize) -> Duration {
        let cutoff = self.committee.schedule().cutoff(posted.report.header().interval);
        let share = cutoff.checked_sub(now_ms()).map(|left| Duration::from_millis(left) / routes_left as u32);
        share.unwrap_or(HEAD_START_LATE).min(patience / self.routes.len() as u32)
    }

    async fn follow(&self, route: &Route, posted: &Posted, trouble: &Trouble) -> Option<(Verdict, Receipt)> {
        let answer = match route {
            Route::Gateway(url) => self.relay(url, posted, |error| trouble.note(route, error)).await,
            Route::Direct => self.direct(posted, trouble).await,
        };
        answer.map_err(|reason| trouble.note(route, reason)).ok()
    }

    async fn direct(&self, posted: &Posted, trouble: &Trouble) -> Result<(Verdict, Receipt), String> {
        let courier = Courier::new(self.committee.clone(), self.config.clone()).map_err(|e| e.to_string())?;
        *trouble.courier.lock() = Some(courier.clone());
        let options = SendOptions::default().first_sent(posted.first_sent_ms);
        let delivery = courier.deliver(posted.parcel(), options).await;
        let Some(answer) = delivery.outcome.zip(delivery.receipt()) else {
            return Err(delivery
                .notices
                .main_refusal()
                .map_or("no answer".into(), |notice| notice.to_string()));
        };
        let _ = timeout(STRAGGLER_GRACE, courier.idle()).await;
        Ok(answer)
    }

    async fn relay(
        &self,
        url: &str,
        posted: &Posted,
        note: impl Fn(String),
    ) -> Result<(Verdict, Receipt), String> {
        let link = self.link(url).map_err(|error| error.to_string())?;
        let parcel = bytes::Bytes::from(posted.parcel().encode());
        let mut backoff = Backoff::default();
        loop {
            match link.fetch(parcel.clone(), RECEIPT_BYTES_MAX).await {
                Ok(body) => return self.believe(&body, posted).ok_or("its receipt does not verify".into()),
                Err(LinkError::Status(StatusCode::UNPROCESSABLE_ENTITY, detail)) => return Err(detail),
                Err(error) => note(error.to_string()),
            }
            sleep(backoff.next(rand::random())).await;
        }
    }

    fn believe(&self, body: &[u8], Posted { report, .. }: &Posted) -> Option<(Verdict, Receipt)> {
        let receipt: Receipt = wire::decode_versioned(body).ok()?;
        let ours = (report.header().meter, report.header().interval, report.id());
        let verdict = receipt.verify(&self.committee).ok()?;
        ((receipt.meter, receipt.interval, receipt.report) == ours).then_some((verdict, receipt))
    }

    fn link(&self, url: &str) -> Result<Link, LinkError> {
        let access = self.config.access.anonymous();
        Link::new(&format!("{}{RELAY_PATH}", url.trim_end_matches('/')), &access, 1, Arc::default())
    }
}

/// The first answer, or `None` once every route has ended without one.
async fn first_answer<T>(routes: &mut FuturesUnordered<impl Future<Output = Option<T>>>) -> Option<T> {
    routes.filter_map(std::future::ready).next().await
}

impl std::fmt::Display for Route {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Gateway(url) => write!(f, "gateway {url}"),
            Self::Direct => f.write_str("the operators"),
        }
    }
}

/// No route brought a final answer. The report may still be counted.
#[derive(Debug)]
pub struct Undelivered {
    /// Whether every route refused the report, so that trying again soon is pointless.
    pub refused: bool,
    /// What went wrong, and where.
    pub reasons: Vec<String>,
}

impl std::fmt::Display for Undelivered {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if self.refused { "refused" } else { "no final answer in time" })?;
        self.reasons.iter().try_for_each(|reason| write!(f, "; {reason}"))
    }
}

/// What has gone wrong so far on each route.
#[derive(Default)]
struct Trouble {
    reasons: tokio::sync::watch::Sender<BTreeMap<String, String>>,
    courier: Mutex<Option<Courier>>,
}

impl Trouble {
    fn note(&self, route: &Route, reason: String) {
        self.reasons.send_modify(|reasons| drop(reasons.insert(route.to_string(), reason)));
    }

    /// Waits for the first trouble with `route`.
    async fn with(&self, route: &Route) {
        let _ = self.reasons.subscribe().wait_for(|reasons| reasons.contains_key(&route.to_string())).await;
    }

    fn reasons(&self) -> Vec<String> {
        let operators = self.courier.lock().as_ref().map(Courier::troubles).unwrap_or_default();
        let operators =
            operators.into_iter().map(|(operator, error)| format!("operator {operator}: {error}"));
        self.reasons
            .borrow()
            .iter()
            .map(|(route, reason)| format!("{route}: {reason}"))
            .chain(operators)
            .collect()
    }
}
