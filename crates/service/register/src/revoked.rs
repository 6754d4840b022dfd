//! Keys that were ended with no overlap, as stolen ones are.
//!
//! A register may still have such a key, and so may an old file of the utility's. Together they must not bring it back.

use crate::RowChange;
use gridsum_crypto::Point;
use gridsum_protocol::MeterId;
use gridsum_protocol::amendment::{Change, Overlap};
use gridsum_protocol::registry::Registry;
use std::collections::HashMap;

/// Those of each meter that has any.
pub(crate) struct RevokedKeys(HashMap<MeterId, Keys>);

#[derive(Default)]
struct Keys {
    /// The last that was enrolled, even if the meter has been removed since.
    last: Option<Point>,
    /// The one that it replaced.
    former: Option<Point>,
    revoked: Vec<Point>,
}

impl RevokedKeys {
    /// `overlaps` has that of each adopted change.
    pub fn replay(registry: &Registry, adopted: &[&Change], overlaps: &[Overlap]) -> Self {
        let mut all = HashMap::new();
        for (change, overlap) in adopted.iter().zip(overlaps) {
            let Change::Roster(rows) = change else { continue };
            for (_, row) in rows.enrolments() {
                let first = || registry.find_first(row.meter).and_then(|it| it.row).map(|it| it.signing_key);
                let keys = all.entry(row.meter).or_insert_with(|| Keys { last: first(), ..Keys::default() });
                keys.note(row.signing_key, *overlap);
            }
        }
        all.retain(|_, keys| !keys.revoked.is_empty());
        Self(all)
    }

    /// Whether a row enrols one of them.
    pub fn has(&self, row: RowChange) -> bool {
        let RowChange::Enrol(_, row) = row else { return false };
        self.0.get(&row.meter).is_some_and(|keys| keys.revoked.contains(&row.signing_key))
    }
}

impl Keys {
    fn note(&mut self, key: Point, overlap: Overlap) {
        // A row without an overlap also ends the one that its meter is in.
        let ended = [self.former, self.last].into_iter().flatten().filter(|_| overlap == Overlap::None);
        self.revoked.retain(|it| !ended.clone().any(|ended| ended == *it));
        self.revoked.extend(ended);
        self.revoked.retain(|it| *it != key);
        if self.last != Some(key) {
            self.former = self.last.replace(key);
        }
    }
}
