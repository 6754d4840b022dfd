//! How one meter gets one report through: by way of its gateways, or straight to the operators.
//!
//! Each route starts with datagrams, and adds HTTP for a server that they do not reach. A gateway is trusted with
//! nothing: its receipt is verified, and its refusal or its silence only brings on the next route. Sockets last for
//! one report, since a meter has nothing to say for the rest of the interval.

mod channel;
mod direct;
mod office;
mod port;
pub mod probe;
mod relay;
mod route;
mod trip;
mod trouble;

pub use office::OfficeLink;
pub use route::{Route, Transport, coap_url};
pub use trouble::Undelivered;

use crate::access::{Access, AccessError};
use crate::link::LinkError;
use crate::{CourierConfig, Follower};
use futures::stream::{FuturesUnordered, StreamExt};
use gridsum_meter::Posted;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::charter::Charter;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::receipt::Receipt;
use route::Address;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use trip::Trip;
use trouble::Trouble;

/// Where a gateway takes a parcel over HTTP.
pub const RELAY_PATH: &str = "/v1/relay";

/// A meter's ways to the committee.
#[derive(Clone)]
pub struct Uplink {
    committee: Arc<Committee>,
    routes: Vec<Route>,
    transport: Transport,
    access: Access,
    tokens: BTreeMap<PublicKey, String>,
}

impl Uplink {
    /// Checks the routes, which will be tried in this order. The tokens in `config` are shown to operators only.
    pub fn new(
        committee: Arc<Committee>,
        routes: Vec<Route>,
        transport: Transport,
        CourierConfig { access, tokens, .. }: CourierConfig,
    ) -> Result<Self, LinkError> {
        for url in routes.iter().filter_map(Route::gateway) {
            Address::new(url, transport)?;
        }
        Ok(Self { committee, routes, transport, access, tokens })
    }

    /// The same ways, to another epoch's committee.
    pub fn to(&self, committee: Arc<Committee>) -> Self {
        Self { committee, ..self.clone() }
    }

    /// Learns of new epochs from the same servers, over HTTP.
    pub fn follower(&self, charter: Charter) -> Result<Follower, AccessError> {
        let gateways = self.routes.iter().filter_map(Route::gateway).filter_map(route::web_url).collect();
        Follower::new(charter, &self.access, gateways, self.routes.contains(&Route::Direct))
    }

    /// Sends a report until there is a verified receipt, every route has refused it, or `patience` has run out.
    ///
    /// The next route starts when one fails or has used its share of the time to the cutoff. Earlier ones go on.
    pub async fn send(&self, posted: &Posted, patience: Duration) -> Result<(Verdict, Receipt), Undelivered> {
        let trouble = Trouble::default();
        let race = async {
            let mut running = FuturesUnordered::new();
            for (index, route) in self.routes.iter().enumerate() {
                let trip = Trip::new(self, posted, &trouble, self.routes.len() - index, patience);
                let head_start = trip.timing.head_start();
                running.push(follow(route, trip));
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
}

async fn follow(route: &Route, trip: Trip<'_>) -> Option<(Verdict, Receipt)> {
    let answer = match route {
        Route::Gateway(url) => relay::deliver(&trip, route, url).await,
        Route::Direct => direct::deliver(&trip).await,
    };
    answer.map_err(|reason| trip.trouble.note(route, reason)).ok()
}

/// The first answer, or `None` once every route has ended without one.
async fn first_answer<T>(routes: &mut FuturesUnordered<impl Future<Output = Option<T>>>) -> Option<T> {
    routes.filter_map(std::future::ready).next().await
}
