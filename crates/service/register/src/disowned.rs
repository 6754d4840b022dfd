//! Enrolled meters that a register *disowns*: it says that they are removed, or gives them other keys or another district.
//!
//! Such a meter lies in somebody's depot, is fitted elsewhere, or has a stolen key. It hides no home from whoever holds
//! it, so a district that has many needs its cover beside them.

use crate::allowance::Sizes;
use crate::{Register, RowChange, UNATTENDED_PERCENT};
use gridsum_protocol::MeterId;
use gridsum_protocol::cover::Rule;
use gridsum_protocol::quoted::Quoted;
use gridsum_protocol::registry::Registry;
use std::collections::{BTreeMap, BTreeSet};

/// So many districts are named in a message.
const NAMED_MAX: usize = 10;
/// A mass disowning is of over this share of the whole roster, and over this many meters or else most of the roster.
const MASS_PERCENT: u64 = 5;
const MASS_METERS: u64 = 1_000;

pub(crate) type ByDistrict = BTreeMap<String, BTreeSet<MeterId>>;

/// How the whole roster stands against a register.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RosterCheck {
    /// The meters that it disowns, in each district that has any.
    by_district: ByDistrict,
    /// Those of them whose device it plans. They give no cover either, but nobody need be told of them.
    planned: BTreeSet<MeterId>,
    /// The districts in which they are over [`UNATTENDED_PERCENT`] of the meters, or over half of what an attacker needs.
    pub exposed: Vec<String>,
    /// How many enrolled meters it lacks, or gives only in part. They may be invented.
    pub unregistered: u64,
}

impl RosterCheck {
    /// Holds every enrolled meter against the register.
    pub fn of(registry: &Registry, register: &Register, rule: Rule) -> Self {
        let (mut found, mut planned) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        let mut unregistered = registry.sizes().values().sum::<u64>();
        for record in register.known_meters().filter_map(|meter| registry.find(meter)) {
            let Some(row) = record.row else { continue };
            unregistered = unregistered.saturating_sub(1);
            if register.disowns_among(registry.sizes(), record.district, row) {
                found.entry(record.district).or_default().insert(row.meter);
                planned.extend(register.plans(record.district, row).then_some(row.meter));
            }
        }
        let counts = Sizes::from_iter(found.iter().map(|(name, meters)| (*name, meters.len() as u64)));
        let exposed = exposed(&counts, registry.sizes(), rule).map(str::to_owned).collect();
        let by_district = found.into_iter().map(|(name, meters)| (name.to_owned(), meters)).collect();
        Self { by_district, planned, exposed, unregistered }
    }

    /// How many enrolled meters the register disowns, and does not plan.
    pub fn disowned(&self) -> u64 {
        self.meters().count() as u64
    }

    /// Those meters, district by district.
    pub fn meters(&self) -> impl Iterator<Item = MeterId> {
        self.by_district.values().flatten().copied().filter(|meter| !self.planned.contains(meter))
    }

    /// The meters that are to give no cover in each district.
    ///
    /// Districts that are not exposed count too, since a few meters in each of many can fill the pool.
    pub fn discounts(&self) -> &ByDistrict {
        &self.by_district
    }

    /// What the operator should be told. It goes to the log, and so names no meter.
    pub fn warnings(&self) -> Vec<String> {
        let disowned = (self.disowned() > 0).then(|| {
            format!(
                "the register says that {} enrolled meter(s) are removed, are in another district or have other keys; \
                 disowned-meters.txt in the data folder lists them; have the utility apply for those changes",
                self.disowned()
            )
        });
        let exposed = (!self.exposed.is_empty()).then(|| {
            let names = Vec::from_iter(self.exposed.iter().take(NAMED_MAX).map(|it| Quoted(it).to_string()));
            format!(
                "the register disowns too many of the meters in {} district(s), among them {}; \
                 whoever holds those meters may be able to read a home there",
                self.exposed.len(),
                names.join(", ")
            )
        });
        let unregistered = (self.unregistered > 0).then(|| {
            format!(
                "the register lacks {} enrolled meter(s), which may be invented; compare it with `gridsum roster show`",
                self.unregistered
            )
        });
        [disowned, exposed, unregistered].into_iter().flatten().collect()
    }

    /// Which of these rows' districts they would leave with too many disowned meters. `sizes` are those after the rows.
    pub(crate) fn exposed_after<'a>(
        &self,
        rows: impl Iterator<Item = RowChange<'a>>,
        sizes: &Sizes<'a>,
        registry: &Registry<'a>,
        register: &Register,
        rule: Rule,
    ) -> BTreeSet<&'a str> {
        let before = |name: &&'a str| (*name, self.by_district.get(*name).map_or(0, |it| it.len() as u64));
        let mut counts = Sizes::from_iter(sizes.keys().map(before));
        for row in rows {
            let old = registry.find(row.meter()).and_then(|record| Some((record.district, record.row?)));
            let ended = old
                .filter(|(name, row)| register.disowns_among(registry.sizes(), name, row))
                .map(|(name, _)| (name, -1));
            let begun = match row {
                // Only a person lets a meter into another district than the register's, and was told of that.
                RowChange::Enrol(name, row) => {
                    let stays_in = old.map(|(home, _)| home).filter(|home| *home == name);
                    register.disowns(stays_in, row).then_some((name, 1))
                }
                RowChange::Remove(_) => None,
            };
            for (name, step) in ended.into_iter().chain(begun) {
                let count = counts.entry(name).or_default();
                *count = count.saturating_add_signed(step);
            }
        }
        exposed(&counts, sizes, rule).collect()
    }
}

/// Whether so many meters are newly disowned that a bad export of the register is likelier than a depot. Only a person can
/// tell the two apart.
pub fn is_mass_disowning(before: &ByDistrict, now: &ByDistrict, enrolled: u64) -> bool {
    let new =
        now.iter().map(|(name, now)| before.get(name).map_or(now.len(), |it| now.difference(it).count()));
    let new = new.sum::<usize>() as u64;
    new > MASS_METERS.min(enrolled / 2) && 100 * new > MASS_PERCENT * enrolled
}

fn exposed<'a>(disowned: &Sizes<'a>, sizes: &Sizes, rule: Rule) -> impl Iterator<Item = &'a str> {
    let size = |name: &str| sizes.get(name).copied().unwrap_or(0);
    let is_over = move |(name, count): &(&&str, &u64)| {
        **count * 100 > size(name) * UNATTENDED_PERCENT || **count * 2 > rule.attacker_needs(size(name))
    };
    disowned.iter().filter(is_over).map(|(name, _)| *name)
}
