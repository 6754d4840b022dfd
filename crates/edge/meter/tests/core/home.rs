//! The meter in a folder.

use crate::world::{World, close, config};
use gridsum_meter::home::{Home, HomeError};
use gridsum_meter::{Config, Error, Identity};
use gridsum_protocol::receipt::Receipt;
use std::fs;
use tempfile::TempDir;

fn folder() -> TempDir {
    let (folder, Config { meter, class, secret, .. }) = (tempfile::tempdir().unwrap(), config());
    Identity { meter, district: "North".into(), class, secret }.establish(folder.path()).unwrap();
    folder
}

#[test]
fn of_many_racing_readings_one_is_signed() {
    let (folder, world) = (&folder(), &World::new());
    let post =
        |wh| Home::open(folder.path(), world.trusted(), |_| {})?.with(|meter| meter.post(close(3), 3, wh));
    let results: Vec<_> = std::thread::scope(|scope| {
        let racers: Vec<_> = (0..8).map(|wh| scope.spawn(move || post(wh))).collect();
        racers.into_iter().map(|racer| racer.join().unwrap()).collect()
    });
    assert_eq!(
        results.iter().filter(|it| matches!(it, Err(HomeError::Meter(Error::SecondReading)))).count(),
        7
    );
    assert_eq!(results.iter().flatten().count(), 1);
}

#[test]
fn pruning_leaves_nothing_that_tells_an_old_reading() {
    let folder = folder();
    let path = |name: &str| folder.path().join(name);
    fs::create_dir(path("readings")).unwrap();
    for left_over in ["readings/2.json", "position.json", "book.Abc.draft"] {
        fs::write(path(left_over), "a reading").unwrap();
    }
    let home = Home::open(folder.path(), World::new().trusted(), |it| it.keep_ms = close(96)).unwrap();
    for interval in [3, 50, 100] {
        home.with(|meter| meter.post(close(interval), interval, 1)).unwrap();
        let receipt =
            Receipt { epoch: 0, meter: 7, interval, report: Default::default(), placements: Vec::new() };
        home.keep(close(interval), &receipt).unwrap();
    }
    home.prune(close(100)).unwrap();
    let names = |name| {
        let mut names: Vec<_> = fs::read_dir(path(name)).unwrap().map(|it| it.unwrap().file_name()).collect();
        names.sort();
        names
    };
    assert_eq!(names(""), ["book", "key.json", "readings", "receipts", "spent"]);
    assert_eq!(names("receipts"), ["100.json", "50.json"]);
    assert!(names("readings").is_empty());
    for interval in [2, 3] {
        let again = home.with(|meter| meter.post(close(100), interval, 2));
        assert!(matches!(again, Err(HomeError::Meter(Error::Forgotten))));
    }
}

#[test]
fn errors_name_the_file() {
    let (folder, world) = (folder(), World::new());
    let open = || Home::open(folder.path(), world.trusted(), |_| {}).err().unwrap().to_string();
    fs::write(folder.path().join("book"), "junk").unwrap();
    assert!(open().contains("both damaged"));
    fs::create_dir(folder.path().join("spent")).unwrap();
    assert!(open().contains("spent: Is a directory"));
}
