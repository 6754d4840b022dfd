//! Files of totals: their size, and that any part of them can be read and proved alone.

#![allow(clippy::unwrap_used)]

use gridsum_protocol::Hash;
use gridsum_protocol::list::Part;
use gridsum_protocol::roster::DISTRICTS_MAX;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, SignedSummary, Statement, Summary};
use gridsum_public::{Folder, Item};
use std::fs;

fn folder() -> (tempfile::TempDir, Folder) {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path().join("public"));
    folder.prepare().unwrap();
    (root, folder)
}

/// Streets of about 70 homes, with names of 100 bytes. Only odd numbers are names.
fn streets(interval: u64, districts: usize) -> Publication {
    let street = |index: usize| {
        let counted = 50 + index as u64 % 40;
        Statement {
            district: (index < districts).then(|| name(2 * index + 1)),
            outcome: Outcome::Published { wh: 9_000 + index as i64 % 20_000, blinding: [index as u8; 32] },
            counted,
            enrolled: 90,
            list: Vec::from_iter(
                (index < districts).then_some(Part { count: counted as u32, root: Hash([7; 32]) }),
            ),
        }
    };
    unsigned(interval, (0..=districts).map(street).collect())
}

fn name(number: usize) -> String {
    format!("{number:0100}")
}

fn unsigned(interval: u64, statements: Vec<Statement>) -> Publication {
    let (any, root, count) = (Hash::default(), Statement::root(&statements), statements.len() as u32);
    let summary =
        Summary { committee: any, epoch: 0, interval, roster: any, amendment: None, statements: count, root };
    Publication { signed: SignedSummary { summary, signatures: Vec::new() }, statements }
}

#[test]
fn a_districts_total_takes_at_most_72_bytes_and_its_name_is_stored_once() {
    let (_root, folder) = folder();
    for interval in 0..2 {
        let totals = streets(interval, DISTRICTS_MAX);
        folder.write_totals(&totals).unwrap();
        assert!(folder.path(Item::Totals(interval)).metadata().unwrap().len() <= 72 * DISTRICTS_MAX as u64);
        assert!(folder.totals(interval).unwrap().unwrap().publication().unwrap() == totals);
    }
    assert_eq!(folder.root().join("names").read_dir().unwrap().count(), 1);
}

#[test]
fn statements_of_every_shape_come_back_as_they_were() {
    let (_root, folder) = folder();
    let published =
        [i64::MIN, -1, 0, 63, 64, i64::MAX].map(|wh| Outcome::Published { wh, blinding: [9; 32] });
    let refused = [Refusal::TooFewMeters, Refusal::Disowned].map(|reason| Outcome::Refused { reason });
    let (part, mut statements) = (Part { count: 128, root: Hash([3; 32]) }, Vec::new());
    for outcome in published.into_iter().chain(refused) {
        for (counted, parts) in [(0, 0), (127, 1), (128, 1), (128, 3), ((1 << 32) + 128, 1), (u64::MAX, 64)] {
            let district = Some(name(statements.len()));
            statements.push(Statement {
                district,
                outcome,
                counted,
                enrolled: !counted,
                list: vec![part; parts],
            });
        }
    }
    let totals = unsigned(0, statements);
    folder.write_totals(&totals).unwrap();
    assert_eq!(folder.totals(0).unwrap().unwrap().publication().unwrap(), totals);
}

#[test]
fn a_district_or_its_neighbours_are_proved_as_the_whole_tree_would_prove_them() {
    let (_root, folder) = folder();
    for districts in [0, 1, 511, 512, 513, 1024, 1300] {
        let totals = streets(0, districts);
        folder.write_totals(&totals).unwrap();
        let file = folder.totals(0).unwrap().unwrap();
        let names = [0, 1, 2, 1023, 1024, 1025, 2047, 2048, 2049, 2599, 9999].map(name);
        for district in names.iter().map(|it| Some(it.as_str())).chain([None]) {
            assert_eq!(file.around(district).unwrap(), totals.around(district), "{districts}, {district:?}");
        }
    }
}

#[test]
fn totals_of_format_3_are_still_read() {
    let ((_root, folder), totals) = (folder(), [streets(0, 2), streets(1, 600)]);
    for totals in totals {
        folder.write_value(Item::Totals(totals.interval()), &totals).unwrap();
        let file = folder.totals(totals.interval()).unwrap().unwrap();
        assert_eq!(file.around(Some(&name(3))).unwrap(), [totals.total(1).unwrap()]);
        assert_eq!(file.publication().unwrap(), totals);
    }
}

#[test]
fn damage_to_totals_or_names_is_found_and_spares_the_districts_of_other_pieces() {
    let ((_root, folder), totals) = (folder(), streets(0, 1300));
    folder.write_totals(&totals).unwrap();
    let names = folder.root().join("names").read_dir().unwrap().next().unwrap().unwrap().path();
    let harms: [fn(&mut Vec<u8>); 2] =
        [|bytes| *bytes.last_mut().unwrap() ^= 1, |it| it.truncate(it.len() & !4095)];
    for path in [folder.path(Item::Totals(0)), names] {
        for harm in harms {
            let mut bytes = fs::read(&path).unwrap();
            harm(&mut bytes);
            fs::write(&path, bytes).unwrap();
            assert!(!folder.are_totals_sound(0).unwrap());
            assert!(folder.totals(0).unwrap().unwrap().around(Some(&name(1))).is_ok());
            folder.write_totals(&totals).unwrap();
            assert!(folder.are_totals_sound(0).unwrap());
        }
    }
}

#[test]
fn totals_or_names_that_are_torn_or_rotten_in_any_block_are_not_sound() {
    let ((_root, folder), totals) = (folder(), streets(0, 1300));
    folder.write_totals(&totals).unwrap();
    let names = folder.root().join("names").read_dir().unwrap().next().unwrap().unwrap().path();
    for path in [folder.path(Item::Totals(0)), names] {
        let whole = fs::read(&path).unwrap();
        for at in (0..whole.len()).step_by(4096).flat_map(|it| [it, it + 5]).chain([whole.len() - 1]) {
            let mut rotten = whole.clone();
            // No reader looks at the first page.
            rotten[at.max(4096)] ^= 1;
            for bytes in [&whole[..at], &rotten] {
                fs::write(&path, bytes).unwrap();
                assert!(!folder.are_totals_sound(0).unwrap(), "{path:?}: at {at} of {}", bytes.len());
            }
        }
        fs::write(&path, whole).unwrap();
        assert!(folder.are_totals_sound(0).unwrap());
    }
}
