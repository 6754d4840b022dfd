//! Following the committee into later epochs, as a reader must.
//!
//! Whoever holds retired keys can sign a handover too, to a committee of its own. So a reader follows one only when more
//! of the outgoing operators serve it than can be lying.

use super::{Failure, Reader};
use crate::follower::{Proof, fetch_proof, operator_urls};
use crate::operator_clients::TrustedUrl;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::{Hash, Interval};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How long the operators have to answer, as for any request.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);
/// The same once enough have denied a successor. The rest could only bring news of one that has just been adopted.
const PATIENCE_AFTER_DENIALS: Duration = Duration::from_secs(5);

impl Reader {
    /// A reader that knows every epoch that the operators can prove, and asks the committee that is in charge
    /// now. Its members have the totals of all earlier epochs too.
    ///
    /// If too few operators answer to rule out a later epoch, totals that could be that epoch's are stale.
    pub async fn follow(&self) -> Self {
        let mut committee_chain = self.committee_chain.clone();
        loop {
            match self.next(&committee_chain, Proof::Handover).await {
                Ok(longer) => committee_chain = Arc::new(longer),
                Err(in_doubt_from) => {
                    let reader = Self { committee_chain, in_doubt_from, ..self.clone() }.in_charge_now();
                    return if in_doubt_from.is_none() { reader.look_back().await } else { reader };
                }
            }
        }
    }

    /// Whether more of the operators who are asked serve this chain's last handover than can be lying.
    ///
    /// A history needs that as well. Retired keys can sign a handover to the true committee too, with a later date.
    pub(super) async fn confirms(&self, shorter: &CommitteeChain, longer: &CommitteeChain) -> bool {
        let wanted = last_handover(longer);
        let has_it = |chain: &CommitteeChain| {
            chain.handovers().any(|known| Some(known.adoption.summary.digest()) == wanted)
        };
        if has_it(&self.committee_chain) || self.past.get().is_some_and(has_it) {
            return true;
        }
        let members = self.operators.iter().filter_map(|&operator| self.committee.member(operator));
        let urls = members
            .filter_map(|it| Some(TrustedUrl { authority: self.authority(it), ..TrustedUrl::of(it)? }));
        let mut running: FuturesUnordered<_> =
            urls.map(|url| fetch_proof(&self.http, shorter, Proof::Handover, url)).collect();
        let mut needed = self.committee.threshold().witnesses().min(self.operators.len());
        let deadline = Instant::now() + PATIENCE;
        while (1..=running.len()).contains(&needed)
            && let Ok(Some(answer)) = timeout_at(deadline, running.next()).await
        {
            needed -= usize::from(answer.is_ok_and(|served| last_handover(&served) == wanted));
        }
        needed == 0
    }

    /// The chain with one more proof. The error is the first interval, if any, that may be a later committee's all the same.
    pub(crate) async fn next(
        &self,
        chain: &CommitteeChain,
        proof: Proof,
    ) -> Result<CommitteeChain, Option<Interval>> {
        let (committee, start) = (chain.newest(), Instant::now());
        let (urls, needed) = match self.only {
            Some(operator) => (Vec::from_iter(committee.member(operator).and_then(TrustedUrl::of)), 1),
            None => (operator_urls(committee), committee.threshold().witnesses()),
        };
        let mut running: FuturesUnordered<_> =
            urls.into_iter().map(|url| fetch_proof(&self.http, chain, proof, url)).collect();
        let (mut denials, mut witnesses) = (0, BTreeMap::<_, usize>::new());
        // It stops at a quorum of denials, so that operators that are down cost no time.
        while denials < committee.threshold().quorum()
            && let patience = if denials < needed { PATIENCE } else { PATIENCE_AFTER_DENIALS }
            && let Ok(Some(answer)) = timeout_at(start + patience, running.next()).await
        {
            match answer {
                Ok(longer) => {
                    let from = longer.epochs().next_back().map_or(0, |(from, _)| from);
                    let count = witnesses.entry((from, last_handover(&longer))).or_default();
                    *count += 1;
                    if *count >= needed {
                        return Ok(longer);
                    }
                }
                Err(failure) => denials += usize::from(matches!(failure, Failure::Absent(_))),
            }
        }
        let unconfirmed = witnesses.keys().next().map(|(from, _)| *from);
        Err(if denials < needed { Some(chain.earliest_succession()) } else { unconfirmed })
    }
}

/// The summary that adopted it, or the announcement. That names its interval, its place in the history, and the next committee.
fn last_handover(chain: &CommitteeChain) -> Option<Hash> {
    chain.proofs().last().map(|handover| handover.adoption.summary.digest())
}
