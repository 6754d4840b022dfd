//! The bundle's format.

use crate::receipts::false_root;
use crate::world::World;
use gridsum_audit::bundle::{self, BundleError, MAGIC, Writer};
use gridsum_protocol::history::History;

fn write(world: &World) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut writer =
        Writer::new(&mut bytes, &world.history(), &world.first_roster, &world.published).unwrap();
    for run in world.stubs.values().collect::<Vec<_>>().chunks(20) {
        writer.add_stubs(run).unwrap();
    }
    writer.finish(&[false_root(world, 7)]).unwrap();
    bytes
}

#[test]
fn bundle_audits_as_its_interval_does() {
    let world = World::new(&[50, 3]);
    let conclusion = bundle::audit(&world.committee, &write(&world)[..]).unwrap().conclude();
    assert_eq!((conclusion.passed(), conclusion.reports, conclusion.offences.len()), (true, 53, 1));
}

#[test]
fn no_changed_or_cut_bundle_passes() {
    let world = World::new(&[50, 3]);
    let bytes = write(&world);
    let passes =
        |bytes: &[u8]| bundle::audit(&world.committee, bytes).is_ok_and(|audit| audit.conclude().passed());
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
    Writer::new(&mut bytes, &history, &world.published.roster, &world.published)
        .unwrap()
        .finish(&[])
        .unwrap();
    let refusal = bundle::audit(&world.committee, &bytes[..]);
    assert!(matches!(refusal, Err(BundleError::Damaged { section: "adoptions", .. })));
}

#[test]
fn other_files_and_versions_are_told_apart() {
    let committee = World::new(&[]).committee;
    assert!(matches!(bundle::audit(&committee, &b"meter,wh"[..]), Err(BundleError::NotABundle)));
    assert!(matches!(
        bundle::audit(&committee, &[&MAGIC[..], &[1]].concat()[..]),
        Err(BundleError::Version(1))
    ));
}
