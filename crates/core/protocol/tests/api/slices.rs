//! Scanning a roster's file gives the same slice as making the whole roster in memory, or nothing.

use crate::history::change;
use gridsum_crypto::Point;
use gridsum_protocol::amendment::Change;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::{Class, DISTRICTS_MAX, District, Enrolment, Roster, RosterError};
use gridsum_protocol::slice_roster::{ScanError, SliceRoster, check_file, scan};
use gridsum_protocol::{Hash, MeterId, Slice, Threshold, wire};
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};
use std::io::{self, Cursor, Read, Seek, SeekFrom};

fn row(meter: MeterId, key: u8) -> Enrolment {
    Enrolment { meter, class: Class::Household, signing_key: Point([key; 32]), exchange_key: Point([1; 32]) }
}

fn committee(first_roster: Hash, slices: Slice) -> Committee {
    let addresses = |operator, slice| (format!("op{operator}:{}", slice + 1), format!("http://op{operator}"));
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    Rehearsal::new(Threshold::new(4).unwrap(), slices, first_roster, addresses, rng).sign().unwrap()
}

fn assert_same_slices(first: &Roster, changes: &[Change], committee: &Committee) {
    let mut registry = Registry::new(first);
    changes.iter().for_each(|change| registry.apply(change));
    let whole = if changes.is_empty() { first.clone() } else { registry.roster() };
    for slice in 0..committee.slices() {
        let scanned = scan(Cursor::new(first.encode()), changes, committee, slice).unwrap();
        let expected = SliceRoster::new(&whole, |meter| committee.slice_of(meter) == slice);
        assert!(wire::encode(&scanned) == wire::encode(&expected));
        assert!(scanned.meters().iter().zip(0..).all(|(row, slot)| scanned.slot(row.meter) == Some(slot)));
    }
}

#[test]
fn a_scan_gives_the_slice_of_the_roster_that_the_history_makes() {
    let district = |name: &str, meters: std::ops::Range<MeterId>| District {
        name: name.into(),
        meters: meters.step_by(2).map(|meter| row(meter, 1)).collect(),
    };
    let districts = [("b", 0..4), ("d", 0..0), ("f", 4..6), ("h", 6..4200), ("j", 4200..4202)];
    let first =
        Roster::from_districts(districts.map(|(name, meters)| district(name, meters)).into()).unwrap();
    let (rng, committee) = (&mut ChaCha8Rng::seed_from_u64(1), committee(first.digest(), 3));
    assert_same_slices(&first, &[Change::Committee(Box::new(committee.file().clone()))], &committee);

    let mut pick = |count: u64| rng.next_u64() % count;
    for length in (0..40).map(|history| history % 8) {
        let mut random_change = |_| {
            let meters = [(); 4].map(|()| [0, 4195][pick(2) as usize] + pick(8));
            let names = ["a", "b", "d", "e", "f", "h", "j", "k"];
            let enrol = |meter| (names[pick(8) as usize], row(meter, 2 + pick(9) as u8));
            change(&meters[..2], &[meters[2], meters[3]].map(enrol))
        };
        assert_same_slices(&first, &Vec::from_iter((0..length).map(&mut random_change)), &committee);
    }
}

#[test]
fn a_scan_leaves_out_the_districts_past_the_limit() {
    let names = Vec::from_iter((0..DISTRICTS_MAX).map(|number| format!("d{number}")));
    let first = Roster::new(names.iter().zip(0..).map(|(name, meter)| (&name[..], row(meter, 1)))).unwrap();
    assert_same_slices(&first, &[change(&[], &[("a", row(1 << 20, 1))])], &committee(first.digest(), 1));
}

#[test]
fn a_change_to_any_byte_of_the_file_is_refused_even_in_another_slice() {
    let first = Roster::new([("a", row(1, 1)), ("a", row(2, 1)), ("b", row(3, 1))]).unwrap();
    let (sound, committee) = (first.encode(), committee(first.digest(), 2));
    let is_taken = |bytes: &[u8]| {
        let is_scanned = |changes: &[_]| scan(Cursor::new(bytes), changes, &committee, 0).is_ok();
        [check_file(bytes, first.digest()).is_ok(), is_scanned(&[]), is_scanned(&[change(&[2], &[])])]
    };
    assert_eq!((is_taken(&sound), is_taken(&[&sound[..], &[0]].concat())), ([true; 3], [false; 3]));
    for position in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[position] ^= 1;
        assert_eq!((is_taken(&flipped), is_taken(&sound[..position])), ([false; 3], [false; 3]));
    }
}

#[test]
fn a_file_that_is_swapped_between_the_two_readings_is_refused() {
    /// Each seek brings the next file.
    struct Swapped(Cursor<Vec<u8>>, Vec<Vec<u8>>);
    impl Read for Swapped {
        fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
            self.0.read(bytes)
        }
    }
    impl Seek for Swapped {
        fn seek(&mut self, _: SeekFrom) -> io::Result<u64> {
            self.0 = Cursor::new(self.1.remove(0));
            Ok(0)
        }
    }
    let [real, fake] = [1, 2].map(|key| Roster::new([("a", row(1, key))]).unwrap());
    for files in [[&real, &fake], [&fake, &real]] {
        let file = Swapped(Cursor::default(), files.map(Roster::encode).into());
        assert!(matches!(scan(file, [], &committee(real.digest(), 1), 0), Err(ScanError::OtherRoster)));
    }
}

#[test]
fn a_meter_that_is_in_two_districts_is_found_by_its_own_slice() {
    let districts = ["a", "b"].map(|name| District { name: name.into(), meters: vec![row(7, 1)] }).to_vec();
    let digests = Vec::from_iter(districts.iter().map(|it| wire::digest("gridsum/1 district", it)));
    let committee = committee(wire::digest("gridsum/1 roster", &digests), 2);
    let scanned =
        scan(Cursor::new(wire::encode_versioned(&districts)), [], &committee, committee.slice_of(7));
    assert!(matches!(scanned, Err(ScanError::Roster(RosterError::Twice(7)))));
}
