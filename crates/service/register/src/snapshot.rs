//! The register as it was last read, and what it disowns under each roster that rounds may have.
//!
//! A node learns of rosters in its own time, and may not be able to read its register when it does. So it keeps the register,
//! and holds each roster against that.

use crate::disowned::ByDistrict;
use crate::{Register, RosterCheck, RowChange, is_mass_disowning};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::amendment::Change;
use gridsum_protocol::history::History;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{Enrolment, Roster};
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{Interval, MeterId};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

/// One reading of a register.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// What it said.
    pub register: Arc<Register>,
    /// How many amendments had been adopted by then. A node that is catching up does not know yet.
    pub seen: Option<u64>,
    /// What it disowns in the terms that were last checked, each by its first interval.
    pub terms: BTreeMap<Interval, TermCheck>,
}

/// How one term's roster stands against a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermCheck {
    /// How many meters the roster has.
    enrolled: u64,
    /// Those that give no cover, for their own rows or for former ones that still count.
    pub disowned: Arc<ByDistrict>,
}

impl TermCheck {
    /// Whether so many are disowned beside the `accepted` ones that a person must answer.
    pub fn is_mass(&self, accepted: &ByDistrict) -> bool {
        is_mass_disowning(accepted, &self.disowned, self.enrolled)
    }
}

impl Snapshot {
    /// One that has yet to be held against any roster.
    pub fn new(register: Arc<Register>, seen: Option<u64>) -> Self {
        Self { register, seen, terms: BTreeMap::new() }
    }

    /// Works out these terms in place of the last. Returns how the newest roster stands, for the operator.
    pub fn check(&mut self, history: &History, first: &Roster, terms: &BTreeSet<Interval>) -> RosterCheck {
        let rule = history.committee_chain().newest().terms().rule();
        let newest = RosterCheck::of(&history.registry(first, u64::MAX), &self.register, rule);
        self.terms =
            terms.iter().map(|term| (*term, self.check_term(history, first, *term, &newest))).collect();
        newest
    }

    fn check_term(
        &self,
        history: &History,
        first: &Roster,
        term: Interval,
        newest: &RosterCheck,
    ) -> TermCheck {
        let (count, oldest) = (in_force(history, term), history.former_term(term).unwrap_or(term));
        let registry = history.registry(first, count);
        // Every other meter stands as it does in the newest roster, unless a second name counts only there.
        let changed =
            BTreeSet::from_iter(rows_since(history, in_force(history, oldest)).map(RowChange::meter));
        let former = (oldest != term).then(|| {
            let before = history.registry(first, in_force(history, oldest));
            history.former_rows(term, &rows_of(&changed, &before), &rows_of(&changed, &registry))
        });
        let later = self.seen.filter(|seen| *seen < count).map(|seen| LaterRows::new(history, first, seen));
        let disowns = |district, row: &Enrolment| {
            self.register.disowns_among(registry.sizes(), district, row)
                && !later.as_ref().is_some_and(|later| later.spares(row, &self.register))
        };
        let mut disowned = BTreeMap::<_, BTreeSet<_>>::new();
        let has_both = |pair: [&str; 2]| pair.iter().all(|name| registry.sizes().contains_key(name));
        let rule = history.committee_chain().newest().terms().rule();
        let whole =
            self.register.pairs().any(has_both).then(|| RosterCheck::of(&registry, &self.register, rule));
        for meter in whole.as_ref().unwrap_or(newest).discounts().values().flatten().chain(&changed) {
            let Some((district, row)) = registry.find(*meter).and_then(|it| Some((it.district, it.row?)))
            else {
                continue;
            };
            // A former row's reports count in the present district.
            let former = former.as_ref().and_then(|former| former.row(*meter));
            if [row].into_iter().chain(former).any(|row| disowns(district, row)) {
                disowned.entry(district).or_default().insert(*meter);
            }
        }
        let disowned = disowned.into_iter().map(|(name, meters)| (name.to_owned(), meters)).collect();
        TermCheck { enrolled: registry.sizes().values().sum(), disowned: Arc::new(disowned) }
    }
}

/// What was adopted after the register was read.
struct LaterRows<'a> {
    /// The roster as it then was.
    then: Registry<'a>,
    /// Each meter that has been enrolled since, with the signing key that it was given.
    keys: HashSet<(MeterId, [u8; 32])>,
}

impl<'a> LaterRows<'a> {
    fn new(history: &'a History, first: &'a Roster, seen: u64) -> Self {
        let key = |change| match change {
            RowChange::Enrol(_, row) => Some((row.meter, row.signing_key.0)),
            RowChange::Remove(_) => None,
        };
        Self {
            then: history.registry(first, seen),
            keys: rows_since(history, seen).filter_map(key).collect(),
        }
    }

    /// Whether the register was read too early to speak of this row. Otherwise one that fails during a roll-out would have
    /// the district refused. But no later row gives cover to a planned device, or to a meter that had none.
    fn spares(&self, row: &Enrolment, register: &Register) -> bool {
        let then = self.then.find(row.meter).and_then(|it| Some((it.district, it.row?)));
        (self.keys.contains(&(row.meter, row.signing_key.0)) || then.is_some_and(|(_, then)| then == row))
            && !then.is_some_and(|(district, row)| register.disowns_among(self.then.sizes(), district, row))
            && !register.plans_device(row)
    }
}

/// How many amendments hold in an interval.
fn in_force(history: &History, interval: Interval) -> u64 {
    history.in_force(interval).iter().map(|adoption| adoption.amendments.len() as u64).sum()
}

/// The rows of all amendments but the first `count`.
fn rows_since(history: &History, count: u64) -> impl Iterator<Item = RowChange<'_>> {
    let since = history.amendments().rev().take_while(move |it| it.place().sequence >= count);
    since
        .filter_map(|it| if let Change::Roster(rows) = it.change() { Some(rows) } else { None })
        .flat_map(RowChange::all_of)
}

fn rows_of(meters: &BTreeSet<MeterId>, registry: &Registry) -> SliceRoster {
    let rows = meters.iter().filter_map(|meter| registry.find(*meter)?.row.copied()).collect();
    SliceRoster::assemble(Default::default(), Vec::new(), rows).expect("a set has no meter twice")
}
