//! `gridsum audit --follow` beside the played operators, whose signed totals rest on no reports.

use crate::town;
use gridsum_audit::record::{Entry, Outcome, Record};
use gridsum_ceremony::files::establish_key;
use gridsum_client::access::Access;
use gridsum_fixtures::process::{Guarded, Logged};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::Operator;
use gridsum_protocol::amendment::{Amendment, Place, RosterChange};
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::evidence::{Accusation, Evidence};
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::totals::{SignedSummary, Summary};
use serde_json::{Value, json};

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
    let audit = |arguments: &str| town.gridsum(&format!("audit {arguments}"));
    let run = |code, arguments| {
        let output = audit(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let follow = "--follow --record record --admin-listen 127.0.0.1:0";

    // The second process knows of both only from the record.
    for last_word in ["Interval 4 FAILED", "auditing every interval"] {
        let auditor = start(&town, &format!("audit {follow}"));
        town.eventually(last_word, || town.log().contains(last_word));
        let url =
            format!("{}/metrics", town.log().split("admin=\"").nth(1).unwrap().split('"').next().unwrap());
        let request = Access::default().client().unwrap().build().unwrap().get(url);
        let metrics = town.runtime.block_on(async { request.send().await?.text().await });
        let second = audit(follow).output();
        drop(auditor);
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

#[test]
fn evidence_that_is_served_only_after_the_audit_comes_into_the_record_and_slander_does_not() {
    let town = town(None, &[("Harbour", 0..60)]);
    town.served.write().unwrap().lists = Some(Default::default());
    let secrets = Vec::from_iter((0..13).map(|meter| (meter, MeterSecret::random(&mut rand::rng()))));
    // Meter 12 keeps its own key, so the proof against it is false.
    let rows = secrets[..12].iter().map(|(meter, it)| ("Harbour", it.enrolment(*meter, Class::Household)));
    town.adopt(15, RosterChange::split(&[], rows).remove(0));
    town.publish(22, |_, _| Some(100));
    let (key, folder) =
        (establish_key(&town.path("record.key"), &mut rand::rng()).unwrap(), town.path("record"));
    std::fs::create_dir(&folder).unwrap();
    let record = Record::new(&folder, &town.committee, key.public());
    let ((summary, findings, offences), audited_ms) = (Default::default(), gridsum_client::now_ms());
    let outcome = Outcome::Passed;
    let before_the_restart =
        Entry { interval: 20, outcome, audited_ms, summary, reports: 60, findings, offences };
    record.append(&before_the_restart, &key).unwrap();

    let _auditor = start(&town, "audit --follow --record record --admin-listen 127.0.0.1:0");
    town.eventually("the audit", || town.log().contains("Interval 21"));

    let recipient = Recipient::new(town.committee.terms()).unwrap();
    let dealers = secrets.into_iter().map(|(meter, it)| Dealer::new(meter, Class::Household, it, &recipient));
    let twice = |it: &Dealer, interval| Box::new([7, 8].map(|wh| it.report(interval, wh).unwrap().stub()));
    let proofs = dealers.flat_map(|it| [20, 21].map(|interval| Evidence::TwoReadings(twice(&it, interval))));
    town.served.write().unwrap().evidence = proofs.map(Accusation).collect();
    let entries = || record.read(20..22).unwrap().entries;
    town.eventually("the offences", || entries().iter().all(|it| !it.offences.is_empty()));
    let cheats = Vec::from_iter((0..12).map(|meter| format!("meter {meter}: two_readings")));
    let found = Vec::from_iter(entries().into_iter().map(|it| (it.outcome, it.offences)));
    assert_eq!(found, [(Outcome::Passed, cheats.clone()), (Outcome::Failed, cheats)]);
}

/// Seven intervals of a minute, of which two are overdue.
fn town_with_holes() -> town::Town {
    town_with_holes_from(1_760_911_260_000)
}

fn town_with_holes_from(first_close_ms: u64) -> town::Town {
    let meters = Vec::from_iter((0..60).map(|meter| ("Harbour", meter)));
    let mut town = town::Town::with_interval(60_000, &std::env::temp_dir(), None, &meters);
    town.rehearsal.terms.schedule.first_close_ms = first_close_ms;
    town.committee = town.rehearsal.sign().unwrap();
    town.write("committee.toml", &town.committee.to_toml());
    town.served.write().unwrap().lists = Some(Default::default());
    town.publish(7, |_, _| Some(100));
    town.served.write().unwrap().overdue = vec![2, 4];
    town
}

fn start(town: &town::Town, arguments: &str) -> Logged {
    Logged::start_afresh(&mut town.gridsum(arguments), town.path("office.log")).unwrap()
}

#[test]
fn overdue_intervals_hold_up_no_later_audit_and_get_their_own_even_after_a_restart() {
    let town = town_with_holes();
    let (key, folder) =
        (establish_key(&town.path("record.key"), &mut rand::rng()).unwrap(), town.path("record"));
    std::fs::create_dir(&folder).unwrap();
    let record = Record::new(&folder, &town.committee, key.public());
    let (outcome, (summary, findings, offences)) = (Outcome::Passed, Default::default());
    record
        .append(
            &Entry { interval: 0, outcome, audited_ms: 0, summary, reports: 60, findings, offences },
            &key,
        )
        .unwrap();
    let has =
        |intervals: &[u64]| record.read(0..7).unwrap().entries.iter().map(|it| &it.interval).eq(intervals);

    let follow = "audit --follow --record record --admin-listen 127.0.0.1:0";
    let auditor = start(&town, follow);
    town.eventually("the later ones", || has(&[0, 1, 3, 5, 6]));
    town.served.write().unwrap().overdue = vec![4];
    town.eventually("one that has come", || has(&[0, 1, 2, 3, 5, 6]));
    drop(auditor);
    town.served.write().unwrap().overdue.clear();
    let _auditor = start(&town, follow);
    town.eventually("the other", || has(&[0, 1, 2, 3, 4, 5, 6]));
}

#[test]
fn an_auditor_whose_clock_is_a_day_slow_passes_over_an_overdue_interval_too() {
    let town = town_with_holes_from(gridsum_client::now_ms() + 86_400_000);
    town.served.write().unwrap().overdue = vec![2];
    let _auditor = start(&town, "audit --follow --record record --admin-listen 127.0.0.1:0");
    let is_audited = |interval: u64| town.log().contains(&format!("Interval {interval} "));
    town.eventually("the earlier ones", || is_audited(1));
    town.eventually("the later ones", || (3..7).all(is_audited));
    assert!(!is_audited(2));
}

#[test]
fn nor_do_they_hold_up_the_command_that_follows_the_totals() {
    let town = town_with_holes();
    let _follower = start(&town, "totals --interval 1 --follow");
    town.eventually("the first", || town.log().contains("Interval 1,"));
    town.eventually("the next, or a warning", || {
        ["Interval 3,", "still waiting"].iter().any(|it| town.log().contains(it))
    });
    assert!(town.log().contains("Interval 3,"));
    town.eventually("the last", || town.log().contains("Interval 6,"));
    town.served.write().unwrap().overdue = vec![4];
    town.publish(8, |_, _| Some(500));
    town.eventually("a new one", || town.log().contains("Interval 7,"));
    let log = town.log();
    let printed = log.lines().filter_map(|line| line.strip_prefix("Interval ")?.split(',').next());
    assert_eq!(Vec::from_iter(printed), ["1", "3", "5", "6", "2", "7"]);
}

#[test]
fn a_reader_that_follows_prints_an_overdue_interval_though_it_takes_seconds_to_fetch() {
    let town = crate::town(None, &[("Harbour", 0..2)]);
    town.publish(3, |_, _| Some(500));
    town.served.write().unwrap().overdue = vec![1, usize::MAX];
    let (_reader, lines) = Guarded::printing(&mut town.gridsum("totals --interval 0 --json --follow"));
    let mut printed =
        lines.map(|line| serde_json::from_str::<serde_json::Value>(&line).unwrap()["interval"].take());
    assert_eq!([printed.next().unwrap(), printed.next().unwrap()], [0, 2]);
    town.served.write().unwrap().slow = Some((1, std::time::Duration::from_secs(3)));
    town.served.write().unwrap().overdue = vec![usize::MAX];
    let is_printed = (4..30).any(|until| {
        town.publish(until, |_, _| Some(500));
        printed.next().unwrap() == 1
    });
    assert!(is_printed);
}

/// The next committee's cutoff is a century long, so none of its intervals is due yet.
#[test]
fn a_months_report_goes_by_each_committees_own_cutoff() {
    let town = town(None, &[("Harbour", 0..60)]);
    let (old, nowhere) = (&town.rehearsal, |_, _| Default::default());
    let mut next =
        Rehearsal::new(town.committee.threshold(), 1, old.terms.first_roster, nowhere, &mut rand::rng());
    (next.terms.epoch, next.terms.previous) = (1, town.committee.fingerprint());
    (next.terms.schedule, next.terms.notice_intervals) = (old.terms.schedule, old.terms.notice_intervals);
    next.terms.schedule.cutoff_ms = 36_500 * 86_400_000;
    let (committee, file) = (town.committee.fingerprint(), next.sign().unwrap().file().clone());
    let (place, (roster, root)) = (Place { sequence: 0, previous: committee }, Default::default());
    let amendment = Some(Amendment::handing_over(place, file.clone()).digest());
    let summary = Summary { committee, epoch: 0, interval: 3, roster, amendment, statements: 0, root };
    let endorse = |operator: Operator| Endorsement {
        operator,
        signature: old.operators[operator.index()].signing.sign(&summary.digest()),
    };
    let adoption =
        SignedSummary { summary, signatures: town.committee.threshold().operators().map(endorse).collect() };
    let mut chain = CommitteeChain::new(town.committee.clone().into());
    let (key, folder) =
        (establish_key(&town.path("record.key"), &mut rand::rng()).unwrap(), town.path("record"));
    std::fs::create_dir(&folder).unwrap();
    let mut handovers = gridsum_gateway::HandoverFile::open(folder.join("handovers"), &mut chain);
    chain.extend(Handover { place, committee: file, adoption }).unwrap();
    handovers.keep(&chain).unwrap();
    for interval in 0..3 + old.terms.notice_intervals {
        let (outcome, (summary, findings, offences)) = (Outcome::Passed, Default::default());
        let entry = Entry { interval, outcome, audited_ms: 0, summary, reports: 60, findings, offences };
        Record::new(&folder, &town.committee, key.public()).append(&entry, &key).unwrap();
    }
    let line = format!("audit --record record --month 2025-10 --auditor {}", hex::encode(key.public().0));
    gridsum_fixtures::process::expect(0, &mut town.gridsum(&line));
}
