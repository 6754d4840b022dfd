//! Sets the time by which certificates are checked, for a gateway whose own clock is outside their dates.
//!
//! A signed time needs no TLS, so it is asked for by datagram. But anyone on the way could replay an old one, and so revive an
//! expired certificate. So it counts only if its operator shows that time as the date of a response, over a connection whose
//! certificate held at that time. No token is shown there. And a quorum must agree, of whom `f + 1` are honest.

use super::{Uploader, UploaderState};
use crate::uplink::ask_time_by_datagram;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_clock::{monotonic_ms, unix_ms};
use gridsum_connect::certificate_clock;
use gridsum_protocol::{Operator, UnixMs};
use std::time::Duration;
use tokio::time::timeout;

/// Times that are no further apart than this agree.
const TOLERANCE_MS: u64 = 5 * 60_000;
const DATAGRAM_PATIENCE: Duration = Duration::from_secs(2);
const RESPONSE_PATIENCE: Duration = Duration::from_secs(5);

impl Uploader {
    /// If there is a sign that the [`certificate_clock`] is wrong, and a quorum prove it, sets that clock and returns true.
    pub async fn correct_certificate_clock(&self) -> bool {
        let shown = certificate_clock::now_ms();
        let is_contradicted = self.correct_time(shown).is_some_and(|it| it.abs_diff(shown) > TOLERANCE_MS);
        if !is_contradicted && self.0.routes.iter().all(|it| it.time.lock().tls_failure.is_none()) {
            return false;
        }
        let (threshold, mut offsets_ms) = (self.committee().threshold(), Vec::new());
        let mut asked = FuturesUnordered::from_iter(threshold.operators().map(|it| self.0.other_time(it)));
        while let Some(offset_ms) = asked.next().await {
            offsets_ms.extend(offset_ms);
            offsets_ms.sort();
            let mut quorums = offsets_ms.windows(threshold.quorum());
            if let Some(agreed) = quorums.find(|it| it[0].abs_diff(it[it.len() - 1]) <= TOLERANCE_MS) {
                certificate_clock::set(monotonic_ms().saturating_add_signed(agreed[agreed.len() / 2]));
                return true;
            }
        }
        false
    }
}

impl UploaderState {
    /// How far this operator's time is ahead of the monotonic clock, if it proves one that the certificate clock does not show.
    async fn other_time(&self, operator: Operator) -> Option<i64> {
        let signed =
            timeout(DATAGRAM_PATIENCE, ask_time_by_datagram(&self.committee, operator)).await.ok()??;
        let (time_ms, heard_ms) = (signed.time_ms, monotonic_ms());
        // An operator signs 0 while it doubts its clock.
        if time_ms == 0 || time_ms.abs_diff(certificate_clock::now_ms()) <= TOLERANCE_MS {
            return None;
        }
        let date_ms = timeout(RESPONSE_PATIENCE, self.date_over_tls(operator, time_ms)).await.ok()??;
        time_ms.checked_signed_diff(heard_ms).filter(|_| date_ms.abs_diff(time_ms) <= TOLERANCE_MS)
    }

    /// The date of any response from this operator, whose certificate must hold at `time_ms`.
    async fn date_over_tls(&self, operator: Operator, time_ms: UnixMs) -> Option<UnixMs> {
        let member = self.committee.member(operator)?;
        let worker = member.workers.first()?;
        let url = [&worker.upload_url, &worker.url].into_iter().find(|it| it.starts_with("https://"))?;
        let client = self.config.access.tokenless_client_at(member.authority, time_ms).ok()?.build().ok()?;
        let response = client.get(format!("{}/healthz", url.trim_end_matches('/'))).send().await.ok()?;
        let date = response.headers().get(http::header::DATE)?.to_str().ok()?;
        httpdate::parse_http_date(date).ok().map(unix_ms)
    }
}
