//! In which intervals the utility hands its rows in.
//!
//! Nodes sign for rows only while few adopted changes have yet to hold, and the end of an overlap and a handover count
//! too. So dated rows compete for *turns*. Swaps are exempt, and choose first, since only they lose readings both early and
//! late. A new meter that gets no turn of its own goes with an earlier one, which loses nothing. A removal or a move is never
//! early.

use crate::Situation;
use gridsum_protocol::Interval;
use gridsum_protocol::history::COMING_TERMS_MAX;
use std::collections::{BTreeMap, BTreeSet};

/// From which interval a row is to hold, by what it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    Swap(Interval),
    Addition(Interval),
    Other(Interval),
    Undated,
}

/// The turn of each need.
pub(crate) fn allot(needs: &BTreeSet<Need>, at: &Situation) -> BTreeMap<Need, Interval> {
    let (mut turns, mut allotted) = (Turns { at, planned: BTreeMap::new() }, BTreeMap::new());
    let before = |date: Interval, lead: u64| date.saturating_sub(at.notice).saturating_sub(lead).max(at.now);
    let lead = at.swap_lead();
    // Turns that are this far apart never run out.
    let spacing = at.notice.div_ceil(COMING_TERMS_MAX as u64);
    let backwards = |date, lead| (before(date, at.notice)..=before(date, lead)).rev();
    for &need in needs {
        match need {
            Need::Swap(date) => {
                let shared =
                    turns.last_among(before(date, (lead + spacing - 1).min(at.notice)), before(date, lead));
                let own = (before(date, lead)..=before(date, 0)).chain(backwards(date, lead));
                allotted.insert(need, turns.take(shared.into_iter().chain(own), before(date, 0), true));
            }
            Need::Addition(date) if turns.last_among(before(date, at.notice), before(date, 0)).is_none() => {
                turns.take(backwards(date, 0), before(date, 0), false);
            }
            Need::Other(date) => _ = allotted.insert(need, turns.take([], before(date, 0), false)),
            _ => {}
        }
    }
    for &need in needs {
        match need {
            Need::Addition(date) => {
                allotted.insert(need, turns.take(backwards(date, 0), before(date, 0), false))
            }
            // With nothing to keep a turn for, and no later plan, rows can wait at the nodes for the next.
            Need::Undated if needs.len() == 1 && !at.is_followed => allotted.insert(need, at.now),
            Need::Undated => allotted.insert(need, turns.take([], at.now, false)),
            _ => None,
        };
    }
    allotted
}

struct Turns<'a> {
    at: &'a Situation<'a>,
    /// Each with whether it has swaps.
    planned: BTreeMap<Interval, bool>,
}

impl Turns<'_> {
    fn last_among(&self, first: Interval, last: Interval) -> Option<Interval> {
        self.planned.range(first..=last).next_back().map(|(turn, _)| *turn)
    }

    /// The first of the `wanted` that can be had, or else the first from `otherwise` on.
    fn take(
        &mut self,
        wanted: impl IntoIterator<Item = Interval>,
        otherwise: Interval,
        has_swaps: bool,
    ) -> Interval {
        let mut all = wanted.into_iter().chain(otherwise..Interval::MAX);
        all.find(|turn| self.planned.contains_key(turn) || self.add(*turn, has_swaps))
            .unwrap_or(Interval::MAX)
    }

    /// Plans a turn, unless nodes would then not sign in it, or in another that is planned.
    fn add(&mut self, turn: Interval, has_swaps: bool) -> bool {
        // A handover goes before rows. One that is overdue may never come, and must hold up none.
        if self.at.handover_due == Some(turn) {
            return false;
        }
        self.planned.insert(turn, has_swaps);
        let mut affected = self.planned.range(turn..=turn.saturating_add(self.at.notice.saturating_mul(2)));
        let fits = has_swaps || affected.all(|(turn, _)| self.coming_terms(*turn) < COMING_TERMS_MAX);
        if !fits {
            self.planned.remove(&turn);
        }
        fits
    }

    /// How many changes will have been adopted before a turn, and not yet hold in it.
    fn coming_terms(&self, turn: Interval) -> usize {
        let Situation { adopted_in, overlaps_end_due, handover_due, now, notice, .. } = *self.at;
        let near = self.planned.range(turn.saturating_sub(notice.saturating_mul(2))..turn);
        let swaps = near.clone().filter(|(_, has_swaps)| **has_swaps).map(|(it, _)| *it);
        // The totals of the interval before this one may still be to come.
        let ends = overlaps_end_due.map(|due| due.max(now.saturating_sub(1)));
        let ends = ends.into_iter().chain(swaps.clone().map(|it| it.saturating_add(notice)));
        let is_needed = |end: &Interval| {
            !self.planned.contains_key(end) && !swaps.clone().any(|it| it < *end && *end - it < notice)
        };
        let others = ends.filter(is_needed).chain(handover_due.map(|due| due.max(now)));
        let all = adopted_in.iter().copied().chain(near.map(|(it, _)| *it)).chain(others);
        all.filter(|it| *it < turn && turn - it < notice).count()
    }
}
