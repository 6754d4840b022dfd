//! Settling a long history without its totals, so that a worker that was wiped or away takes part at once.
//!
//! Amendments are a hash chain. So the adoption that continues a worker's history proves that no interval before it
//! adopted anything, and any peer can supply it. Only that there is no *further* one cannot be proved. That takes the
//! word of `f + 1` members of the newest committee, each with a signed summary.
//!
//! The skipped totals are fetched behind, and read as they come. The worker signs and votes for no change until it has
//! read them all, so the rule that makes one summary proof of an adoption rests on nobody's word.

use super::{Configuration, Reconfiguration};
use crate::Runtime;
use crate::peers::{AmendmentMessage, DropReason, OUTLINE_ADOPTIONS_MAX, Outline};
use crate::recovery::clock::MonotonicMs;
use gridsum_protocol::Interval;
use gridsum_protocol::amendment::Amendment;
use gridsum_protocol::certificate::Motion;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::totals::SignedSummary;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A worker that is fewer intervals behind than this just fetches their totals.
const FAR_INTERVALS: Interval = 32;
const RETRY_MS: u64 = 1_000;
/// How many skipped totals are read at a time, so that new ones never wait long.
const READ_PER_PASS: Interval = 256;

#[derive(Default)]
pub(super) struct Skipping {
    /// The first settled interval whose totals have not been read, if there is one.
    pub unread: Option<Interval>,
    /// Each peer's last outline. Its summary and adoptions are verified only when they are used.
    outlines: BTreeMap<PublicKey, Outline>,
    /// When each peer was last asked for one, and from which interval.
    asked: BTreeMap<PublicKey, (MonotonicMs, Interval)>,
    /// The verified summary of the first unsettled interval, while what it adopted is being fetched.
    adopting: Option<SignedSummary>,
}

impl<E: Runtime> Reconfiguration<E> {
    /// Asks the peers that are far ahead for their outlines, if an honest one is among them.
    pub(super) fn ask_for_outlines(&mut self) {
        let (settled, now) = (self.membership.configuration().settled, self.services.monotonic_ms());
        let ahead = self.heartbeats.with_totals_after(settled.saturating_add(FAR_INTERVALS));
        if ahead.len() < self.membership.committee_at(settled).threshold().witnesses() {
            (self.skipping.asked, self.skipping.outlines) = Default::default();
            return;
        }
        self.skipping.outlines.retain(|peer, _| ahead.contains(peer));
        for peer in ahead {
            if self
                .skipping
                .asked
                .get(&peer)
                .is_none_or(|(at, from)| *from != settled || now >= at + RETRY_MS)
            {
                self.skipping.asked.insert(peer, (now, settled));
                self.send([peer], AmendmentMessage::WantOutline(settled));
            }
        }
    }

    pub(super) fn take_outline(&mut self, from: PublicKey, outline: Outline) -> Result<(), DropReason> {
        if outline.adoptions.len() > OUTLINE_ADOPTIONS_MAX {
            return Err(DropReason::RefusedAmendment);
        }
        self.skipping.asked.get(&from).ok_or(DropReason::Unneeded)?;
        self.skipping.outlines.insert(from, outline);
        Ok(())
    }

    /// Settles as much as the outlines allow. The other parts hear only of the end, or they would prepare each old roster.
    pub(super) async fn skip(&mut self) {
        let Configuration { mut history, settled: before, .. } = self.membership.configuration();
        let mut settled = before;
        self.skipping.adopting.take_if(|proof| proof.summary.interval != settled);
        if self.skipping.outlines.is_empty() && self.skipping.adopting.is_none() {
            return;
        }
        while let Some(proof) =
            self.skipping.adopting.take().or_else(|| self.next_adoption(&history, settled))
        {
            if !self.note_unread(before).await {
                return;
            }
            settled = proof.summary.interval;
            let Some(longer) =
                self.adopt(&history, proof.summary.amendment.unwrap_or_default(), &proof).await
            else {
                self.skipping.adopting = Some(proof);
                break;
            };
            (history, settled) = (longer, settled + 1);
        }
        if self.skipping.adopting.is_none() && self.missing.is_none() {
            settled = settled.max(self.vouched_for(&history));
        }
        if settled > before && self.note_unread(before).await {
            tracing::info!(from = before, to = settled, "skipped ahead; those totals are fetched behind");
            self.configure(history, settled);
        }
    }

