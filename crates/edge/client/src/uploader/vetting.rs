//! Asking the operators which parcels are junk, without sending the parcels.

use super::Uploader;
use futures::stream::{FuturesUnordered, StreamExt};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::manifest::{MANIFEST_BYTES_MAX, Manifest, Objections};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::{Interval, Slice, Threshold, wire};
use std::time::Duration;
use tokio::time::timeout;

/// How long to wait for an operator's answer. It delays the result only if more than `f` operators hang.
const PATIENCE: Duration = Duration::from_secs(10);

impl Uploader {
    /// Asks the operators whether each parcel's ticket is valid, by sending them a manifest of ids and tickets. A
    /// parcel passes if `f + 1` operators accept it, since one of those is honest. Otherwise its result says why not.
    ///
    /// The parcels must be of this interval and slice, and no more than fit an upload. A quorum's answers are enough,
    /// since `f + 1` of them are honest. So liars can neither let junk through, nor stop or delay a reading.
    pub async fn vet(&self, interval: Interval, slice: Slice, parcels: &[Parcel]) -> Vec<Result<(), Notice>> {
        let threshold = self.committee().threshold();
        let ask = |operator| {
            let (shared, manifest) = (self.0.clone(), Manifest::new(interval, parcels, operator));
            // The request is finished even if its answer is no longer needed, because servers treat many cancelled
            // requests as an attack.
            self.0.runtime.spawn(async move {
                let link =
                    shared.routes[operator.index()].manifests.get(usize::from(slice))?.as_ref().ok()?;
                let answer = link.fetch(wire::encode_versioned(&manifest).into(), MANIFEST_BYTES_MAX);
                wire::decode_versioned::<Objections>(&timeout(PATIENCE, answer).await.ok()?.ok()?).ok()
            })
        };
        let (mut asked, mut answers) =
            (FuturesUnordered::from_iter(threshold.operators().map(ask)), Vec::new());
        while answers.len() < threshold.quorum()
            && let Some(answer) = asked.next().await
        {
            answers.extend(answer.ok().flatten().filter(|objections| objections.len() == parcels.len()));
        }
        (0..parcels.len()).map(|at| conclude(threshold, answers.iter().map(move |all| all[at]))).collect()
    }
}

/// The answer that `f + 1` operators gave about one parcel. If there is none, the result is "busy", so that the sender
/// tries again.
fn conclude(threshold: Threshold, said: impl Iterator<Item = Option<Notice>> + Clone) -> Result<(), Notice> {
    let is_agreed =
        |word: &Option<Notice>| said.clone().filter(|other| other == word).count() >= threshold.witnesses();
    said.clone().find(is_agreed).unwrap_or(Some(Notice::Busy)).map_or(Ok(()), Err)
}
