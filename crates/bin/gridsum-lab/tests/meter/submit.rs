//! `gridsum-meter init` and `gridsum-meter submit`.

use crate::support::{Running, gridsum};
use crate::{Home, OTHERS_WH, committee, scenario, total};
use gridsum_fixtures::process::expect;
use gridsum_protocol::roster::Class;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

#[test]
fn init_makes_one_private_key_and_never_replaces_it() {
    let folder = tempfile::tempdir().unwrap();
    let init = |code, meter| {
        let mut command = gridsum(&format!("meter init --header --meter {meter} --dir m"));
        expect(code, command.args(["--district", "Oost, Zuid"]).current_dir(&folder))
    };
    let row = init(0, 7);
    assert!(
        row.starts_with("meter,district,class,signing_key,exchange_key\n7,\"Oost, Zuid\",household,"),
        "{row}"
    );
    assert_eq!(init(0, 7), row);
    assert!(init(3, 8).contains("already holds the key of meter 7"));

    let key = folder.path().join("m/key.json");
    assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    fs::set_permissions(key, Permissions::from_mode(0o644)).unwrap();
    assert!(init(3, 7).contains("chmod 600"));
}

#[test]
fn a_utilitys_own_id_reads_back_as_it_was_typed() {
    let folder = tempfile::tempdir().unwrap();
    let init = |code, options| {
        expect(code, gridsum(&format!("meter init --dir m --district North {options}")).current_dir(&folder))
    };
    assert!(init(0, "--meter E0043007052870318").starts_with("E0043007052870318,North,"));
    assert!(init(0, "--meter e0043007052870318 --json").contains(r#""number":"17072692487162649342""#));
    assert!(init(3, "--meter 7").contains("the key of meter E0043007052870318"));
    assert!(init(2, "--meter 4.3E+13").contains("is not a meter id"));
}

#[test]
fn a_submitted_reading_counts_once_and_every_refusal_says_why() {
    let running = committee();
    let home = Home::new(&running, 51);
    let submit = |home: &Home, code, arguments| expect(code, &mut home.meter(&format!("submit {arguments}")));
    let backup = ["book", "spent"].map(|name| home.folder.join(name)).map(|it| (fs::read(&it).unwrap(), it));
    assert!(submit(&home, 1, "--interval 0 --wh 40000").contains("outside this meter's class"));
    assert!(submit(&home, 0, "--interval 0 --wh -700").contains("saved"));
    assert!(submit(&home, 0, "--interval 0 --wh -700 --json").contains(r#""outcome":"saved""#));
    assert!(submit(&home, 1, "--interval 0 --wh -701").contains("already signed a different reading"));
    assert!(submit(&home, 3, "--interval 1000 --wh 1").contains("check the number and the clock"));
    // A hint ends nothing, so this one waits out its time. The others must not wait for it, with the cutoff coming.
    let stranger = Home::new(&running, 999);
    let stranger = std::thread::spawn(move || submit(&stranger, 3, "--interval 0 --wh 1 --timeout 10"));

    // With its records rolled back in another place, the meter no longer knows better. The committee does.
    let receipt = running.folder.path().join("receipt.json");
    fs::rename(home.folder.join("receipts/0.json"), &receipt).unwrap();
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let folder = home.folder.with_extension("restored");
    fs::rename(&home.folder, &folder).unwrap();
    let home = Home { folder, ..home };
    assert!(submit(&home, 1, "--interval 0 --wh 5").contains("conflict"));
    assert!(stranger.join().unwrap().contains("not enrolled"));

    assert_eq!(total(&running), (OTHERS_WH - 700, 51));
    assert!(submit(&Home::new(&running, 52), 1, "--interval 0 --wh 9").contains("late"));
    expect(0, gridsum("audit --wait 60 --receipt").arg(receipt).arg("--committee").arg(&home.committee));
}

#[test]
fn a_households_meter_that_the_roster_has_as_industrial_loses_no_reading() {
    let mut scenario = scenario();
    scenario.meters[50].class = Class::Industrial;
    let running = Running::start(&scenario);
    let home = Home::new(&running, 51);
    for _ in 0..2 {
        assert!(expect(0, &mut home.meter("submit --interval 0 --wh 7")).contains("saved"));
        fs::remove_file(home.folder.join("receipts/0.json")).unwrap();
    }
    assert_eq!(total(&running), (OTHERS_WH + 7, 51));
}

#[test]
fn a_home_learns_its_district_from_its_audit_and_is_warned_of_another() {
    let running = committee();
    let home = Home::new(&running, 51);
    expect(0, &mut home.meter("submit --interval 0 --wh 7"));
    running.publication(0);
    let audit = |options: &str| {
        let mut audit = gridsum(&format!("audit --wait 60 {options} --receipt"));
        expect(0, audit.arg(home.folder.join("receipts/0.json")).arg("--committee").arg(&home.committee))
    };
    let (said, warning) =
        (audit(""), r#"WARNING: meter 51 is enrolled in district "North", and not in "City""#);
    assert!(said.contains(r#"on the list of district "North""#) && !said.contains("WARNING"), "{said}");
    let said = audit("--district City");
    assert!(said.contains(warning) && !said.contains("smaller"), "{said}");

    // The home had asked for another district than the one that its row was given.
    let key_file = home.folder.join("key.json");
    fs::write(&key_file, fs::read_to_string(&key_file).unwrap().replace("North", "City")).unwrap();
    assert!(audit("").contains(warning));
}
