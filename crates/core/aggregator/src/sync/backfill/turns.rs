//! Whom to ask for a branch, and for how much at a time.
//!
//! A liar's branch can run to hundreds of pages. Asking everyone would fill a narrow link with copies, and asking
//! one peer would let a liar set the pace. So sources take turns, and a turn is renewed only for one that keeps up
//! with the best that has been seen.

use crate::Uptime;
use crate::message::BACKFILL_PAGES_MAX;
use gridsum_protocol::{Operator, OperatorSet, Threshold};

/// A few batches can straddle two pages, and should take one round trip.
const PAGES_MIN: u64 = 2;
const EXTRA_MS_MAX: u64 = 15_000;

/// Progress is measured by the page of the newest missing batch, which falls.
pub(super) struct Turns {
    /// The authors of the seals that reach the branch. They have it, unless they lie.
    holders: OperatorSet,
    /// Whose turn it is: a holder, and another peer too while all holders may be liars.
    holder: Operator,
    other: Option<Operator>,
    /// When the turn began, and on which page.
    start: Option<(Uptime, u64)>,
    /// How often the turn has been passed on among these holders, and whether any page has come since.
    handovers: usize,
    has_moved: bool,
    /// How many turns in a row have brought nothing.
    barren: usize,
    /// How much longer than the first a turn now is.
    extra_ms: u64,
    /// The most pages that a turn has lately brought.
    best: u64,
}

impl Turns {
    pub fn new(holder: Operator) -> Self {
        let holders = [holder].into_iter().collect();
        Self {
            holders,
            holder,
            other: None,
            start: None,
            handovers: 0,
            has_moved: false,
            barren: 0,
            extra_ms: 0,
            best: 0,
        }
    }

    pub fn add_holders(&mut self, other: &Self) {
        if other.holders.iter().any(|holder| !self.holders.contains(holder)) {
            self.holders.0 |= other.holders.0;
            // Liars that sealed early may have stretched the turns, to sit them out now.
            (self.handovers, self.extra_ms) = (0, 0);
        }
    }

    pub fn sources(&self) -> impl Iterator<Item = Operator> + use<> {
        [self.holder].into_iter().chain(self.other)
    }

    /// How many pages to keep on their way: about half a turn's worth, since a handover wastes them.
    pub fn window(&self, page: u64) -> u64 {
        (PAGES_MIN + self.best.max(self.gain(page)) / 2).min(BACKFILL_PAGES_MAX.into())
    }

    /// Ends the turn if its time is up. Returns whether the next one is somebody else's.
    pub fn hand_over(
        &mut self,
        now: Uptime,
        turn_ms: u64,
        page: u64,
        me: Operator,
        threshold: Threshold,
    ) -> bool {
        if now < self.start.get_or_insert((now, page)).0 + turn_ms + self.extra_ms {
            return false;
        }
        let gain = self.gain(page);
        self.start = Some((now, page));
        self.best = self.best.max(gain);
        self.has_moved |= gain > 0;
        self.barren = if gain == 0 { self.barren + 1 } else { 0 };
        // The best means something only once an honest source has surely had a turn.
        let is_vouched = self.holders.len() >= threshold.witnesses();
        let is_tried = self.handovers >= if is_vouched { threshold.faults() } else { threshold.size() - 1 };
        if is_tried && 3 * gain > 2 * self.best {
            return false;
        }
        // On a link too slow for the turns, each would only add copies of what is still on its way.
        if std::mem::take(&mut self.has_moved) && is_tried {
            self.extra_ms = (self.extra_ms * 3 / 2 + turn_ms / 4).min(EXTRA_MS_MAX);
        }
        // The record fades, in case the link has slowed. Only here, or a liar could slow down along with it.
        self.best = self.best * 7 / 8;
        self.handovers += 1;
        let peers = || threshold.operators().filter(|&peer| peer != me);
        let holders = peers().filter(|&peer| self.holders.contains(peer));
        self.holder = next(holders, self.holder).unwrap_or(self.holder);
        // Even an honest holder may have lost its disk since it sealed.
        let is_doubted = !is_vouched || self.barren > threshold.size();
        let others = peers().filter(|&peer| is_doubted && !self.holders.contains(peer));
        self.other = next(others, self.other.unwrap_or(self.holder));
        true
    }

    fn gain(&self, page: u64) -> u64 {
        self.start.map_or(0, |(_, first)| first.saturating_sub(page))
    }
}

/// Who comes after `last`, going round.
fn next(operators: impl Iterator<Item = Operator>, last: Operator) -> Option<Operator> {
    operators.min_by_key(|&operator| (operator <= last, operator))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_that_seals_early_cannot_save_up_a_long_turn() {
        let (me, threshold, liar) = (Operator(1), Threshold::new(7).unwrap(), Operator(7));
        let (mut turns, mut page) = (Turns::new(liar), 244);
        // It gives a few pages, ever fewer, until the turn is long.
        let mut gifts = [20].into_iter().chain([1; 10]);
        let has_long_turn = |&now: &u64| {
            if turns.hand_over(Uptime(now), 500, page, me, threshold) && turns.handovers >= threshold.size() {
                let Some(pages) = gifts.next() else { return true };
                page -= pages;
            }
            false
        };
        let sealed_at = (0..60_000).find(has_long_turn).expect("that takes less than a minute");
        (2..=5).for_each(|honest| turns.add_holders(&Turns::new(Operator(honest))));
        let wait_ms = (0..).find(|ms| turns.hand_over(Uptime(sealed_at + ms), 500, page, me, threshold));
        assert_eq!(wait_ms, Some(500));
    }
}
