//! Fetching one branch, newest batch first, since only the head is vouched for.
//!
//! A liar's branch can run to hundreds of pages. Asking everyone would fill a narrow link with copies, and asking
//! one peer would let a liar set the pace. So sources take turns, and a turn is renewed only for one that keeps up
//! with the best that has been seen.

use crate::message::{Message, TRACE_PAGES_MAX, page};
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Operator, OperatorSet, Threshold, UnixMs};
use std::collections::BTreeSet;

/// A few batches can straddle two pages, and should take one round trip.
const PAGES_MIN: u64 = 2;

/// The missing part of a branch that seals reach.
pub(super) struct Trail {
    pub author: Operator,
    /// The newest missing batch.
    pub head: Head,
    /// The seals that wait for it, and their authors. Those have it, unless they lie.
    pub seals: BTreeSet<Head>,
    holders: OperatorSet,
    /// Whose turn it is: a holder, and another peer too while all holders may be liars.
    holder: Operator,
    other: Option<Operator>,
    /// When the turn began, and on which page.
    turn: Option<(UnixMs, u64)>,
    /// How often the turn has been passed on among these holders.
    handovers: usize,
    /// The most pages that a turn has lately brought.
    best: u64,
    /// The oldest page that the present sources have been asked for, and the `after` that went with it.
    asked: Option<(u64, u32)>,
}

impl Trail {
    pub fn new(author: Operator, head: Head, seal: Head, sealer: Operator) -> Self {
        Self {
            author,
            head,
            seals: [seal].into(),
            holders: [sealer].into_iter().collect(),
            holder: sealer,
            other: None,
            turn: None,
            handovers: 0,
            best: 0,
            asked: None,
        }
    }

    pub fn is_new(&self) -> bool {
        self.turn.is_none()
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
        self.handovers = if other.holders.0 & !self.holders.0 == 0 { self.handovers } else { 0 };
        self.holders.0 |= other.holders.0;
        true
    }

    /// Ends the turn if its time is up, and decides who has the next.
    pub fn review(&mut self, now: UnixMs, turn_ms: u64, me: Operator, threshold: Threshold) {
        let fresh = (now, page(&self.head));
        if now < self.turn.get_or_insert(fresh).0 + turn_ms {
            return;
        }
        let gain = self.gain();
        self.turn = Some(fresh);
        // Old records fade, or a link that had slowed down would change its source for ever.
        self.best = gain.max(self.best * 7 / 8);
        // The best means something only once an honest source has surely had a turn.
        let is_vouched = self.holders.len() >= threshold.witnesses();
        let trials = if is_vouched { threshold.faults() } else { threshold.size() - 1 };
        if self.handovers >= trials && 2 * gain > self.best {
            return;
        }
        let peers = || threshold.operators().filter(|&peer| peer != me);
        let holders = peers().filter(|&peer| self.holders.contains(peer));
        self.holder = next(holders, self.holder).unwrap_or(self.holder);
        let others = peers().filter(|&peer| !is_vouched && !self.holders.contains(peer));
        self.other = next(others, self.other.unwrap_or(self.holder));
        self.handovers += 1;
        self.asked = None;
    }

    /// Keeps some pages on their way: the more, the faster they have been coming.
    pub fn requests(&mut self, me: Operator, followed: Head) -> Vec<(Operator, Message)> {
        let (head, newest) = (self.head, page(&self.head));
        let base = if head.batches > followed.batches { followed } else { Head::default() };
        let window = (PAGES_MIN + self.best.max(self.gain()) / 2).min(TRACE_PAGES_MAX.into());
        let oldest = newest.saturating_sub(window - 1).max(page(&base).min(newest));
        // A fork shows only when the trail gets to the followed length, and then its page is needed in full.
        let asked = self.asked.filter(|&(_, after)| after <= base.batches);
        let end = asked.map_or(u64::MAX, |(page, _)| page).min(newest + 1);
        if oldest >= end {
            return Vec::new();
        }
        self.asked = Some((oldest, base.batches));
        let request = |page| Message::Trace { head, after: base.batches, skip: (newest - page) as u8 };
        let sources = [self.holder].into_iter().chain(self.other).filter(|&source| source != me);
        sources.flat_map(|source| (oldest..end).rev().map(move |page| (source, request(page)))).collect()
    }

    fn oldest_asked(&self) -> u64 {
        self.asked.map_or(u64::MAX, |(page, _)| page)
    }

    /// How many pages this turn has brought.
    fn gain(&self) -> u64 {
        self.turn.map_or(0, |(_, first)| first.saturating_sub(page(&self.head)))
    }
}

/// Who comes after `last`, going round.
fn next(operators: impl Iterator<Item = Operator>, last: Operator) -> Option<Operator> {
    operators.min_by_key(|&operator| (operator <= last, operator))
}
