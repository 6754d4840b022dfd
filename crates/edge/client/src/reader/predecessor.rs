//! Reading with a committee file that is later than the totals.
//!
//! A file names the committee before it, but that one's keys may have leaked since. So its signatures alone are believed
//! only while it is still in charge, by the word of more of the file's own operators than can be lying. After that, as
//! many must serve each of its summaries.

use super::body::Body;
use super::succession::PATIENCE;
use super::{Failure, HEAD_START, Reader, Which, WorkerSource};
use crate::follower::{HANDOVER_BYTES_MAX, Proof, operator_urls};
use crate::now_ms;
use crate::operator_clients::TrustedUrl;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::Interval;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::totals::Summary;
use std::sync::Arc;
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
        let trusted = self.committee_chain.trusted();
        let handovers = self.handovers_to(trusted).await?;
        let adopted = handovers.first()?.adoption.summary.interval;
        let last_before = adopted.saturating_add(trusted.terms().notice_intervals).saturating_sub(1);
        if now_ms() > *self.committee_chain.freshness(last_before).end() {
            return Some(CommitteeChain::clone(&self.committee_chain));
        }
        self.step_back(trusted, handovers).await
    }

    /// The chain from the committee before this one to it, if any of the handovers proves that.
    async fn step_back(&self, later: &Committee, handovers: Vec<Handover>) -> Option<CommitteeChain> {
        let read = |source: WorkerSource| async move { source.predecessor(later).await };
        let earlier = self.first(0, HEAD_START, read).await.ok()?;
        handovers.into_iter().find_map(|handover| {
            let mut chain = CommitteeChain::new(earlier.clone());
            chain.extend(handover).ok()?;
            (chain.newest().fingerprint() == later.fingerprint()).then_some(chain)
        })
    }

    /// The chain from the first committee to the trusted one.
    async fn fetch_past(&self) -> Option<CommitteeChain> {
        let (mut earliest, mut handovers) = (self.committee_chain.trusted().clone(), Vec::new());
        while earliest.terms().epoch > 0 {
            let step = async { self.step_back(&earliest, self.handovers_to(&earliest).await?).await };
            let step = timeout(PATIENCE, step).await.ok()??;
            handovers.extend(step.handovers().cloned());
            earliest = step.trusted().clone();
        }
        let mut chain = CommitteeChain::new(earliest);
        handovers.into_iter().rev().try_for_each(|handover| chain.extend(handover)).ok()?;
        Some(chain)
    }

    /// The answers of `f + 1` operators that name one adoption. A liar's may be false in the rest.
    async fn handovers_to(&self, committee: &Committee) -> Option<Vec<Handover>> {
        let epoch = committee.terms().epoch.into();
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

    /// The committee in charge of an interval. One before the committee file's is known once its totals have been read.
    pub fn committee_at(&self, interval: Interval) -> &Arc<Committee> {
        let earlier = self.past.get().map(|past| past.committee_at(interval));
        earlier
            .filter(|it| self.is_earlier(it.terms().epoch))
            .unwrap_or(self.committee_chain.committee_at(interval))
    }

    pub(super) fn is_earlier(&self, epoch: u32) -> bool {
        epoch < self.committee_chain.trusted().terms().epoch
    }

    /// The committee that must have signed a summary.
    pub(super) async fn signers_of(&self, summary: &Summary) -> Result<&Committee, Failure> {
        let committee = self.committee_chain.committee_at(summary.interval);
        if !self.is_earlier(summary.epoch)
            || committee.terms().epoch > self.committee_chain.trusted().terms().epoch
        {
            return Ok(committee);
        }
        let (everyone, unknown) = (Self { only: None, ..self.clone() }, Failure::Earlier(summary.epoch));
        let everyone = everyone.in_charge_now();
        self.past.get_or_try_init(|| async { everyone.fetch_past().await.ok_or(unknown.clone()) }).await?;
        match timeout(PATIENCE, everyone.is_served_by_enough(summary)).await {
            Ok(true) => Ok(self.committee_at(summary.interval)),
            _ => Err(unknown),
        }
    }

    async fn is_served_by_enough(&self, summary: &Summary) -> bool {
        let ask = |source: WorkerSource| async move {
            source.unverified_total(Which::Interval(summary.interval), None).await
        };
        let mut running = FuturesUnordered::from_iter(self.sources(0).map(ask));
        let mut needed = self.committee.threshold().witnesses();
        while (1..=running.len()).contains(&needed)
            && let Some(answer) = running.next().await
        {
            needed -= usize::from(answer.is_ok_and(|total| total.signed.summary == *summary));
        }
        needed == 0
    }
}
