//! A meter's folder, and an operator's keys, as the programs of commit 98886d6b left them.

use gridsum_meter::Error;
use gridsum_meter::home::{Home, HomeError, statements};
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::OperatorSecrets;
use std::process::Command;
use std::sync::Arc;

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/data/98886d6b/stored.tar.xz");

fn unpack() -> tempfile::TempDir {
    let stored = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").args(["-xJf", STORED]).current_dir(&stored).status().unwrap().success());
    stored
}

#[test]
fn an_operators_early_secrets_fit_their_committee() {
    let stored = unpack();
    let read = |path: &std::path::Path| std::fs::read_to_string(stored.path().join(path)).unwrap();
    let committee = Committee::from_toml(&read("committee/epoch-3.toml".as_ref())).unwrap();
    let mut files = stored.path().join("operator/keys").read_dir().unwrap().map(|it| it.unwrap().path());
    let is_secret = |name: &str| name.contains("/epoch-3-") && name.ends_with(".key");
    let secrets = read(&files.find(|path| is_secret(path.to_str().unwrap())).unwrap());
    assert_eq!(committee.identify(&OperatorSecrets::from_toml(&secrets).unwrap()), Ok(Operator(1)));
}

#[test]
fn an_early_folder_keeps_its_readings_receipts_and_statements() {
    let stored = unpack();
    let read = |name| std::fs::read_to_string(stored.path().join("committee").join(name)).unwrap();
    let first = Arc::new(Committee::from_toml(&read("committee.toml")).unwrap());
    let (folder, interval) =
        (stored.path().join("meters/meter100"), read("interval").trim().parse().unwrap());
    let copies = Vec::from_iter(statements(&folder).unwrap().into_iter().map(|(answer, _)| answer));
    assert_eq!(copies.len(), 1);

    for _ in 0..2 {
        let home = Home::open(&folder, first.clone(), |_| {}).unwrap();
        assert_eq!(home.with(|meter| meter.answers()).unwrap(), copies);
        assert_eq!(home.peek(|meter| meter.reading(interval)), Some(2000));
        assert_eq!(home.peek(|meter| meter.committee_at(interval).terms().epoch), 3);
        assert!(home.receipt(interval).unwrap().is_some());
        let second = home.with(|meter| meter.post(first.schedule().close(interval), interval, 1));
        assert!(matches!(second, Err(HomeError::Meter(Error::SecondReading))));
    }
}
