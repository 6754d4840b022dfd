//! Asks gateways how they are. The committee file names none, so the caller does.

use super::{PATIENCE, list, overload, unreached};
use crate::access::{Access, AccessError};
use crate::link::{Link, LinkError};
use crate::server_text::printable;
use gridsum_connect::probe;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::status::GatewayStatus;
use http::StatusCode;
use serde::Serialize;
use std::fmt;
use tokio::time::timeout;

const STATUS_BYTES_MAX: usize = 4096;

/// What is known of one gateway.
#[derive(Debug, Serialize)]
pub struct GatewayHealth {
    /// Where it was asked.
    pub url: String,
    /// Its own account, if it gave one.
    pub status: Option<GatewayStatus>,
    /// What seems to be wrong with it.
    pub faults: Vec<String>,
}

impl GatewayHealth {
    /// Asks them all at once. They are shown no token, which they could use at the operators.
    pub async fn ask_all(
        urls: &[String],
        access: &Access,
        schedule: &Schedule,
    ) -> Result<Vec<Self>, AccessError> {
        let (access, tls) = (&access.anonymous(), &access.tls()?);
        let ask = async |url: &String| {
            let by_http = |address| async move { probe::as_sender(url, Some(address), tls).await.map(drop) };
            let (answer, tcp, udp) = tokio::join!(
                timeout(PATIENCE, status(url, access)),
                probe::at_each_address_of(url, by_http),
                probe::by_datagram(url)
            );
            let (status, faults) = match answer {
                Ok(Ok(status)) => {
                    let faults = faults(&status, schedule).into_iter().chain(unreached(tcp, udp)).collect();
                    (Some(status), faults)
                }
                Ok(Err(failure)) => (None, vec![failure]),
                Err(_) => (None, vec![format!("no answer within {} s", PATIENCE.as_secs())]),
            };
            Self { url: url.clone(), status, faults }
        };
        Ok(futures::future::join_all(urls.iter().map(ask)).await)
    }
}

/// It is fetched by a meter's own kind of link.
async fn status(url: &str, access: &Access) -> Result<GatewayStatus, String> {
    let link = Link::new(&format!("{}/v1/status", url.trim_end_matches('/')), access, 1, Default::default());
    match async { link?.get(STATUS_BYTES_MAX).await }.await.map_err(|error| error.to_string())? {
        (StatusCode::OK, json) => {
            serde_json::from_slice(&json).map_err(|error| printable(&error.to_string()))
        }
        (status, problem) => Err(LinkError::refusal(status, &problem).to_string()),
    }
}

fn faults(status: &GatewayStatus, schedule: &Schedule) -> Vec<String> {
    let unreachable = &status.unreachable;
    let faults = [
        (!unreachable.is_empty()).then(|| format!("its requests fail at {}", list(unreachable))),
        status.congested.then(|| "reports are queueing on their way to the operators".into()),
        overload(&status.dropped, status.now_ms, schedule),
        status.certificate_expires_ms.and_then(|expiry| expiry.warning(status.now_ms)),
    ];
    faults.into_iter().flatten().collect()
}

impl fmt::Display for GatewayHealth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let trouble = if self.faults.is_empty() { "no trouble".into() } else { self.faults.join("; ") };
        write!(f, "gateway {}: {trouble}", self.url)
    }
}
