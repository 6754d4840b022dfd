//! Finding the reports that this operator has passed and no longer has, so that its lane can declare them lost.
//!
//! Peers wait for each pass to settle, which takes the report. If the only copy is gone, they would wait for ever.
//! But a declaration lets them seal without the report, so it is made only after a wait in which any peer that
//! mentions the report is asked for it.

use crate::params::LOSS_REVIEW_MS;
use crate::reports::Key;
use crate::{Context, Table, Uptime};
use gridsum_protocol::OperatorSet;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Losses {
    /// When the present wait began.
    waiting_since: Option<Uptime>,
    /// Whether other rounds have held up this one's fetching during that wait.
    was_held_up: bool,
    /// Whether a wait has had to be repeated for that reason. The round is then held back from no peer any more.
    pub is_urgent: bool,
    /// When [`Self::further_holders`] looks next, and whom it has named so far.
    next_search: Uptime,
    asked: BTreeMap<Key, OperatorSet>,
}

impl Losses {
    /// Starts the wait again, because another report has just been found to be gone.
    pub fn postpone(&mut self) {
        self.waiting_since = None;
    }

    /// Notes that the holders may not have been asked, or their replies not checked, for the sake of another round.
    pub fn note_held_up(&mut self) {
        self.was_held_up = true;
    }

    /// The peers to ask for a lost report, though their lanes mention only its rival. Each is named once.
    ///
    /// Those that have fetched both reports take the meter for settled. This operator can do so only with both too.
    pub fn further_holders(&mut self, table: &Table, cx: &Context) -> Vec<(Key, OperatorSet)> {
        if cx.now() < self.next_search {
            return Vec::new();
        }
        self.next_search = cx.now() + LOSS_REVIEW_MS;
        let is_lost = |&key: &Key| table[key].passes.contains(cx.me) && !table[key].is_stored();
        let lost = table.meters_with_rivals().filter_map(|slot| table.keys_of(slot).find(is_lost));
        let holders = |key: Key| {
            let asked = self.asked.entry(key).or_insert_with(|| table[key].attesters());
            let attesters = table.of(table.slot(key)).flat_map(|it| it.attesters().iter());
            let further: OperatorSet = attesters.filter(|peer| !asked.contains(*peer)).collect();
            further.iter().for_each(|peer| asked.insert(peer));
            (key, further)
        };
        lost.map(holders).collect()
    }

    /// The declarations that are due, if any. The caller's lane has ended, and it adds these to it.
    pub fn review(&mut self, table: &Table, cx: &mut Context) -> Vec<Body> {
        if cx.now() < *self.waiting_since.get_or_insert(cx.now()) + LOSS_REVIEW_MS {
            return Vec::new();
        }
        self.waiting_since = None;
        let is_lost = |&key: &Key| {
            let it = &table[key];
            it.passes.contains(cx.me)
                && !it.is_stored()
                && !it.is_certified(cx.threshold)
                && table.may_fail_or_lose(cx.me, table.slot(key))
        };
        let lost: Vec<_> = table.keys().filter(is_lost).map(|key| table.slot(key)).collect();
        if std::mem::take(&mut self.was_held_up) {
            self.is_urgent |= !lost.is_empty();
            return Vec::new();
        }
        cx.counters.declared_lost += lost.len() as u64;
        lost.chunks(BATCH_ENTRIES_MAX).map(|slots| Body::Lost(slots.to_vec())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{METERS, context, entry};

    #[test]
    fn each_report_that_is_found_to_be_gone_starts_the_wait_again() {
        let (mut losses, mut table, mut cx) = (Losses::default(), Table::new(METERS), context());
        let key = table.intern(&entry(3, 1));
        table[key].passes.insert(cx.me);
        losses.review(&table, &mut cx);
        losses.postpone();
        let declared = [1_000, 999 + LOSS_REVIEW_MS, 1_000 + LOSS_REVIEW_MS].map(|now| {
            cx.clock.set(now);
            losses.review(&table, &mut cx)
        });
        assert_eq!((declared, cx.counters.declared_lost), ([vec![], vec![], vec![Body::Lost(vec![3])]], 1));
    }

    #[test]
    fn a_round_that_was_held_up_waits_once_more_and_is_then_held_back_by_none() {
        let (mut losses, mut table, mut cx) = (Losses::default(), Table::new(METERS), context());
        let key = table.intern(&entry(3, 1));
        table[key].passes.insert(cx.me);
        losses.note_held_up();
        let declared = [0, LOSS_REVIEW_MS, LOSS_REVIEW_MS, 2 * LOSS_REVIEW_MS].map(|now| {
            cx.clock.set(now);
            (losses.review(&table, &mut cx).len(), losses.is_urgent)
        });
        assert_eq!(declared, [(0, false), (0, true), (0, true), (1, true)]);
    }
}
