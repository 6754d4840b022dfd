//! Stubs of both wire formats, in runs and in evidence.

use crate::world::{World, secret};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::stub::{self, Format, RunReader, Stub};
use gridsum_protocol::wire;

/// Meter 1's, from the vectors of format 3.
const OLD_STUB: &str = "0000000001000000000000000500000000000000009cbec207ee1c9413894823754da8ab93a35b76aba44db4bfb7266b8f92\
     2d6f6c152a37a36f4c63e122bb7b86209eceae1f53a9ee13b3512548fffabb1ba1b39466a35aa1fd39dc0063d306267c62e4\
     5b0aa05330a68e345fd73fcedc41e64172e2eb4779f73db75238276dba992fbe06259b70cd6eb781723f7752bae76ef60d";
const OLD_ID: &str = "c7f43780c4df50cc8f19eccee67a46e9d841a266b8b8e6d9dde76bf8e51175b9";

fn old_stub() -> Stub {
    stub::decode_run(&hex::decode(OLD_STUB).unwrap()).unwrap()[0]
}

#[test]
fn a_stub_of_format_3_keeps_its_id_its_signature_and_its_bytes() {
    let (world, old) = (World::new(7), old_stub());
    assert_eq!((old.format(), old.offset(), old.id().to_string()), (Format::Three, 0, OLD_ID.into()));
    assert!(old.claim(world.roster.find(1).unwrap().1.signing_key).verify(&world.committee.keyset()));
    assert_eq!(hex::encode(stub::encode_run([&old])), OLD_STUB);
    assert_ne!(Stub { offset: Some([0; 10]), ..old }.id(), old.id());
}

#[test]
fn a_run_of_either_format_is_read_in_pieces_of_any_size_and_may_not_end_inside_a_stub() {
    for stubs in [[old_stub(); 3], [World::new(7).report(1, 5).stub(); 3]] {
        let bytes = stub::encode_run(&stubs);
        for size in 1..=bytes.len() {
            let mut reader = RunReader::default();
            assert!(bytes.chunks(size).flat_map(|piece| reader.push(piece).unwrap()).eq(stubs));
            assert_eq!(reader.finish(), Ok(()));
        }
        let counts =
            (1..=bytes.len()).filter_map(|length| Some(stub::decode_run(&bytes[..length]).ok()?.len()));
        assert!(counts.eq(usize::from(stubs[0].format() == Format::Three)..=3));
    }
}

#[test]
fn two_readings_of_format_3_are_still_evidence_and_one_in_each_format_is_not() {
    let (world, old, key) = (World::new(7), old_stub(), SigningKey::from_seed(secret(1).as_bytes()));
    let mut second = Stub { hidden: Default::default(), ..old };
    second.signature = key.sign(&world.committee.keyset(), &second.claim(key.public()).digest);
    let stored = [&[3, 4], &hex::decode(OLD_STUB).unwrap()[..], &wire::encode(&second)].concat();
    let evidence: Evidence = wire::decode_versioned(&stored).unwrap();
    assert_eq!(evidence.verify(&world.committee, Some(&world.roster)), Some(Culprit::Meter(1)));
    assert_eq!(wire::encode_versioned(&evidence), stored);

    let mixed = Evidence::TwoReadings(Box::new([old, world.report(1, 5).stub()]));
    assert_eq!(mixed.verify(&world.committee, Some(&world.roster)), None);
}
