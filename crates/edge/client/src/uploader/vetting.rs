//! Asking the operators which parcels are junk, without sending the parcels.

use super::{Uploader, UploaderState};
use futures::stream::{FuturesUnordered, StreamExt};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::manifest::{MANIFEST_BYTES_MAX, Manifest, Objections};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::{Interval, Operator, OperatorSet, Slice, Threshold, wire};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

/// How long to wait for an operator's answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// Near the cutoff, operators are waited for only half of the time to it, but no less than this. Otherwise a liar that
/// answers first would decide alone.
const WAIT_MS_MIN: u64 = 200;

impl Uploader {
    /// Asks the operators whether each parcel's ticket is valid, by sending them a manifest of ids and tickets. `settle`
    /// is called once with each parcel's position and result, as soon as that is known, so none waits for another.
    ///
    /// A parcel passes once `f + 1` operators accept it, since one of those is honest. Otherwise a quorum's answers
    /// decide, since `f + 1` of them are honest. So liars can neither let junk through, nor stop or delay a reading.
    /// If no quorum can be reached in time for the cutoff, a parcel passes that all who answer accept.
    ///
    /// The parcels must be of this interval and slice, and no more than fit an upload.
    pub async fn vet(
        &self,
        interval: Interval,
        slice: Slice,
        parcels: &[Parcel],
        mut settle: impl FnMut(usize, Result<(), Notice>),
    ) {
        let threshold = self.committee().threshold();
        // The request is finished even if its answer is no longer needed, because servers treat many cancelled
        // requests as an attack.
        let ask = |operator| {
            let (shared, manifest) = (self.0.clone(), Manifest::new(interval, parcels, operator));
            self.0
                .runtime
                .spawn(async move { (operator, shared.objections(operator, slice, manifest).await) })
        };
        let mut awaited: OperatorSet =
            threshold.operators().filter(|it| !self.0.is_mute(*it, slice)).collect();
        // After an outage of the gateway's own link, whoever answers first must not decide alone.
        if awaited.is_empty() {
            awaited = threshold.operators().collect();
        }
        let mut asked = FuturesUnordered::from_iter(threshold.operators().map(ask));
        let (mut open, mut answers) = (Vec::from_iter(0..parcels.len()), Vec::<Objections>::new());
        // Just after the cutoff there may still be time, since this clock may be ahead.
        let wait_ms = self.committee().schedule().cutoff(interval).abs_diff(self.0.earliest_now_ms()) / 2;
        let deadline = Instant::now() + Duration::from_millis(wait_ms.max(WAIT_MS_MIN)).min(PATIENCE);
        while !open.is_empty() && answers.len() < threshold.quorum() {
            tokio::select! {
                biased;
                next = asked.next() => {
                    let Some(Ok((operator, answer))) = next else { break };
                    awaited.remove(operator);
                    answers.extend(answer);
                }
                () = sleep_until(deadline), if !awaited.is_empty() => awaited = OperatorSet::default(),
            }
            let passes = |at: &mut usize| {
                let accepted = answers.iter().filter(|all| all[*at].is_none()).count();
                accepted >= threshold.witnesses() || (awaited.is_empty() && accepted == answers.len().max(1))
            };
            open.extract_if(.., passes).for_each(|at| settle(at, Ok(())));
        }
        for at in open {
            settle(at, Err(objection(threshold, answers.iter().filter_map(|all| all[at]))));
        }
    }
}

impl UploaderState {
    async fn objections(
        self: Arc<Self>,
        operator: Operator,
        slice: Slice,
        manifest: Manifest,
    ) -> Option<Objections> {
        let route = &self.routes[operator.index()];
        let ask = async {
            let link = route.manifests.get(usize::from(slice))?.as_ref().ok()?;
            let answer = link.fetch(wire::encode_versioned(&manifest).into(), MANIFEST_BYTES_MAX);
            wire::decode_versioned::<Objections>(&timeout(PATIENCE, answer).await.ok()?.ok()?).ok()
        };
        let answer = ask.await.filter(|objections| objections.len() == manifest.items.len());
        route.mute.get(usize::from(slice))?.store(answer.is_none(), Relaxed);
        answer
    }

    fn is_mute(&self, operator: Operator, slice: Slice) -> bool {
        self.routes[operator.index()].mute.get(usize::from(slice)).is_none_or(|it| it.load(Relaxed))
    }
}

/// What `f + 1` operators hold against a parcel. If they do not agree, it is "busy", so that the sender tries again.
fn objection(threshold: Threshold, said: impl Iterator<Item = Notice> + Clone) -> Notice {
    let is_agreed =
        |word: &Notice| said.clone().filter(|other| other == word).count() >= threshold.witnesses();
    said.clone().find(is_agreed).unwrap_or(Notice::Busy)
}
