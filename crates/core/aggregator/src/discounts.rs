//! Meters that registers disown, from an operator's own register to the figures by which cover is judged.
//!
//! Registers differ, so no operator acts on its own. Each lead worker writes what it knows at the start of its lane, and the
//! decisions then fix the figures. Nothing is voted on, so a difference can stall nothing.
//!
//! There are two bounds on how many of a district's listed meters are disowned, and its discount is the lower. What the lead
//! workers have [`Declared`] is of the whole district, less the meters that are known to be silent. [`listed`] is of one
//! slice, as far as its lanes name the disowned ones. Another worker than the lead knows them only if its lead has told it.

use crate::lanes::{KnownBatch, Lanes};
use crate::{Context, Table};
use gridsum_protocol::cover::Discount;
use gridsum_protocol::lane::{Annex, Batch, Body, Declaration, Names, Proposal, Slot, set_slots};
use gridsum_protocol::list::List;
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{MeterId, Threshold};
use std::collections::{BTreeMap, BTreeSet};

/// The enrolled meters that an operator's register disowns, by the name of their district.
pub type Disowned = BTreeMap<String, BTreeSet<MeterId>>;

/// The batches in which a lead worker says so, if it has anything to say. `is_afar` tells the meters of other slices.
pub(crate) fn declaration(
    disowned: &Disowned,
    roster: &SliceRoster,
    is_afar: impl Fn(MeterId) -> bool,
) -> Vec<Body> {
    let districts = (0..).zip(roster.districts());
    let named =
        Vec::from_iter(districts.filter_map(|(index, it)| Some((index, it, disowned.get(&it.name)?))));
    let counts = named.iter().map(|(index, _, meters)| (*index, meters.len().try_into().unwrap_or(u32::MAX)));
    let slots = named.iter().flat_map(|(_, district, meters)| {
        meters.iter().filter_map(|&meter| roster.slot(meter)).filter(|slot| district.slots.contains(slot))
    });
    if named.is_empty() {
        return Vec::new();
    }
    let first = Declaration::new(counts.collect(), slots.clone(), roster.meters().len());
    let rest = first.bitmap.is_empty().then(|| Names::of(slots, roster.meters().len()));

    // A lane has room for every enrolled meter. A stale register may disown more.
    let afar = Vec::from_iter(named.iter().flat_map(|(index, district, meters)| {
        let afar = meters.iter().filter(|meter| is_afar(**meter));
        afar.take(district.count.enrolled as usize).map(move |meter| (*index, *meter))
    }));
    let names = rest.into_iter().flatten().map(Body::Named);
    [Body::Disowned(first)].into_iter().chain(names).chain(Body::afar(&afar)).collect()
}

/// What the lead workers whose seals are decided have said.
#[derive(Default)]
pub(crate) struct Declared(Vec<Sealer>);

struct Sealer {
    /// By district, how many meters it disowns that may be listed.
    counts: Vec<u32>,
    /// The district of each meter of the leads' slice that it disowns, and that is silent.
    silent: Vec<u32>,
    /// See [`Body::Afar`].
    afar: Vec<(u32, MeterId)>,
    /// See [`Annex::renamed`].
    renamed: BTreeSet<u32>,
}

impl Declared {
    pub fn new(proposal: &Proposal, lanes: &Lanes, table: &Table, roster: &SliceRoster) -> Self {
        let of_sealer = |seal: &Batch| {
            let (first, mut counts) = (own_branch(seal, lanes).last()?, vec![0; roster.districts().len()]);
            for (district, count) in &first.disowned()?.counts {
                counts.get_mut(*district as usize).into_iter().for_each(|it| *it = *count);
            }
            // A meter whose piece is missing may not be in the count, so it cannot be taken off it.
            let bitmap = bitmap(seal, lanes, roster, 0).unwrap_or_default();
            let silent = slots_in(&bitmap, roster).filter(|slot| !is_listed(*slot, table));
            let silent = silent.map(|slot| roster.district_of(slot) as u32).collect();
            let Annex { renamed, mut meters } = first.annex().cloned().unwrap_or_default();
            meters.extend(own_branch(seal, lanes).flat_map(KnownBatch::afar));
            Some(Sealer { counts, silent, afar: meters, renamed: set_slots(&renamed).collect() })
        };
        Self(proposal.seals.iter().filter_map(of_sealer).collect())
    }

    /// Unless a lead names meters afar, silent meters stay in the counts. So a decision that an earlier program made keeps its ruling.
    pub fn has_annex(&self) -> bool {
        self.0.iter().any(|sealer| !sealer.afar.is_empty() || !sealer.renamed.is_empty())
    }

    /// Takes each sealer's silent meters off its own count. Liars could otherwise pair one register's count with another's meters.
    pub fn leave_out_silent(&mut self, is_silent: impl Fn(MeterId) -> bool) {
        for Sealer { counts, silent, afar, .. } in &mut self.0 {
            let afar = afar.drain(..).filter(|(_, meter)| is_silent(*meter)).map(|(district, _)| district);
            for district in silent.drain(..).chain(afar) {
                counts.get_mut(district as usize).into_iter().for_each(|it| *it = it.saturating_sub(1));
            }
        }
    }

