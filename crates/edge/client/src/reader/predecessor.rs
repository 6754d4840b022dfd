//! Reading with a committee file that is later than the totals.
//!
//! A file names the committee before it, but that one's keys may have leaked since. So its totals are believed only
//! while it is still in charge, by the word of more of the file's own operators than can be lying.

use super::body::Body;
use super::succession::PATIENCE;
use super::{Failure, HEAD_START, Reader, WorkerSource};
use crate::follower::{HANDOVER_BYTES_MAX, Proof, operator_urls};
use crate::now_ms;
use crate::operator_clients::TrustedUrl;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::totals::Summary;
use std::time::Duration;
use tokio::time::timeout;

impl Reader {
    /// Begins the chain one epoch earlier, if its only committee is not in charge of the latest totals yet.
    pub(super) async fn look_back(self) -> Self {
        let chain = &self.committee_chain;
        if self.has_looked_back || chain.trusted().terms().epoch == 0 || chain.handovers().next().is_some() {
            return self;
        }
        match timeout(PATIENCE, self.chain_from_the_committee_in_charge()).await {
            Ok(Some(chain)) => Self { has_looked_back: true, ..self }.with_committee_chain(chain),
            _ => self,
        }
    }

    async fn chain_from_the_committee_in_charge(&self) -> Option<CommitteeChain> {
        let (trusted, handovers) =
            (&**self.committee_chain.trusted(), self.handovers_to_the_trusted().await?);
        let adopted = handovers.first()?.adoption.summary.interval;
        let last_before = adopted.saturating_add(trusted.terms().notice_intervals).saturating_sub(1);
        if now_ms() > *self.committee_chain.freshness(last_before).end() {
            return Some(CommitteeChain::clone(&self.committee_chain));
        }
        let read = |source: WorkerSource| async move { source.predecessor(trusted).await };
        let earlier = self.first(0, HEAD_START, read).await.ok()?;
        handovers.into_iter().find_map(|handover| {
            let mut chain = CommitteeChain::new(earlier.clone());
            chain.extend(handover).ok()?;
            (chain.newest().fingerprint() == trusted.fingerprint()).then_some(chain)
        })
    }

    /// The answers of `f + 1` operators that name one adoption. A liar's may be false in the rest.
    async fn handovers_to_the_trusted(&self) -> Option<Vec<Handover>> {
        let epoch = self.committee.terms().epoch.into();
        let read = |TrustedUrl { url, authority }| async move {
            let request = self.http.trusting(authority)?.get(Proof::Handover.url(&url, epoch));
            Body::open(request, Duration::ZERO, HANDOVER_BYTES_MAX).await?.json::<Handover>().await
        };
        // Even a reader that asks only one operator must not take its word for whose signatures count.
        let mut running = FuturesUnordered::from_iter(operator_urls(&self.committee).into_iter().map(read));
        let (needed, mut served) = (self.committee.threshold().witnesses(), Vec::new());
        loop {
            let Ok(handover) = running.next().await? else { continue };
            let adoption = handover.adoption.summary;
            served.push(handover);
            let alike = Vec::from_iter(served.iter().filter(|it| it.adoption.summary == adoption).cloned());
            if alike.len() >= needed {
                return Some(alike);
            }
        }
    }

    /// The committee that must have signed a summary.
    pub(super) fn signers_of(&self, summary: &Summary) -> Result<&Committee, Failure> {
        let committee = self.committee_chain.committee_at(summary.interval);
        let first = self.committee_chain.trusted().terms().epoch;
        match committee.terms().epoch == first && summary.epoch < first {
            true => Err(Failure::Earlier(summary.epoch)),
            false => Ok(committee),
        }
    }
}
