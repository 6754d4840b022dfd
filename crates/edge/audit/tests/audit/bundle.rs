//! The bundle's format.

use crate::receipts::false_root;
use crate::world::World;
use gridsum_audit::bundle::{self, BundleError, MAGIC, Writer};
use gridsum_audit::{Audit, Claims};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use std::io::Cursor;

pub fn write(world: &World, run_stubs: usize) -> Vec<u8> {
    let (mut bytes, roster) = (Vec::new(), Cursor::new(world.first_roster.encode()));
    let mut writer = Writer::new(&mut bytes, &world.history(), roster, &world.published.publication).unwrap();
    for (list, slice) in world.published.lists.iter().zip(0..) {
        writer.begin_slice(list).unwrap();
        let stubs = world.stubs.values().filter(|stub| world.committee.slice_of(stub.meter) == slice);
        Vec::from_iter(stubs).chunks(run_stubs).for_each(|run| writer.add_stubs(run).unwrap());
        writer.end_slice(&Vec::from_iter((slice == 0).then(|| false_root(world, 7)))).unwrap();
    }
    bytes
}

pub fn read(committee: &Committee, bytes: &[u8]) -> Result<Audit, BundleError> {
    bundle::audit(committee, Cursor::new(bytes), Claims::default())
}

#[test]
fn bundle_audits_as_its_interval_does() {
    let world = World::new(&[50, 3]);
    let conclusion = read(&world.committee, &write(&world, 20)[..]).unwrap().conclude();
    assert_eq!((conclusion.passed(), conclusion.reports, conclusion.offences.len()), (true, 53, 1));
}

#[test]
fn no_changed_or_cut_bundle_passes() {
    let world = World::new(&[50, 3]);
    let bytes = write(&world, 20);
    let passes = |bytes: &[u8]| read(&world.committee, bytes).is_ok_and(|audit| audit.conclude().passed());
    for position in (0..64).chain((64..bytes.len()).step_by(97)) {
        let mut changed = bytes.clone();
        changed[position] ^= 0x40;
        assert!(!passes(&changed), "a change at byte {position}");
        assert!(!passes(&bytes[..position]), "a cut at byte {position}");
    }
    assert!(!passes(&[&bytes[..], &[0]].concat()));
}

#[test]
fn a_bundle_cannot_bring_a_history_of_its_own() {
    let (mut world, mut bytes) = (World::new(&[50]), Vec::new());
    world.put_in_roster(|districts| _ = districts[0].meters.pop());
    world.sign();
    world.rehearsal.terms.first_roster = world.published.roster.digest();
    let history = History::new(world.rehearsal.sign().unwrap().into());
    let roster = Cursor::new(world.published.roster.encode());
    Writer::new(&mut bytes, &history, roster, &world.published.publication).unwrap();
    let refusal = read(&world.committee, &bytes[..]);
    assert!(matches!(refusal, Err(BundleError::Damaged { section: "adoptions", .. })));
}

#[test]
fn other_files_and_versions_are_told_apart() {
    let committee = World::new(&[]).committee;
    assert!(matches!(read(&committee, &b"meter,wh"[..]), Err(BundleError::NotABundle)));
    assert!(matches!(read(&committee, &[&MAGIC[..], &[1]].concat()[..]), Err(BundleError::Version(1))));
}
