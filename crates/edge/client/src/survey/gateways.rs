//! Asks gateways how they are. The committee file names none, so the caller does.

use super::{PATIENCE, list, overload};
use crate::access::{Access, AccessError};
use crate::reader::body::Body;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::status::GatewayStatus;
use serde::Serialize;
use std::fmt;
use std::time::Duration;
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
        let http =
            access.anonymous().client()?.build().map_err(|error| AccessError::Client(error.to_string()))?;
        let ask = async |url: &String| {
            let request = http.get(format!("{}/v1/status", url.trim_end_matches('/')));
            // The duration is how long the server may hold the request before it answers. A status needs no such wait.
            let answer = async { Body::open(request, Duration::ZERO, STATUS_BYTES_MAX).await?.json().await };
            let (status, faults) = match timeout(PATIENCE, answer).await {
                Ok(Ok(status)) => (Some(GatewayStatus::clone(&status)), faults(&status, schedule)),
                Ok(Err(failure)) => (None, vec![failure.to_string()]),
                Err(_) => (None, vec![format!("no answer within {} s", PATIENCE.as_secs())]),
            };
            Self { url: url.clone(), status, faults }
        };
        Ok(futures::future::join_all(urls.iter().map(ask)).await)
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
