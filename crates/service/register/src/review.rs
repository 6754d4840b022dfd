//! What waits for a person at one node. The node writes it to its data folder, and the operator's commands read it.

use crate::allowance::Ledger;
use crate::{Approval, Ceiling, RowChange};
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_os::files::Draft;
use gridsum_protocol::application::Objection;
use gridsum_protocol::cover::Rule;
use gridsum_protocol::registry::Record;
use gridsum_protocol::roster::Enrolment;
use gridsum_protocol::{Hash, MeterId, wire};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

const FILE: &str = "review";

/// The rows that wait, and how their districts stand.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Review {
    /// How many amendments the history had.
    seen: u64,
    meters_min: u32,
    coverage_min_percent: u8,
    /// In the order of the application.
    pub rows: Vec<WaitingRow>,
    /// For every district, its meters, and how many rows have counted against its allowance.
    pub districts: BTreeMap<String, (u64, u64)>,
    /// For each district that has any, how many keys were ever enrolled on the utility's word alone,
    /// with those that these rows or approved ones would bring there.
    pub unconfirmed: BTreeMap<String, u64>,
    /// How the application stands against the operator's limit on rows, which no approval lifts.
    pub ceiling: Ceiling,
    /// Why the register cannot be read, if it cannot.
    pub register_error: Option<String>,
}

/// One row that a node does not sign for by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WaitingRow {
    /// The meter.
    pub meter: MeterId,
    /// Its district, if it has ever been enrolled, and whether it still is.
    pub from: Option<(String, bool)>,
    /// Its district, class and keys to be, unless it is to be removed.
    pub to: Option<(String, Enrolment)>,
    /// Why it waits.
    pub objection: Objection,
    /// Whether the register only plans this device, which therefore measures no home yet.
    pub is_planned: bool,
    /// Whether an industrial meter is to be a household's, under the same key.
    pub lowers_class: bool,
}

impl Review {
    pub(crate) fn new(
        seen: u64,
        rule: Rule,
        rows: Vec<WaitingRow>,
        ledger: &Ledger,
        ceiling: Ceiling,
    ) -> Self {
        let spent = |name| ledger.allowances.get(name).map_or(0, |allowance| allowance.spent);
        let sizes = ledger.registry.sizes().iter();
        let districts = sizes.map(|(name, size)| ((*name).to_owned(), (*size, spent(name)))).collect();
        let Rule { meters_min, coverage_min_percent } = rule;
        let on_word = ledger.allowances.iter().filter(|(_, allowance)| allowance.unconfirmed > 0);
        let mut unconfirmed =
            BTreeMap::from_iter(on_word.map(|(name, it)| ((*name).to_owned(), it.unconfirmed)));
        for name in rows.iter().filter_map(|row| ledger.brings_word_to(row.change())) {
            *unconfirmed.entry(name.to_owned()).or_default() += 1;
        }
        Self {
            seen,
            meters_min,
            coverage_min_percent,
            rows,
            districts,
            unconfirmed,
            ceiling,
            register_error: None,
        }
    }

    /// The review in a node's data folder. There is none unless rows wait.
    pub fn read(data_dir: &Path) -> anyhow::Result<Option<Self>> {
        let path = data_dir.join(FILE);
        let read = || match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound && data_dir.is_dir() => Ok(None),
            bytes => anyhow::Ok(Some(wire::decode_versioned(&bytes?)?)),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Puts a review in a node's data folder, or removes the one that is there.
    pub fn write(review: Option<&Self>, data_dir: &Path) -> anyhow::Result<()> {
        let path = data_dir.join(FILE);
        let written = match review {
            Some(review) => {
                Draft::with(&path, 0o600, &wire::encode_versioned(review)).and_then(Draft::replace)
            }
            None => std::fs::remove_file(&path)
                .or_else(|e| (e.kind() == ErrorKind::NotFound).then_some(()).ok_or(e)),
        };
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// How many rows wait for the operator, whether for an approval or for a higher limit.
    pub fn rows_waiting(&self) -> usize {
        self.rows.len() + self.ceiling.held_back as usize
    }

    /// The committee's minimums.
    pub fn rule(&self) -> Rule {
        Rule { meters_min: self.meters_min, coverage_min_percent: self.coverage_min_percent }
    }

    /// Names the rows and the figures of their districts, so that a person approves only what was shown.
    pub fn fingerprint(&self) -> Hash {
        let named = self.rows.iter().flat_map(WaitingRow::districts);
        let figures: BTreeMap<_, _> = named.map(|name| (name, self.districts.get(name))).collect();
        wire::digest("gridsum/1 review", &(&self.rows, figures))
    }

    /// The approval of all its rows.
    pub fn approval(&self) -> Approval {
        let mut planned = Vec::from_iter(self.rows.iter().filter(|row| row.is_planned).map(|row| row.meter));
        planned.sort_unstable();
        Approval { seen: self.seen, rows: RowChange::pack(self.rows.iter().map(WaitingRow::change)), planned }
    }
}

impl WaitingRow {
    pub(crate) fn new(
        row: RowChange,
        record: Option<Record>,
        objection: Objection,
        is_planned: bool,
    ) -> Self {
        let from = record.map(|record| (record.district.to_owned(), record.row.is_some()));
        let to = match row {
            RowChange::Remove(_) => None,
            RowChange::Enrol(district, enrolment) => Some((district.to_owned(), *enrolment)),
        };
        let lowers_class = row.lowers_class(record.and_then(|record| record.row));
        Self { meter: row.meter(), from, to, objection, is_planned, lowers_class }
    }

    fn change(&self) -> RowChange<'_> {
        self.to.as_ref().map_or(RowChange::Remove(self.meter), |(name, row)| RowChange::Enrol(name, row))
    }

    fn districts(&self) -> impl Iterator<Item = &str> {
        self.from.iter().map(|(name, _)| name.as_str()).chain(self.change().district())
    }
}
