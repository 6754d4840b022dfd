//! Which of the utility's rows are signed with an overlap.

use gridsum_protocol::MeterId;
use gridsum_protocol::amendment::{Overlap, RosterChange};
use gridsum_protocol::history::History;
use gridsum_protocol::registry::Registry;
use gridsum_register::{RowChange, is_swap};
use std::collections::HashSet;

/// The meters that a row swaps, or that are in an overlap already.
pub struct Overlaps {
    /// Those whose former keys or class are to count beside the new ones.
    kept: HashSet<MeterId>,
    /// The others.
    pub at_once: HashSet<MeterId>,
}

impl Overlaps {
    pub fn of<'a>(
        rows: impl Iterator<Item = RowChange<'a>>,
        (history, registry): (&History, &Registry),
        is_at_once: impl Fn(&MeterId) -> bool,
    ) -> Self {
        let overlapping = history.overlapping_meters();
        let rows = rows.filter(|row| is_swap(registry, *row) || overlapping.contains(&row.meter()));
        let (at_once, kept) = rows.map(RowChange::meter).partition(is_at_once);
        Self { kept, at_once }
    }

    /// Puts rows together, so that none which is to hold at once shares a piece with one that overlaps.
    pub fn pack<'a>(&self, rows: impl IntoIterator<Item = RowChange<'a>>) -> Vec<RosterChange> {
        let goes_apart = |row: &RowChange| !self.kept.is_empty() && self.at_once.contains(&row.meter());
        let (apart, rest): (Vec<_>, _) = rows.into_iter().partition(goes_apart);
        [apart, rest].into_iter().flat_map(RowChange::pack).collect()
    }

    pub fn of_piece(&self, piece: &RosterChange) -> Overlap {
        match piece.enrolments().any(|(_, row)| self.kept.contains(&row.meter)) {
            true => Overlap::ForANotice,
            false => Overlap::None,
        }
    }
}
