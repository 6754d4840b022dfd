//! The folder's formats, and what a crash or a rotting disk does to them.

#![allow(clippy::unwrap_used)]

use futures::executor::block_on;
use gridsum_protocol::list::{List, Listed};
use gridsum_protocol::{Hash, ReportId, wire};
use gridsum_public::blocks::{BLOCK_BYTES, CONTENT_BYTES};
use gridsum_public::{Folder, Held, Index, Item, Standing, encode_list};
use serde_json::{Value, json};
use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

fn folder() -> (tempfile::TempDir, Folder) {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::at(root.path().join("public"));
    folder.prepare().unwrap();
    (root, folder)
}

#[test]
fn contents_of_every_awkward_length_come_back_whole_or_in_pieces() {
    let (_root, folder) = folder();
    for length in [0, 1, CONTENT_BYTES - 1, CONTENT_BYTES, 16 * CONTENT_BYTES, 300_000] {
        let contents = Vec::from_iter((0..length).map(|n| n as u8));
        folder.write(Item::Stubs(7), &contents).unwrap();
        assert_eq!(folder.read(Item::Stubs(7)).unwrap(), contents);
        let pieces = folder.pieces(Item::Stubs(7)).unwrap();
        assert_eq!(pieces.flat_map(Result::unwrap).collect::<Vec<_>>(), contents);
    }
    assert_eq!(folder.path(Item::Stubs(7)).metadata().unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn a_file_that_is_torn_or_rotten_anywhere_is_not_sound() {
    let (_root, folder) = folder();
    let (item, path) = (Item::Evidence(3), folder.path(Item::Evidence(3)));
    folder.write(item, &[7; 10_000]).unwrap();
    assert!(folder.is_sound(item).unwrap());
    let whole = fs::read(&path).unwrap();
    let torn = [0, 5, BLOCK_BYTES, 2 * BLOCK_BYTES, whole.len() - 1].map(|length| whole[..length].to_vec());
    let rotten = [0, BLOCK_BYTES, whole.len() - 1].map(|at| {
        let mut bytes = whole.clone();
        bytes[at] ^= 1;
        bytes
    });
    for bytes in torn.into_iter().chain(rotten) {
        fs::write(&path, bytes).unwrap();
        assert!(!folder.is_sound(item).unwrap() && folder.read(item).is_err());
    }
}

#[test]
fn an_unfinished_file_is_never_seen_and_its_draft_does_not_last() {
    let (_root, folder) = folder();
    let files = || folder.root().join("stubs").read_dir().unwrap().count();
    let mut writer = folder.writer(Item::Stubs(1)).unwrap();
    writer.write_all(&[0; 1 << 20]).unwrap();
    assert_eq!((files(), folder.numbers(Item::Stubs).unwrap().len()), (1, 0));
    drop(writer);
    assert_eq!(files(), 0);

    // This is what a crash leaves.
    std::mem::forget(folder.writer(Item::Stubs(1)).unwrap());
    folder.prepare().unwrap();
    assert_eq!(files(), 0);
}

/// After a deliberate change of format, run with `GRIDSUM_WRITE_VECTORS=1` and review the difference.
#[test]
fn the_files_match_their_vector() {
    let (root, folder) = folder();
    let index = Index {
        slice: 1,
        newest_committee: Hash([9; 32]),
        standing: Standing::Level,
        totals: Held { below: 20, others: [21].into() },
        lists_floor: 4,
        stubs_floor: 12,
        stubs_pending: [21].into(),
        calendars: [672].into(),
        ..Index::default()
    };
    folder.write_value(Item::Index, &index).unwrap();

    let mut list = List::default();
    for meters in [&[5, 9][..], &[], &[7]] {
        list.push(
            meters.iter().map(|&meter| Listed { meter, report: ReportId([meter as u8; 32]) }).collect(),
        );
    }
    let blocks: Vec<u8> = encode_list(&list).1.flatten().collect();
    fs::write(root.path().join("list"), [&[0; 4096][..], &blocks].concat()).unwrap();
    folder.link(Item::List(21), &root.path().join("list")).unwrap();
    let found = block_on(async { folder.list(21).await?.find(7).await });
    assert_eq!(found.unwrap(), Some((2, ReportId([7; 32]))));

    let (contents, checksum) = blocks.split_at(CONTENT_BYTES);
    let used = contents.iter().rposition(|byte| *byte != 0).unwrap() + 4;
    let vector = json!({
        "index": {
            "contents": hex::encode(wire::encode_versioned(&index)),
            "file": hex::encode(fs::read(folder.path(Item::Index)).unwrap()),
        },
        "list": {
            "meters_by_district": [[5, 9], [], [7]],
            "contents_before_padding": hex::encode(&contents[..used]),
            "checksum": hex::encode(checksum),
        },
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/vectors/public.json");
    if std::env::var_os("GRIDSUM_WRITE_VECTORS").is_some() {
        fs::write(path, format!("{vector:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap(), vector);
}
