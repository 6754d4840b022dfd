//! A meter's folder, and an operator's keys, as the programs of commits 98886d6b and 1bd5d95f left them.

use gridsum_meter::Error;
use gridsum_meter::home::{Home, HomeError, statements};
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::OperatorSecrets;
use std::process::Command;
use std::sync::Arc;

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/data");

fn unpack(commit: &str) -> tempfile::TempDir {
    let stored = tempfile::tempdir().unwrap();
    assert!(
        Command::new("tar")
            .args(["-xJf", &format!("{STORED}/{commit}/stored.tar.xz")])
            .current_dir(&stored)
            .status()
            .unwrap()
            .success()
    );
    stored
}

#[test]
fn an_operators_early_secrets_fit_their_committee() {
    let stored = unpack("98886d6b");
    let read = |path: &std::path::Path| std::fs::read_to_string(stored.path().join(path)).unwrap();
    let committee = Committee::from_toml(&read("committee/epoch-3.toml".as_ref())).unwrap();
    let mut files = stored.path().join("operator/keys").read_dir().unwrap().map(|it| it.unwrap().path());
    let is_secret = |name: &str| name.contains("/epoch-3-") && name.ends_with(".key");
    let secrets = read(&files.find(|path| is_secret(path.to_str().unwrap())).unwrap());
    assert_eq!(committee.identify(&OperatorSecrets::from_toml(&secrets).unwrap()), Ok(Operator(1)));
}

#[test]
fn an_early_folder_keeps_its_readings_receipts_and_statements() {
    let stored = unpack("98886d6b");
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

#[test]
fn what_was_signed_in_format_3_is_never_signed_again() {
    let stored = unpack("1bd5d95f");
    let read = |path| std::fs::read_to_string(stored.path().join(path)).unwrap();
    let first = Arc::new(Committee::from_toml(&read("epoch0/committee.toml")).unwrap());
    let saved: u64 = read("printed/interval").trim().parse().unwrap();
    // The operators had stopped taking reports by this one.
    let (unanswered, now) = (saved + 6, first.schedule().close(saved + 40));

    for next in [saved + 30, saved + 31] {
        let home = Home::open(&stored.path().join("meter2"), first.clone(), |_| {}).unwrap();
        let check = home.with(|meter| {
            for interval in [saved, unanswered] {
                assert_eq!(meter.report(interval), Err(Error::OtherFormat));
                let wh = meter.reading(interval).unwrap();
                assert_eq!(meter.post(now, interval, wh + 1), Err(Error::SecondReading));
                meter.post(now, interval, wh)?;
                assert!(meter.agenda(now).all(|(due, _)| due != interval));
                meter.settle(now, interval)?;
                assert_eq!(meter.report(interval), Err(Error::OtherFormat));
            }
            meter.post(now, next, 1)?;
            // The second time, the first of these has outlasted a restart.
            (saved + 30..=next).try_for_each(|interval| meter.report(interval).map(drop))
        });
        check.unwrap();
    }
}
