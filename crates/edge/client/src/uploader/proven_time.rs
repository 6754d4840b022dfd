//! Sets the time by which certificates are checked, for a gateway whose own clock is outside their dates.
//!
//! Whoever chooses that time can revive an expired certificate. So `f + 1` operators must sign it with a nonce, which needs no
//! certificate and cannot be replayed. One of them is honest. No token is shown to servers that are not checked.

use super::{Uploader, UploaderState};
use crate::access::Access;
use crate::reader::body::Body;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_connect::certificate_clock;
use gridsum_os::clock::monotonic_ms;
use gridsum_protocol::signed_time::{self, SignedTime};
use gridsum_protocol::{Hash, Operator, wire};
use std::time::Duration;

/// Times that are no further apart than this agree.
const TOLERANCE_MS: u64 = 5 * 60_000;
const PATIENCE: Duration = Duration::from_secs(5);

impl Uploader {
    /// If there is a sign that the [`certificate_clock`] is wrong, and operators prove it, sets that clock and returns true.
    ///
    /// Of a quorum of honest operators, `f + 1` fail in TLS or give their times, so the liars need not be heeded.
    pub async fn correct_certificate_clock(&self) -> bool {
        let (threshold, is_off) =
            (self.committee().threshold(), |it: u64| it.abs_diff(certificate_clock::now_ms()) > TOLERANCE_MS);
        let failures = self.0.routes.iter().filter(|it| it.time.lock().tls_failure.is_some()).count();
        if failures < threshold.witnesses()
            && !self.correct_time(certificate_clock::now_ms()).is_some_and(is_off)
        {
            return false;
        }
        let Ok(client) = Access::unchecked_client().timeout(PATIENCE).build() else { return false };
        let mut asked =
            FuturesUnordered::from_iter(threshold.operators().map(|it| self.0.offset_ms(&client, it)));
        let mut offsets_ms = Vec::new();
        while let Some(offset_ms) = asked.next().await {
            offsets_ms.extend(offset_ms);
            offsets_ms.sort();
            let mut groups = offsets_ms.windows(threshold.witnesses());
            if let Some(agreed) = groups.find(|it| it[0].abs_diff(it[it.len() - 1]) <= TOLERANCE_MS) {
                let time_ms = monotonic_ms().saturating_add_signed(agreed[agreed.len() / 2]);
                return is_off(time_ms).then(|| certificate_clock::set(time_ms)).is_some();
            }
        }
        false
    }
}

impl UploaderState {
    /// How far this operator's time is ahead of the monotonic clock.
    async fn offset_ms(&self, client: &reqwest::Client, operator: Operator) -> Option<i64> {
        let (url, nonce) =
            (&self.committee.member(operator)?.workers.first()?.upload_url, Hash(rand::random()));
        let url = format!("{}{}?{nonce}", url.trim_end_matches('/'), signed_time::PATH);
        let answer = Body::open(client.get(url), Duration::ZERO, 1 + SignedTime::BYTES)
            .await
            .ok()?
            .all()
            .await
            .ok()?;
        let signed: SignedTime = wire::decode_versioned(&answer).ok()?;
        let is_its_own = signed.verify_with(&self.committee, Some(&nonce)) == Some(operator);
        signed.time_ms.checked_signed_diff(monotonic_ms()).filter(|_| is_its_own)
    }
}
