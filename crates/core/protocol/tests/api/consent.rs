//! What the utility can and cannot do to a roster alone, and what a consent is good for.

use crate::history::{change, enrolment};
use crate::world::{World, secret};
use gridsum_protocol::amendment::{AMENDMENT_BYTES_MAX, AmendmentError, Change};
use gridsum_protocol::consent::{CONSENT_ROWS_MAX, Consent, Vouching};
use gridsum_protocol::history::History;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{Class, DISTRICT_NAME_MAX, DISTRICTS_MAX, District, Enrolment, Roster};
use gridsum_protocol::{MeterId, wire};

/// Harbour after these changes, if it is still there.
fn harbour(world: &World, changes: &[Change]) -> Option<District> {
    let mut registry = Registry::new(&world.roster);
    changes.iter().for_each(|change| registry.apply(change));
    registry.roster().districts().iter().find(|district| district.name == "Harbour").cloned()
}

fn to_all(world: &World, history: &History) -> Consent {
    Consent::to(history.registry(&world.roster, u64::MAX).waiting(), history.next_place())
}

#[test]
fn any_change_to_a_row_ends_its_vouching_and_undoing_it_restores_nothing() {
    let (world, row, other) = (World::new(4), enrolment(1), secret(99).enrolment(1, Class::Household));
    let changed = [
        Enrolment { class: Class::Industrial, ..row },
        Enrolment { signing_key: other.signing_key, ..row },
        Enrolment { exchange_key: other.exchange_key, ..row },
    ];
    for first in changed.map(|row| change(&[], &[("Harbour", row)])).into_iter().chain([change(&[1], &[])]) {
        let after = harbour(&world, &[first, change(&[], &[("Harbour", row)])]).unwrap();
        assert_eq!((after.size, after.unvouched), (52, vec![1]));
    }
    assert_eq!(harbour(&world, &[change(&[], &[("Harbour", row)])]).unwrap().unvouched, [0; 0]);
}

#[test]
fn a_district_keeps_its_size_and_its_numbers_when_it_is_emptied_renamed_or_crowded() {
    let (world, all) = (World::new(4), Vec::from_iter(1..=52));
    let to = |name| change(&[], &Vec::from_iter(all.iter().map(|meter| (name, enrolment(*meter)))));
    assert_eq!(harbour(&world, &[to("Harbour ")]).as_ref(), world.roster.districts().first());

    let (names, junk) =
        (Vec::from_iter((0..DISTRICTS_MAX).map(|d| d.to_string())), Vec::from_iter(100..10_000));
    let one = enrolment(1);
    let rows = names.iter().zip(&junk).map(|(name, &meter)| (name.as_str(), Enrolment { meter, ..one }));
    let mut changes = vec![change(&all, &[]), change(&[], &Vec::from_iter(rows))];
    assert_eq!(harbour(&world, &changes[1..]).as_ref(), world.roster.districts().first());
    assert_eq!(harbour(&world, &changes).map(|emptied| emptied.size), Some(52));
    changes.extend([to("0"), change(&junk, &[("Harbour", one)])]);
    let after = harbour(&world, &changes).unwrap();
    assert_eq!((after.size, after.meters, after.unvouched), (52, vec![one], vec![1]));
}

#[test]
fn the_utility_cannot_pick_which_half_of_a_consent_takes_effect() {
    let (world, mut history) = (World::new(4), World::new(4).history());
    let (old, new): (Vec<MeterId>, Vec<MeterId>) = ((1..=40).collect(), (101..=140).collect());
    let replacement = change(&old, &Vec::from_iter(new.iter().map(|meter| ("Harbour", enrolment(*meter)))));
    history.extend(world.adopt(1, history.next_place(), vec![replacement])).unwrap();
    let consent = to_all(&world, &history);
    history.extend(world.adopt(2, history.next_place(), vec![change(&new, &[])])).unwrap();
    history.extend(world.adopt_signed(3, vec![world.consent(history.next_place(), &consent, 3)])).unwrap();
    let roster = history.roster_at(world.roster.clone(), u64::MAX);
    assert_eq!((roster.districts()[0].size, roster.districts()[0].meters.len()), (52, 12));
}

#[test]
fn a_consent_needs_a_quorum_and_is_good_once_for_one_history_and_committee() {
    let (world, mut history) = (World::new(7), World::new(7).history());
    history.extend(world.adopt(1, history.next_place(), vec![change(&[1], &[])])).unwrap();
    let consent = to_all(&world, &history);
    let offer = |history: &History, signers: &World, consent: &Consent, count| {
        let amendment = signers.consent(history.next_place(), consent, count);
        history.clone().extend(world.adopt_signed(5, vec![amendment]))
    };
    assert_eq!(offer(&history, &world, &consent, 5), Ok(()));
    assert_eq!(offer(&history, &world, &consent, 4), Err(AmendmentError::NoQuorum(5)));
    assert_eq!(offer(&history, &World::new(10), &consent, 7), Err(AmendmentError::NoQuorum(5)));

    let mut other = world.history();
    other.extend(world.adopt(1, other.next_place(), vec![change(&[2], &[])])).unwrap();
    assert_eq!(offer(&other, &world, &consent, 5), Err(AmendmentError::Superseded));
    let mut used = history.clone();
    used.extend(world.adopt_signed(2, vec![world.consent(used.next_place(), &consent, 5)])).unwrap();
    assert_eq!(offer(&used, &world, &consent, 5), Err(AmendmentError::Superseded));

    // A handover changes no size, and only the new committee can consent after it, to a new draft.
    let next = world.successor(4);
    history.extend(world.adopt(2, history.next_place(), vec![next.handing_over()])).unwrap();
    assert_eq!(history.roster_at(world.roster.clone(), u64::MAX).districts()[0].size, 52);
    assert_eq!(offer(&history, &next, &consent, 3), Err(AmendmentError::Superseded));
    assert_eq!(offer(&history, &world, &to_all(&world, &history), 5), Err(AmendmentError::NoQuorum(3)));
    assert_eq!(offer(&history, &next, &to_all(&world, &history), 3), Ok(()));
}

#[test]
fn the_largest_consent_fits_in_an_amendment() {
    let (world, district) = (World::new(10), "d".repeat(DISTRICT_NAME_MAX));
    let vouch = vec![Vouching { district, meters: Vec::new() }; DISTRICTS_MAX];
    let consent = Consent { seen: world.history().next_place(), release: vec![0; CONSENT_ROWS_MAX], vouch };
    assert!(wire::encode_versioned(&world.consent(consent.seen, &consent, 10)).len() <= AMENDMENT_BYTES_MAX);
}

#[test]
fn a_roster_cannot_give_a_district_a_size_below_its_vouched_meters() {
    let harbour = World::new(4).roster.districts()[0].clone();
    let with = |size, unvouched: &[MeterId]| {
        Roster::from_districts(vec![District { size, unvouched: unvouched.to_vec(), ..harbour.clone() }])
    };
    assert!(with(52, &[]).unwrap().is_all_vouched() && !with(51, &[1]).unwrap().is_all_vouched());
    assert!(with(51, &[]).is_err() && with(50, &[1, 1]).is_err() && with(51, &[99]).is_err());
}
