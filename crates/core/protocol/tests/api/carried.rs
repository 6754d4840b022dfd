//! Rows that are adopted at a later place than they were signed for.

use crate::world::World;
use gridsum_protocol::amendment::{Amendment, AmendmentError, Change, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::history::History;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::{MeterId, wire};
use std::sync::Arc;

type Run = Vec<Arc<Amendment>>;

/// One amendment for each meter.
fn removals(key: &SigningKey, history: &History, meters: &[MeterId]) -> Run {
    let pieces = meters.iter().map(|meter| RosterChange { remove: vec![*meter], enrol: Vec::new() });
    Application::sign(0, history.next_place(), pieces, key).1.into_iter().map(Arc::new).collect()
}

/// A history whose one amendment announces a committee with this key for the utility.
fn announced(world: &World, key: &SigningKey) -> History {
    let (mut history, mut next) = (world.history(), world.successor(7).rehearsal);
    next.terms.utility = key.public();
    let change = Change::Announcement(Box::new(next.sign().unwrap().file().clone()));
    history.extend(world.adopt(0, history.next_place(), vec![change])).unwrap();
    history
}

/// What a quorum that follows no rule could adopt.
fn force(world: &World, history: &mut History, run: &[Arc<Amendment>]) -> Result<(), AmendmentError> {
    let mut carried = Run::new();
    for amendment in run {
        let place = carried.last().map_or(history.next_place(), |it| it.next_place());
        carried.push(amendment.carried_to(place).into());
    }
    let adoption = world.adopt_signed(history.adoptions().len() as u64, carried);
    history.extend(wire::decode_versioned(&wire::encode_versioned(&adoption)).unwrap())
}

#[test]
fn rows_are_carried_past_the_operators_own_amendments_once_and_past_no_rows() {
    let world = World::new(4);
    let key = &world.rehearsal.utility;
    let [run, rival] = [[1, 2], [3, 4]].map(|meters| removals(key, &world.history(), &meters));
    let mut history = announced(&world, key);
    let carried = history.carry(&run).unwrap();
    assert_eq!(history.carry(&carried), None, "the utility cannot apply for a carried run");
    assert_eq!(force(&world, &mut history, &run), Ok(()));
    assert_eq!(history.adoptions()[1].amendments, carried);
    for again in [run, rival] {
        assert_eq!(history.carry(&again), None);
        assert_eq!(force(&world, &mut history, &again), Err(AmendmentError::OutOfPlace(3)));
    }
}

#[test]
fn no_quorum_carries_rows_out_of_their_run_or_past_a_new_key_of_the_utilitys() {
    let (world, other) = (World::new(4), SigningKey::from_seed(&[9; 32]));
    let key = &world.rehearsal.utility;
    let [run, rival] = [[1, 2], [3, 4]].map(|meters| removals(key, &world.history(), &meters));
    for spliced in [vec![run[1].clone()], vec![run[0].clone(), rival[1].clone()], vec![run[0].clone(); 2]] {
        assert_eq!(force(&world, &mut announced(&world, key), &spliced), Err(AmendmentError::OutOfPlace(1)));
    }
    assert_eq!(force(&world, &mut announced(&world, &other), &run), Err(AmendmentError::Unsigned));
}
