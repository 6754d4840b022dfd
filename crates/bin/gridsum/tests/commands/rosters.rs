//! What a person is told about a file of meters.

use crate::gridsum;
use gridsum_register::roster_csv::{MeterList, read_roster};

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
        ("district,class\nNorth", "column `meter` is missing"),
        ("meter,wijk\n7,North", "there is no column \"wijk\""),
        ("meter,district\n7,Hill, north", "line 2: the row has 3 values, and the header 2"),
        ("meter,district,status\n7,Hill,removed", "line 2: a removed meter cannot be enrolled"),
        ("meter,Class,Remarks,\n7,INDUSTRIAL,a bakery,", "cannot use the committee file"),
    ];
    for (csv, complaint) in cases {
        std::fs::write(folder.path().join("meters.csv"), csv).unwrap();
        let arguments = "roster change --committee absent --utility-key absent --enrol meters.csv";

        let error = gridsum(&folder, arguments).output().unwrap().stderr;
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

fn file(text: &str) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    file
}

#[test]
fn a_name_in_both_of_its_unicode_forms_is_one_district() {
    let key = hex::encode(gridsum_crypto::pad::ExchangeSecret::random(&mut rand::rng()).public().0);
    let csv = file(&format!("1,Li\u{e8}ge,household,{key},{key}\n2,Lie\u{300}ge,household,{key},{key}\n"));
    let roster = read_roster(csv.path()).unwrap();
    assert_eq!(Vec::from_iter(roster.districts().iter().map(|it| &it.name)), ["Li\u{e8}ge"]);
    assert!(format!("{:#}", read_roster(file("").path()).unwrap_err()).contains("names no meter"));
}

#[test]
fn a_list_of_meters_may_have_any_other_columns() {
    let read = |text| MeterList::read(file(text).path()).map(|list| Vec::from_iter(list.meters()));
    for text in
        ["17", "meter,reason\n17,stolen", "17,2027-03-01,stolen", "EAN;why\n17;", "Why,Meter\nstolen,17"]
    {
        assert_eq!(read(text).unwrap(), [17], "{text}");
    }
    for (text, why) in [
        ("meter\n17,18", "line 2: the row has 2"),
        ("meter,status\n17,Installed", "is installed"),
        ("No,Meter id\n1,17", "unclear which column"),
    ] {
        assert!(format!("{:#}", read(text).unwrap_err()).contains(why), "{text}");
    }
}

#[test]
fn a_mistyped_zone_is_not_taken_for_utc() {
    let folder = tempfile::tempdir().unwrap();
    for (zone, option, complaint) in [
        ("Europe/Amsterdm", "", "which is no time zone"),
        ("Europe/Amsterdm", " --tz UTC", "absent"),
        ("Europe/Amsterdam", "", "absent"),
        ("", "", "absent"),
    ] {
        let arguments = format!("roster sync absent --committee absent --utility-key absent{option}");

        let output = gridsum(&folder, &arguments).env("TZ", zone).output();
        let error = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(error.contains(complaint), "{zone}: {error}");
    }
}