    /// Puts on the disk that totals are being skipped, or a restart would take them for read. Returns whether it could.
    async fn note_unread(&mut self, first: Interval) -> bool {
        if self.skipping.unread.is_none() {
            self.skipping.unread = self.store.mark_unread(Some(first)).await.is_ok().then_some(first);
        }
        self.skipping.unread.is_some()
    }

    /// Finds the adoption that continues the history, takes its certificate and amendments, and returns its proof.
    fn next_adoption(&mut self, history: &History, settled: Interval) -> Option<SignedSummary> {
        let head = history.next_place();
        for outline in self.skipping.outlines.values_mut() {
            let is_next = |it: &Adoption| it.certificate.motion.head == head && it.interval() >= settled;
            let Some(position) = outline.adoptions.iter().position(is_next) else { continue };
            let Adoption { proof, certificate, amendments } = outline.adoptions.remove(position);
            let interval = proof.summary.interval;
            let committee = history.committee_chain().committee_at(interval);
            if proof.summary.amendment.map(|last| Motion { interval, head, last }) != Some(certificate.motion)
                || proof.verify(committee).is_err()
                || certificate.verify(committee).is_err()
            {
                outline.adoptions.clear();
                self.services.metrics().note_drop(DropReason::RefusedAmendment);
                continue;
            }
            // Only those that the proof leads to are taken, since their rows are not checked. Any others are fetched.
            let mut next = certificate.motion.last;
            let is_adopted =
                |it: &Arc<Amendment>| std::mem::replace(&mut next, it.place().previous) == it.digest();
            amendments.into_iter().rev().take_while(is_adopted).for_each(|it| self.pending.insert(it));
            if self.pending.certificate(&certificate.motion).is_none() {
                self.pending.certificates.push(certificate);
            }
            return Some(proof);
        }
        None
    }

    /// The last interval that `f + 1` members say they have settled with just this history. Its totals are fetched as usual.
    fn vouched_for(&mut self, history: &History) -> Interval {
        let (chain, outlines) = (history.committee_chain(), &mut self.skipping.outlines);
        let is_signed = |it: &&SignedSummary| it.verify(chain.committee_at(it.summary.interval)).is_ok();
        let members = chain.newest().terms().members.iter().filter_map(|member| {
            let mut theirs = member.workers.iter().filter_map(|worker| outlines.get(&worker.link_key));
            Some(&theirs.find(|it| it.head == history.next_place())?.last)
        });
        let faults = chain.newest().threshold().faults();
        if members.clone().count() <= faults {
            return 0;
        }
        let mut claims = Vec::from_iter(members.filter(is_signed).map(|it| it.summary.interval));
        claims.sort_unstable();
        let vouched = claims.into_iter().nth_back(faults);
        vouched.inspect(|_| outlines.clear()).unwrap_or(0)
    }

    /// Reads the skipped totals that have come, and goes back if they adopted what the history lacks.
    pub(super) async fn read_skipped(&mut self) {
        let Some(first) = self.skipping.unread else { return };
        let (Configuration { history, mut settled, .. }, mut next) = (self.membership.configuration(), first);
        let archive = &self.services.clone().archive;
        while next < settled.min(first + READ_PER_PASS)
            && archive.is_published(next)
            && let Some(signed) = archive.summary(next).await
        {
            if signed.summary.amendment.is_some() && history.adoption_in(next).is_none() {
                tracing::error!(
                    interval = next,
                    "peers hid a change, so more operators lie than the committee can bear"
                );
                settled = next;
                self.configure(history.clone(), settled);
                break;
            }
            next += 1;
        }
        self.skipping.unread = Some(next).filter(|next| *next < settled);
        // A failure is harmless: the next start only reads more totals.
        if next >= settled || next / READ_PER_PASS > first / READ_PER_PASS {
            let _ = self.store.mark_unread(self.skipping.unread).await;
        }
    }

    /// Tells the other parts how far the history is known.
    pub(super) fn configure(&self, history: Arc<History>, settled: Interval) {
        self.services.archive.note_settled(settled);
        self.configuration.send_modify(|it| {
            let still_holds = settled >= it.settled && history.next_place() == it.history.next_place();
            let foreseen = if still_holds { settled.max(it.foreseen) } else { settled };
            let stuck = it.stuck.iter().copied().filter(|it| (settled..foreseen).contains(it)).collect();
            *it = Configuration { history, settled, foreseen, stuck };
        });
    }
}
