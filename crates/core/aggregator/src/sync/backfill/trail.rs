//! Fetching one branch, newest batch first, since only the head is vouched for.

use super::turns::Turns;
use crate::Uptime;
use crate::message::{Message, page};
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Operator, Threshold};
use std::collections::BTreeSet;

/// The missing part of a branch that seals reach.
pub(super) struct Trail {
    pub author: Operator,
    /// The newest missing batch.
    pub head: Head,
    /// The seals that wait for it.
    pub seals: BTreeSet<Head>,
    turns: Turns,
    /// The oldest page that the present sources have been asked for, and the `after` that went with it.
    asked: Option<(u64, u32)>,
}

impl Trail {
    pub fn new(author: Operator, head: Head, seal: Head, sealer: Operator) -> Self {
        Self { author, head, seals: [seal].into(), turns: Turns::new(sealer), asked: None }
    }

    pub fn is_new(&self) -> bool {
        self.asked.is_none()
    }

    /// Joins a trail that has come to the same batch, and returns whether it had. The one that has asked further leads.
    pub fn absorb(&mut self, other: &mut Self) -> bool {
        if (self.author, self.head) != (other.author, other.head) {
            return false;
        }
        if other.oldest_asked() < self.oldest_asked() {
            std::mem::swap(self, other);
        }
        self.seals.append(&mut other.seals);
        self.turns.add_holders(&other.turns);
        true
    }

    /// Turns to other sources, if it is time to.
    pub fn review(&mut self, now: Uptime, turn_ms: u64, me: Operator, threshold: Threshold) {
        if self.turns.hand_over(now, turn_ms, page(&self.head), me, threshold) {
            self.asked = None;
        }
    }

    /// The requests that keep enough pages on their way.
    pub fn requests(&mut self, me: Operator, followed: Head) -> Vec<(Operator, Message)> {
        let (head, newest) = (self.head, page(&self.head));
        let base = if head.batches > followed.batches { followed } else { Head::default() };
        let oldest = (newest + 1).saturating_sub(self.turns.window(newest)).max(page(&base).min(newest));
        // A fork shows only when the trail gets to the followed length, and then its page is needed in full.
        self.asked.take_if(|(_, after)| *after > base.batches);
        let end = self.oldest_asked().min(newest + 1);
        if oldest >= end {
            return Vec::new();
        }
        self.asked = Some((oldest, base.batches));
        let request = |page| Message::Backfill { head, after: base.batches, skip: (newest - page) as u8 };
        let sources = self.turns.sources().filter(|&source| source != me);
        sources.flat_map(|source| (oldest..end).rev().map(move |page| (source, request(page)))).collect()
    }

    fn oldest_asked(&self) -> u64 {
        self.asked.map_or(u64::MAX, |(page, _)| page)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::RUN_ENTRIES_MAX;

    /// As many as a lane of two million meters can have.
    const PAGES: u32 = 244;
    const ROUND_TRIP_MS: u64 = 80;
    const NEVER: u64 = 1 << 40;

    fn head_on(page: u32) -> Head {
        Head { batches: page, entries: page * (RUN_ENTRIES_MAX as u32 - 128), ..Head::default() }
    }

    /// Operator 1 traces a branch. Its link takes `link_ms` for a page, and each peer takes `peer_ms`.
    /// Returns how long that took, and how many pages crossed the link.
    fn trace(holders: &[u8], link_ms: u64, peer_ms: impl Fn(u8) -> u64) -> (u64, u32) {
        let (me, threshold) = (Operator(1), Threshold::new(7).unwrap());
        let start = |holder| Trail::new(Operator(7), head_on(PAGES), Head::default(), Operator(holder));
        let mut trail = start(holders[0]);
        holders[1..].iter().for_each(|&holder| assert!(trail.absorb(&mut start(holder))));
        let (mut peers_free, mut link_free, mut crossed) = ([0; 7], 0, 0);
        let (mut sent, mut crossing) = (Vec::new(), Vec::new());
        let is_done = |&now: &u64| {
            for (_, page) in sent.extract_if(.., |(due, _)| *due <= now) {
                link_free = now.max(link_free) + link_ms;
                crossing.push((link_free, page));
            }
            for (_, page) in crossing.extract_if(.., |(due, _)| *due <= now) {
                crossed += 1;
                trail.head = if page == trail.head.batches { head_on(page - 1) } else { trail.head };
            }
            trail.review(Uptime(now), 500, me, threshold);
            for (peer, request) in trail.requests(me, head_on(0)) {
                let Message::Backfill { head, skip, .. } = request else { continue };
                let free = &mut peers_free[peer.index()];
                *free = (now + ROUND_TRIP_MS).max(*free) + peer_ms(peer.0);
                sent.extend((head.batches > skip.into()).then(|| (*free, head.batches - u32::from(skip))));
            }
            trail.head.batches == 0
        };
        ((0..600_000).find(is_done).expect("the trail ends"), crossed)
    }

    #[test]
    fn a_branch_that_four_have_sealed_crosses_the_link_about_once_and_keeps_it_busy() {
        for link_ms in [16, 60, 150, 1_000] {
            let (ms, pages) = trace(&[2, 3, 4, 5], link_ms, |_| 0);
            assert!(pages <= PAGES * 5 / 4 && ms <= u64::from(PAGES) * link_ms * 3 / 2, "{ms} {pages}");
        }
    }

    #[test]
    fn liars_that_dawdle_at_any_pace_cannot_triple_the_time() {
        let (honest_ms, _) = trace(&[2, 3, 4], 4, |_| 0);
        for pace_ms in (10..60).chain([100, 400, NEVER]) {
            for liars in [[2, 3], [2, 4], [3, 4]] {
                let (ms, _) = trace(&[2, 3, 4], 4, |peer| if liars.contains(&peer) { pace_ms } else { 0 });
                assert!(ms <= 3 * honest_ms, "{ms} against {honest_ms}, at {pace_ms} from {liars:?}");
            }
        }
    }

    #[test]
    fn a_branch_that_its_sealer_withholds_comes_from_whoever_has_it() {
        for source in 2..=6 {
            let (ms, _) = trace(&[7], 4, |peer| if peer == source { 0 } else { NEVER });
            assert!(ms <= 8_000, "{ms} from {source}");
        }
    }
}