    /// A district's discount, given the sum of the slices' figures from [`listed`].
    pub fn discount(&self, district: usize, listed: u64, threshold: Threshold) -> Discount {
        let middle = |figure: &dyn Fn(&Sealer) -> u32| {
            u64::from(middle(self.0.iter().map(figure).collect(), threshold))
        };
        let is_renamed = |sealer: &Sealer| sealer.renamed.contains(&(district as u32));
        let own = middle(&|sealer| sealer.counts[district]).min(listed);
        // The slices' figures take a renamed district's meters for cover, so they are no bound in the pool.
        let pooled = match self.0.iter().any(is_renamed) {
            true => middle(&|sealer| if is_renamed(sealer) { u32::MAX } else { sealer.counts[district] }),
            false => own,
        };
        Discount { own, pooled }
    }
}

/// This slice's meters that are not on the list, in rising order.
pub(crate) fn silent(table: &Table, roster: &SliceRoster) -> Vec<MeterId> {
    let silent = (0..).zip(roster.meters()).filter(|(slot, _)| !is_listed(*slot, table));
    let mut meters = Vec::from_iter(silent.map(|(_, row)| row.meter));
    meters.sort_unstable();
    meters
}

/// For each district, the middle one of how many of this slice's listed meters the decided sealers may disown.
pub(crate) fn listed(
    proposal: &Proposal,
    lanes: &Lanes,
    list: &List,
    table: &Table,
    roster: &SliceRoster,
    cx: &Context,
) -> Vec<u32> {
    let all = || list.districts().iter().map(|(part, _)| part.count).collect();
    let of_sealer = |seal: &Batch| {
        let mut counts = vec![0; roster.districts().len()];
        // A lead that declares nothing disowns nothing. Another worker may just not have been told.
        if cx.scope.slice == 0 && declared(seal, lanes).is_none() {
            return counts;
        }
        // Where a piece is missing, every meter may be disowned.
        let Some(bitmap) = bitmap(seal, lanes, roster, u8::MAX) else { return all() };
        let slots = slots_in(&bitmap, roster).filter(|slot| is_listed(*slot, table));
        slots.for_each(|slot| counts[roster.district_of(slot)] += 1);
        counts
    };
    let sealers = Vec::from_iter(proposal.seals.iter().map(of_sealer));
    let of_district =
        |index: usize| middle(sealers.iter().map(|counts| counts[index]).collect(), cx.threshold);
    (0..roster.districts().len()).map(of_district).collect()
}

fn is_listed(slot: Slot, table: &Table) -> bool {
    let slots = [slot].into_iter().chain(table.twin(slot));
    slots.flat_map(|slot| table.keys_of(slot)).any(|key| table.inclusion(key).listed)
}

/// A liar's last few bits may be beyond the slice.
fn slots_in(bitmap: &[u8], roster: &SliceRoster) -> impl Iterator<Item = Slot> {
    set_slots(bitmap).filter(|&slot| (slot as usize) < roster.meters().len())
}

/// What a seal's lane begins with.
fn declared<'a>(seal: &Batch, lanes: &'a Lanes) -> Option<&'a Declaration> {
    own_branch(seal, lanes).last()?.disowned()
}

/// The bitmap that a seal's lane has, whole or in pieces. Each byte that no piece gives is `missing`.
fn bitmap(seal: &Batch, lanes: &Lanes, roster: &SliceRoster, missing: u8) -> Option<Vec<u8>> {
    if let Some(first) = declared(seal, lanes).filter(|first| !first.bitmap.is_empty()) {
        return Some(first.bitmap.clone());
    }
    let mut whole = None;
    for names in own_branch(seal, lanes).filter_map(KnownBatch::names) {
        let whole = whole.get_or_insert_with(|| vec![missing; roster.meters().len().div_ceil(8)]);
        whole.get_mut(names.offset as usize..names.end())?.copy_from_slice(&names.bitmap);
    }
    whole
}

/// A seal's lane, newest batch first. A seal's own predecessors need not be at hand, but the branches that it names are.
fn own_branch<'a>(seal: &Batch, lanes: &'a Lanes) -> impl Iterator<Item = &'a KnownBatch> + use<'a> {
    let head = seal.sealed_heads().get(seal.author.index()).copied();
    head.into_iter().flat_map(|head| lanes.branch(head)).map(|(_, batch)| batch)
}

/// It lies between two honest operators' figures. Those that are missing are 0.
fn middle(mut figures: Vec<u32>, threshold: Threshold) -> u32 {
    figures.sort_unstable_by(|a, b| b.cmp(a));
    figures.get(threshold.witnesses() - 1).copied().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_crypto::Point;
    use gridsum_protocol::lane::NAMED_SLOTS_MAX;
    use gridsum_protocol::roster::{Class, Enrolment, Roster};

    #[test]
    fn a_lead_names_the_meters_of_a_slice_that_is_too_large_for_one_bitmap() {
        let (last, key) = (NAMED_SLOTS_MAX as MeterId, Point([1; 32]));
        let row = |meter| Enrolment { meter, class: Class::Household, signing_key: key, exchange_key: key };
        let roster = Roster::new((0..=last).map(|meter| ("Harbour", row(meter)))).expect("it is sound");
        let roster = SliceRoster::new(&roster, |_| true);
        let bodies =
            declaration(&[("Harbour".to_owned(), [3, 600_000, last].into())].into(), &roster, |_| false);

        assert_eq!(bodies[0], Body::Disowned(Declaration { counts: vec![(0, 3)], bitmap: Vec::new() }));
        let mut whole = Vec::new();
        for body in &bodies[1..] {
            let Body::Named(names) = body else { panic!("only names follow") };
            assert_eq!(names.offset as usize, whole.len());
            whole.extend(&names.bitmap);
        }
        assert_eq!(Vec::from_iter(set_slots(&whole)), [3, 600_000, last as Slot]);
    }
}
