//! Reading a response from a server that may send too much, or too slowly.

use super::Failure;
use crate::server_text::{denial, detail};
use bytes::Bytes;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// How long a server may stay silent.
const PATIENCE: Duration = Duration::from_secs(15);
/// Beyond that, a body must come at least this fast on average, or a liar could drip it for ever.
const BYTES_PER_SECOND_MIN: u32 = 128 << 10;
const PROBLEM_BYTES_MAX: usize = 4096;

/// The body of a successful response.
#[derive(Debug)]
pub(crate) struct Body {
    response: reqwest::Response,
    bytes_left: usize,
    /// Only time spent waiting counts, so a reader that is busy between chunks does not blame the server.
    time_left: Duration,
}

impl Body {
    /// Sends a request, which the server may hold for `wait`.
    pub async fn open(
        request: reqwest::RequestBuilder,
        wait: Duration,
        bytes_max: usize,
    ) -> Result<Self, Failure> {
        let response = timeout(wait + PATIENCE, request.send()).await.map_err(|_| too_slow())??;
        let status = response.status();
        if status.is_success() {
            if response.content_length() > Some(bytes_max as u64) {
                return Err(too_long());
            }
            return Ok(Self { response, bytes_left: bytes_max, time_left: PATIENCE });
        }
        let problem = Self { response, bytes_left: PROBLEM_BYTES_MAX, time_left: PATIENCE }.all().await;
        let problem = problem.unwrap_or_default();
        // A proxy that has lost its route, or another server at the address, knows nothing of what is published.
        Err(match (status.as_u16(), denial(&problem)) {
            (404, Some(reason)) => Failure::Absent(reason),
            (code, _) => Failure::Refused(code, detail(&problem).unwrap_or_else(|| status.to_string())),
        })
    }

    pub fn is_of_type(&self, media_type: &str) -> bool {
        self.response.headers().get(reqwest::header::CONTENT_TYPE).is_some_and(|given| given == media_type)
    }

    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        let start = Instant::now();
        let next = timeout(self.time_left.min(PATIENCE), self.response.chunk());
        let Some(chunk) = next.await.map_err(|_| too_slow())?? else { return Ok(None) };
        let earned = Duration::from_secs_f64(chunk.len() as f64) / BYTES_PER_SECOND_MIN;
        self.time_left = self.time_left.saturating_sub(start.elapsed()) + earned;
        self.bytes_left = self.bytes_left.checked_sub(chunk.len()).ok_or_else(too_long)?;
        Ok(Some(chunk))
    }

    pub async fn all(mut self) -> Result<Vec<u8>, Failure> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    }

    pub async fn json<T: serde::de::DeserializeOwned>(self) -> Result<T, Failure> {
        serde_json::from_slice(&self.all().await?).map_err(Failure::wrong)
    }
}

fn too_long() -> Failure {
    Failure::wrong("it is longer than any right one")
}

fn too_slow() -> Failure {
    Failure::Unreachable("timed out".into())
}
