//! `gridsum audit --follow` beside the played operators, whose signed totals rest on no reports.

use crate::town;
use gridsum_audit::record::{Entry, Outcome, Record};
use gridsum_ceremony::files::establish_key;
use gridsum_client::access::Access;
use serde_json::{Value, json};
use std::fs::File;
use std::process::Command;

#[test]
fn an_auditor_that_was_away_records_the_gap_and_false_totals_fail_with_a_proof_and_an_alarm() {
    let town = town(None, &[("Harbour", 0..60)]);
    town.served.write().unwrap().lists = Some(Default::default());
    town.publish(5, |_, _| Some(100));
    town.served.write().unwrap().stubs_from = 3;
    let (key, folder) =
        (establish_key(&town.path("record.key"), &mut rand::rng()).unwrap(), town.path("record"));
    std::fs::create_dir(&folder).unwrap();
    let (summary, findings, offences) = Default::default();
    let first = Entry {
        interval: 0,
        outcome: Outcome::Passed,
        audited_ms: 0,
        summary,
        reports: 60,
        findings,
        offences,
    };
    Record::new(&folder, &town.committee, key.public()).append(&first, &key).unwrap();
    let audit = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum"));
        command
            .args(["audit", "--committee", "committee.toml"])
            .args(arguments.split(' '))
            .current_dir(town.path(""));
        command
    };
    let run = |code, arguments| {
        let output = audit(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let follow = "--follow --record record --admin-listen 127.0.0.1:0";

    // The second process knows of both only from the record.
    for last_word in ["Interval 4 FAILED", "auditing every interval"] {
        let log = File::create(town.path("office.log")).unwrap();
        let mut auditor = audit(follow).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        town.eventually(last_word, || town.log().contains(last_word));
        let url =
            format!("{}/metrics", town.log().split("admin=\"").nth(1).unwrap().split('"').next().unwrap());
        let request = Access::default().client().unwrap().build().unwrap().get(url);
        let metrics = town.runtime.block_on(async { request.send().await?.text().await });
        let second = audit(follow).output();
        auditor.kill().and_then(|()| auditor.wait()).unwrap();
        let alarms =
            metrics.unwrap().lines().filter(|it| it.starts_with("gridsum") && !it.ends_with(" 0")).count();
        assert_eq!(alarms, 3);
        assert!(String::from_utf8_lossy(&second.unwrap().stderr).contains("another auditor writes"));
    }

    let report: Value =
        serde_json::from_str(&run(1, "--record record --month 2025-10 --tz Europe/Brussels --json")).unwrap();
    // Twelve days, of which one has 25 hours.
    assert_eq!(json!([report["intervals"], report["passed"], report["not_audited"]]), json!([1156, 1, 1153]));
    let column = |list: &str, name: &str| {
        Value::from_iter(report[list].as_array().unwrap().iter().map(|it| it[name].clone()))
    };
    let columns = [column("failed", "interval"), column("gaps", "first"), column("gaps", "last")];
    assert_eq!(json!(columns), json!([[3, 4], [1, 5], [2, 1155]]));
    assert!(
        run(1, "--bundle record/3.bundle").contains("Interval 3 FAILED") && !folder.join("4.bundle").exists()
    );
    assert!(run(3, "--record record --month 2025-09").contains("no interval of 2025-09 is due"));
    assert!(run(2, "--follow").contains("--record"));
}
