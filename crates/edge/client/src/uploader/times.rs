//! Keeps the operators' signed times, so that a gateway can pass them on to its meters, and correct its own clock.
//!
//! However often they are wanted, an operator is asked once a second at most.

use super::clock_bounds::Sample;
use super::{Uploader, UploaderState};
use crate::LinkError;
use gridsum_os::clock::monotonic_ms;
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::{Operator, UnixMs, wire};
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::timeout;

const PAUSE: Duration = Duration::from_secs(1);
const FRESH: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(10);

/// What is known of one operator's time.
#[derive(Default)]
pub(super) struct OperatorTime {
    /// Its last answer that verified, and when that came.
    heard: Option<(SignedTime, Instant)>,
    /// It is not asked before this.
    rests_until: Option<Instant>,
    /// How TLS failed for the last request, if it did. A gateway with a slow clock makes no other request that would show it.
    pub tls_failure: Option<LinkError>,
}

/// The best that a gateway can tell a meter of the time.
pub struct SignedTimes {
    /// The latest `f + 1` of different operators, or all if there are fewer.
    pub latest: Vec<SignedTime>,
    /// Whether a quorum have just answered, so that waiting would bring no better. `f + 1` of them are honest.
    pub is_fresh: bool,
}

impl Uploader {
    /// The times that it has now. It also asks for newer ones, without waiting for them.
    pub fn signed_times(&self) -> SignedTimes {
        let (threshold, now) = (self.committee().threshold(), Instant::now());
        let (mut latest, mut fresh) = (Vec::new(), 0);
        for (operator, route) in threshold.operators().zip(&self.0.routes) {
            let mut time = route.time.lock();
            if time.rests_until.is_none_or(|until| until <= now) {
                time.rests_until = Some(now + PATIENCE + PAUSE);
                self.0.runtime.spawn(self.0.clone().ask_time(operator));
            }
            latest.extend(time.heard.map(|(signed, _)| signed));
            fresh += usize::from(time.heard.is_some_and(|(_, when)| now.duration_since(when) < FRESH));
        }
        latest.sort_by_key(|it| Reverse(it.time_ms));
        latest.truncate(threshold.witnesses());
        SignedTimes { latest, is_fresh: fresh >= threshold.quorum() }
    }

    /// Of the times that the operators' answers to [`Self::signed_times`] allow, the nearest to `own`. It is `None`
    /// unless `f + 1` have answered.
    pub fn correct_time(&self, own: UnixMs) -> Option<UnixMs> {
        self.0.clock_bounds.lock().correct(own, monotonic_ms())
    }
}

impl UploaderState {
    /// A report that is taken for late will not count, so this is the earliest time that is plausible, in case the clock is
    /// ahead.
    pub(super) fn earliest_now_ms(&self) -> UnixMs {
        let own = *gridsum_os::clock::plausible_ms().start();
        self.clock_bounds.lock().correct(own, monotonic_ms()).map_or(own, |corrected| corrected.min(own))
    }

    async fn ask_time(self: Arc<Self>, operator: Operator) {
        let (route, asked_ms) = (&self.routes[operator.index()], monotonic_ms());
        let ask = async {
            let answer =
                route.clocks.first()?.as_ref().ok()?.fetch(vec![wire::VERSION].into(), 1 + SignedTime::BYTES);
            timeout(PATIENCE, answer).await.ok()
        };
        let answer = ask.await;
        let tls_failure = answer.clone().and_then(Result::err).filter(LinkError::is_of_tls);
        let signed = answer.and_then(|it| wire::decode_versioned::<SignedTime>(&it.ok()?).ok());
        // A liar that passed on another's would make one operator count as two.
        let signed = signed.filter(|it| it.verify(&self.committee) == Some(operator));
        if let Some(SignedTime { time_ms, .. }) = signed {
            let sample = Sample { time_ms, asked_ms, answered_ms: monotonic_ms() };
            self.clock_bounds.lock().note(self.committee.threshold(), operator, sample);
        }
        let (now, mut time) = (Instant::now(), route.time.lock());
        *time = OperatorTime {
            heard: signed.map(|it| (it, now)).or(time.heard),
            rests_until: Some(now + PAUSE),
            tls_failure,
        };
    }
}
