//! What the utility is told of its rows before they are handed in.

use anyhow::ensure;
use gridsum_protocol::amendment::{Change, RosterChange};
use gridsum_protocol::cover::{Count, Rule};
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{DISTRICTS_MAX, METERS_MAX, RosterError};
use gridsum_protocol::row::nearest_district;
use gridsum_register::RowChange;
use std::collections::BTreeSet;

/// Each is compared with every known name.
const NEW_DISTRICTS_NAMED_MAX: usize = 50;

/// How many meters a change affects in each way.
#[derive(Default, serde::Serialize)]
pub struct Tally {
    added: usize,
    removed: usize,
    moved: usize,
    reclassed: usize,
    rekeyed: usize,
    #[serde(skip_serializing_if = "is_zero")]
    overlaps_ended: usize,
    /// The rows that are kept from earlier changes.
    #[serde(skip_serializing_if = "is_zero")]
    pub still_waiting: usize,
}

impl Tally {
    /// Each row must change something, or end an overlap.
    pub fn of<'a>(registry: &Registry, rows: impl IntoIterator<Item = RowChange<'a>>) -> Self {
        let mut tally = Self::default();
        for row in rows {
            match (row, registry.find(row.meter()).map(|old| (old.district, old.row))) {
                (RowChange::Remove(_), _) => tally.removed += 1,
                _ if row.is_met(registry) => tally.overlaps_ended += 1,
                (RowChange::Enrol(to, _), Some((from, _))) if from != to => tally.moved += 1,
                (RowChange::Enrol(_, new), Some((_, Some(old)))) => {
                    tally.reclassed += usize::from(old.class != new.class);
                    tally.rekeyed += usize::from(
                        (old.signing_key, old.exchange_key) != (new.signing_key, new.exchange_key),
                    );
                }
                (RowChange::Enrol(..), _) => tally.added += 1,
            }
        }
        tally
    }

    /// The tally, the size that the roster would have with these pieces, and warnings of likely slips.
    pub fn forecast(&self, before: &Registry, pieces: &[RosterChange], rule: Rule) -> anyhow::Result<String> {
        let changes = Vec::from_iter(pieces.iter().cloned().map(Change::Roster));
        let mut after = before.clone();
        changes.iter().for_each(|change| after.apply(change));
        let meters: u64 = after.sizes().values().sum();
        ensure!(meters <= METERS_MAX as u64 && after.sizes().len() <= DISTRICTS_MAX, RosterError::TooLarge);
        let mut text = format!("{self}. The roster will have {meters} meters.");
        let new = Vec::from_iter(after.sizes().keys().filter(|name| !before.sizes().contains_key(*name)));
        for name in new.iter().take(NEW_DISTRICTS_NAMED_MAX) {
            let guess = nearest_district(name, before.sizes().keys().copied());
            let guess = guess.map(|near| format!("; is it {near:?}?")).unwrap_or_default();
            text += &format!("\nwarning: {name:?} would be a new district{guess}");
        }
        if let Some(more @ 1..) = new.len().checked_sub(NEW_DISTRICTS_NAMED_MAX) {
            text += &format!("\nwarning: and so would {more} more");
        }
        for name in without_cover(rule, &after).difference(&without_cover(rule, before)) {
            text += &format!("\nwarning: {name:?} would be in no total, however many of its meters report");
        }
        Ok(text)
    }
}

/// The districts whose meters would be in no total even if all of them reported.
fn without_cover<'a>(rule: Rule, registry: &Registry<'a>) -> BTreeSet<&'a str> {
    let counts = registry.sizes().values().map(|&enrolled| Count { enrolled, counted: 0 }.at_best());
    let fates = registry.sizes().keys().zip(rule.apply(counts).fates);
    fates.filter(|(_, fate)| !fate.is_in_system_total()).map(|(name, _)| *name).collect()
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { added, removed, moved, reclassed, rekeyed, overlaps_ended, still_waiting } = self;
        write!(f, "{added} added, {removed} removed, {moved} moved, ")?;
        write!(f, "{reclassed} in another class, {rekeyed} with new keys")?;
        if *overlaps_ended > 0 {
            write!(f, ", {overlaps_ended} whose overlap ends")?;
        }
        if *still_waiting > 0 {
            write!(f, ", and {still_waiting} row(s) that still wait from earlier changes")?;
        }
        Ok(())
    }
}
