//! What a person is told about a file of meters.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use std::process::Command;

#[test]
fn an_error_in_a_csv_names_its_line_and_column() {
    let folder = tempfile::tempdir().unwrap();
    let key = hex::encode(gridsum_crypto::pad::ExchangeSecret::random(&mut rand::rng()).public().0);
    let sound = format!("E0043007052870318,North,household,{key},{key}");
    let cases = [
        (&*sound, "cannot use the committee file"),
        (
            "E0043007052870318,North,house",
            "line 1, column `class`: expected household or industrial, not \"house\"",
        ),
        (
            "meter,class\n7,household\n4.3E+13,household",
            "line 3, column `meter`: \"4.3E+13\" is not a meter id",
        ),
        ("Signing_key,Meter\nabc,7", "line 2, column `signing_key`: expected 64 hex digits"),
        ("district,meter\nNorth,", "line 2, column `meter` is empty"),
        ("meter,distrikt\n7,North", "there is no column \"distrikt\""),
        ("Meter;Signing key\r\n;\r\n7;abc\r\n", "line 3, column `signing_key`: expected 64 hex digits"),
        ("district\nNorth", "column `meter` is missing"),
    ];
    for (csv, complaint) in cases {
        std::fs::write(folder.path().join("meters.csv"), csv).unwrap();
        let arguments = "roster change --committee absent --utility-key absent --enrol meters.csv".split(' ');
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum"));
        let error = command.args(arguments).current_dir(&folder).output().unwrap().stderr;
        let error = String::from_utf8(error).unwrap();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_csv_given_as_the_roster_is_not_taken_for_a_newer_format() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "meter,district,class,signing_key,exchange_key\n").unwrap();
    let error = format!("{:#}", gridsum_ceremony::files::read_roster(file.path()).unwrap_err());
    assert!(error.contains("CSV") && !error.contains("upgrade"), "{error}");
}
