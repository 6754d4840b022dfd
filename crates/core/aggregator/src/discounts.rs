//! Meters that registers disown, from an operator's own register to the figures by which cover is judged.
//!
//! Registers differ, so no operator acts on its own. Each lead worker writes what it knows at the start of its lane, and the
//! decisions then fix the figures. Nothing is voted on, so a difference can stall nothing.
//!
//! There are two bounds on how many of a district's listed meters are disowned, and its discount is the lower. The lead
//! workers' [`counts`] are of the whole district, listed or not. [`listed`] leaves out the silent meters, as far
//! as lanes name the disowned ones. Another worker than the lead knows them only if its lead has told it.

use crate::lanes::{KnownBatch, Lanes};
use crate::{Context, Table};
use gridsum_protocol::MeterId;
use gridsum_protocol::lane::{Batch, Body, Declaration, Names, Proposal, Slot, set_slots};
use gridsum_protocol::list::List;
use gridsum_protocol::slice_roster::SliceRoster;
use std::collections::{BTreeMap, BTreeSet};

/// The enrolled meters that an operator's register disowns, by the name of their district.
pub type Disowned = BTreeMap<String, BTreeSet<MeterId>>;

/// The batches in which a lead worker says so, if it has anything to say.
pub(crate) fn declaration(disowned: &Disowned, roster: &SliceRoster) -> Vec<Body> {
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
    [Body::Disowned(first)].into_iter().chain(rest.into_iter().flatten().map(Body::Named)).collect()
}

/// For each district, the middle one of the decided sealers' counts.
pub(crate) fn counts(proposal: &Proposal, lanes: &Lanes, districts: usize, cx: &Context) -> Vec<u64> {
    let mut counts = vec![Vec::new(); districts];
    for declaration in proposal.seals.iter().filter_map(|seal| declared(seal, lanes)) {
        for (district, count) in &declaration.counts {
            counts.get_mut(*district as usize).into_iter().for_each(|all| all.push(*count));
        }
    }
    counts.into_iter().map(|counts| middle(counts, cx).into()).collect()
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
    let is_listed = |&slot: &Slot| {
        let slots = [slot].into_iter().chain(table.twin(slot));
        slots.flat_map(|slot| table.keys_of(slot)).any(|key| table.inclusion(key).listed)
    };
    let of_sealer = |seal: &Batch| {
        let mut counts = vec![0; roster.districts().len()];
        let bitmap = match declared(seal, lanes) {
            // A lead that declares nothing disowns nothing. Another worker may just not have been told.
            None if cx.scope.slice == 0 => return counts,
            Some(first) if !first.bitmap.is_empty() => Some(first.bitmap.clone()),
            _ => named(seal, lanes, roster.meters().len()),
        };
        let Some(bitmap) = bitmap else { return all() };
        let slots = set_slots(&bitmap).filter(|&slot| (slot as usize) < roster.meters().len());
        slots.filter(is_listed).for_each(|slot| counts[roster.district_of(slot)] += 1);
        counts
    };
    let sealers = Vec::from_iter(proposal.seals.iter().map(of_sealer));
    let of_district = |index: usize| middle(sealers.iter().map(|counts| counts[index]).collect(), cx);
    (0..roster.districts().len()).map(of_district).collect()
}

/// What a seal's lane begins with.
fn declared<'a>(seal: &Batch, lanes: &'a Lanes) -> Option<&'a Declaration> {
    own_branch(seal, lanes).last()?.disowned()
}

/// The bitmap that a seal's lane has in pieces, if it has any. Where a piece is missing, every meter may be disowned.
fn named(seal: &Batch, lanes: &Lanes, meters: usize) -> Option<Vec<u8>> {
    let mut whole = None;
    for names in own_branch(seal, lanes).filter_map(KnownBatch::names) {
        let whole = whole.get_or_insert_with(|| vec![u8::MAX; meters.div_ceil(8)]);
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
fn middle(mut figures: Vec<u32>, cx: &Context) -> u32 {
    figures.sort_unstable_by(|a, b| b.cmp(a));
    figures.get(cx.threshold.witnesses() - 1).copied().unwrap_or(0)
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
        let bodies = declaration(&[("Harbour".to_owned(), [3, 600_000, last].into())].into(), &roster);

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
