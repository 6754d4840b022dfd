//! Districts that a register has under other names than the roster.
//!
//! Such a district has the same meters in both, so each of its homes is among the same neighbours. A meter that the register
//! lacks, or has elsewhere, could be the one home beside a depot. So there must be none.

use crate::Register;
use gridsum_protocol::registry::Registry;
use std::collections::BTreeMap;

/// Which districts are renamed in all of some rosters.
#[derive(Debug, Default)]
pub struct Renamings {
    /// For each district that has more than removed meters, the register's other one that is the same, if there is one.
    places: BTreeMap<String, Option<u32>>,
}

impl Renamings {
    /// Takes one more roster into account.
    pub fn add(&mut self, registry: &Registry, register: &Register) {
        let (mut known, mut places, mut names) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for meter in register.known_meters() {
            let Some(record) = registry.find(meter).filter(|it| it.row.is_some()) else { continue };
            *known.entry(record.district).or_insert(0) += 1;
            if let Some(place) = register.place_of(meter) {
                note(&mut places, record.district, Some(place));
                note(&mut names, place, Some(record.district));
            }
        }
        for (&name, &size) in registry.sizes() {
            if known.get(name).copied().unwrap_or(0) < size {
                note(&mut self.places, name.to_owned(), None);
            } else if let Some(place) = places.get(name) {
                let is_renamed =
                    |place: &u32| names[place].is_some() && register.place_named(name) != Some(*place);
                note(&mut self.places, name.to_owned(), place.filter(is_renamed));
            }
        }
    }

    pub(crate) fn has(&self, district: &str) -> bool {
        self.places.get(district).is_some_and(Option::is_some)
    }
}

/// A key keeps its value only while it is given no other.
fn note<K: Ord, V: PartialEq + Copy>(sole: &mut BTreeMap<K, Option<V>>, key: K, value: Option<V>) {
    let kept = sole.entry(key).or_insert(value);
    *kept = value.filter(|_| *kept == value);
}
