//! Who and what a running committee turns away.

use crate::deployment::{Deployment, METERS, eventually, own_keys, reports, row};
use crate::support::copy_whole;
use gridsum_ceremony::files::read_secrets;
use gridsum_client::Delivery;
use gridsum_protocol::Operator;
use gridsum_protocol::amendment::{Amendment, Place, RosterChange, Warrant};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::application::Application;
use gridsum_protocol::keys::{Signature, SigningKey};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::report::Report;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Hash, wire};
use std::os::unix::fs::PermissionsExt;

/// Other bytes under a parcel's tickets.
fn relabel(parcel: &Parcel, report: Vec<u8>) -> Parcel {
    let tickets = (1..=7).map(|operator| parcel.ticket(Operator(operator))).collect();
    Parcel::with_tickets(&Report::decode(report.into()).unwrap(), tickets)
}

fn refusal(delivery: &Delivery) -> Option<Notice> {
    delivery.notices.main_refusal().filter(|_| delivery.outcome.is_none())
}

#[test]
fn strangers_revoked_meters_unsigned_changes_and_replays_are_refused() {
    let mut it = Deployment::start();
    let committee = it.committee("epoch0");

    // A change that is unsigned, signed by another or for another deployment, not applied for, replayed or postdated.
    let utility = read_secrets(&it.path("utility.key")).unwrap().signing;
    let place = Place { sequence: 0, previous: committee.fingerprint() };
    let apply = |issued_ms, place, meter, key: &SigningKey| {
        let (application, mut run) = Application::sign(
            issued_ms,
            place,
            [RosterChange { remove: vec![meter], enrol: Vec::new() }],
            key,
        );
        (application, run.remove(0))
    };
    let (good, removal) = apply(2, place, 10, &utility);
    let unsigned = Amendment::new(place, removal.change().clone(), Warrant::Utility(Signature([0; 64])));
    for (submission, why) in [
        ((good.clone(), unsigned), "not signed"),
        (apply(3, place, 10, &SigningKey::from_seed(&[7; 32])), "not signed"),
        (apply(3, Place { previous: Hash([1; 32]), ..place }, 10, &utility), "does not follow"),
        ((good, apply(2, place, 11, &utility).1), "not one of the roster changes"),
        (apply(1, place, 11, &utility), "another change since"),
        (apply(u64::MAX, place, 11, &utility), "dated in the future"),
    ] {
        let (status, text) =
            it.ask((1, 0), "/v1/amendments", Some(wire::encode_versioned(&submission))).unwrap();
        assert!(status == 422 && text.contains(why), "{status} {text}");
    }
    it.write("bad.csv", format!("9,,,{0},{0}\n", "00".repeat(32)));
    assert!(
        it.run(3, "roster change --utility-key utility.key --enrol bad.csv").contains("the key is unusable")
    );
    it.write("slip.csv", "meter,reason\n1,stolen\n541448820012345000,rounded\n".into());
    let said = it.run(1, "roster change --utility-key utility.key --remove slip.csv");
    assert!(said.contains("slip.csv, line 3: meter 541448820012345000 was never enrolled"), "{said}");

    // Whoever steals the utility's key can hold a ceremony of its own, but no operator votes for the result.
    it.ceremony("thief", &[11, 12, 13, 14], 1, "--after epoch0");
    it.run(3, "epoch wait thief/committee.toml --wait 0");
    let stolen_since = it.next_interval();
    it.start_node((11, 0));
    assert_eq!(it.publication(stolen_since).signed.summary.amendment, None);

    // This is held now, since once the change is adopted its first cutoff will not wait.
    let elsewhere = it.ceremony(
        "elsewhere",
        &[21, 22, 23, 24],
        1,
        "--meters meters.csv --first-close 2127-01-01T00:00:00Z",
    );

    // Meter 1 is removed, 2 gets a new key, 3 moves, 4 changes class and 100 joins.
    it.write("remove.csv", "meter\n1\n".into());
    it.write(
        "enrol.csv",
        [
            "meter,district,class,signing_key,exchange_key\n".into(),
            row(2, "", 202),
            "3,Hill\n4,,industrial\n".into(),
            row(100, "Harbour", 100),
        ]
        .concat(),
    );
    let from = it.amend("roster change --remove remove.csv --enrol enrol.csv --at-once");
    assert_eq!(it.run(0, "history --json").lines().count(), 1);
    assert!(it.run(0, "roster show").contains("\n3,Hill,household,"));
    let before = it.deliver(&committee, reports(&committee, from - 1, own_keys([1, 100])));
    assert_eq!((before[0].outcome, refusal(&before[1])), (Some(Verdict::Saved), Some(Notice::UnknownMeter)));

    let meters = own_keys([1, 2, 4, 200, 3, 100]).chain([(2, 202)]).chain(own_keys(6..=METERS));
    let mut sent = reports(&committee, from, meters);
    // Meter 5's report from another committee's epoch 0, and from another interval with only the number changed.
    let old = reports(&committee, from - 1, own_keys([5])).remove(0);
    let mut relabelled = old.report().to_vec();
    relabelled[13..21].copy_from_slice(&from.to_le_bytes());
    sent.extend([reports(&elsewhere, from, own_keys([5])).remove(0), relabel(&old, relabelled)]);
    let deliveries = it.deliver(&committee, sent);
    let refusals: Vec<_> = deliveries.iter().filter_map(refusal).collect();
    let (unknown, forged) = (Notice::UnknownMeter, Notice::BadTicket);
    assert_eq!(refusals, [unknown, forged, Notice::WrongClass, unknown, forged, forged]);

    // The same report, untouched, in an upload for this interval.
    let replay = Upload::encode(from, false, [(&old.report()[..], old.ticket(Operator(1)))].into_iter());
    let (_, frames) = it.ask((1, 0), "/v1/reports", Some(replay.into())).unwrap();
    assert!(frames.as_bytes().ends_with(&wire::encode(&(1u8, Notice::WrongInterval))));

    let totals = it.publication(from);
    let counts: Vec<_> = totals.districts().iter().map(|d| (d.counted, d.enrolled, d.wh())).collect();
    assert_eq!(counts, [(52, 54, Some((6..=METERS as i64).sum::<i64>() + 2 + 100)), (1, 1, None)]);
    it.run(0, &format!("audit --interval {from}"));
    assert!(is_shut_out(&it, 11), "a stranger's node was let in");
}

#[test]
fn a_removed_operator_and_its_epochs_reports_are_refused() {
    let mut it = Deployment::start_on_time(&[1, 2, 3, 4]);
    let old = it.committee("epoch0");
    copy_whole(&it.path("op4/keys"), &it.path("kept-keys"));
    it.write("home.csv", it.run(0, "meter init --dir home --meter 100 --district Harbour"));
    it.amend("roster change --enrol home.csv");

    // With operator 3 down, the handover needs the signature of operator 4, which is leaving.
    it.kill_node((3, 0));
    let new = it.ceremony("epoch1", &[1, 2, 3, 5], 1, "--after epoch0");
    it.start_node((5, 0));
    it.run(0, &format!("epoch approve epoch1/committee.toml --dir op4 --fingerprint {}", new.fingerprint()));
    let from = it.handover("epoch1");
    let first_file = it.ask((1, 0), "/v1/committee?epoch=0", None).unwrap().1;
    assert_eq!(serde_json::from_str(&first_file).ok().as_ref(), Some(old.file()));
    let stale = reports(&old, from, own_keys([1]));
    let mut relabelled = stale[0].report().to_vec();
    relabelled[1] = 1;
    let relabelled = it.deliver(&new, vec![relabel(&stale[0], relabelled)]);
    assert_eq!(refusal(&relabelled[0]), Some(Notice::BadTicket));
    let stale = it.deliver(&old, stale);
    assert_eq!(refusal(&stale[0]), Some(Notice::WrongEpoch));
    // A meter that hears so finds the new committee by itself.
    for transport in ["auto", "udp"] {
        let interval = it.next_interval();
        it.run(0, &format!("meter submit --dir home --wh 5 --interval {interval} --transport {transport}"));
        std::fs::remove_file(it.path("home/epochs")).unwrap();
    }
    // These meters report the interval that closed last, which must be one of the new committee's.
    let totals = it.publication(from);
    crate::device::find_the_new_committee(&it);
    assert!(totals.verify(&new).is_ok() && totals.verify(&old).is_err());

    // Operator 3 comes back with an empty disk, and learns of both amendments from its peers.
    std::fs::remove_dir_all(it.path("op3/data")).unwrap();
    it.start_node((3, 0));
    let has_old_key =
        |operator| it.files(&format!("op{operator}/keys"), "epoch-0").iter().any(|n| n.ends_with(".key"));
    eventually("the old keys to be erased", || !(1..=4).any(has_old_key) && it.is_ready((3, 0)));
    eventually("the old pads to be erased", || it.files("op1/data/pads", "").len() == 1);
    assert!(
        !it.files("op1/data/tickets", "").is_empty(),
        "a probe about the old epoch gets no notice that it trusts"
    );

    // Operator 4 kept a copy of its keys, and acts as if nothing had changed.
    it.kill_node((4, 0));
    ["op4/data", "op4/keys"].into_iter().for_each(|folder| std::fs::remove_dir_all(it.path(folder)).unwrap());
    std::fs::rename(it.path("kept-keys"), it.path("op4/keys")).unwrap();
    // Without its anchor's copies, any totals that it gets have come from the committee.
    std::fs::remove_dir_all(it.path("op4/node.anchor/data/shelf")).unwrap();
    it.start_node((4, 0));
    it.kill_node((1, 0));
    let signers = it.publication(it.next_interval()).verify(&new).unwrap();
    assert_eq!(signers.iter().map(|operator| operator.0).collect::<Vec<_>>(), [2, 3, 4]);
    assert!(is_shut_out(&it, 4), "a removed operator was let in");

    let secrets = it.files("op1/keys", "epoch-1").into_iter().find(|name| name.ends_with(".key"));
    let key_file = it.path("op1/keys").join(secrets.unwrap());
    std::fs::set_permissions(key_file, std::fs::Permissions::from_mode(0o644)).unwrap();
    assert!(it.run(3, "node --config op1/node.toml").contains("chmod 600"));
}

/// Whether a node that is running has never had a word from the committee.
fn is_shut_out(it: &Deployment, operator: usize) -> bool {
    let status: serde_json::Value =
        serde_json::from_str(&it.ask((operator, 0), "/v1/status", None).unwrap().1).unwrap();
    status["next"] == 0 && status["peers"].as_array().unwrap().iter().all(|peer| peer["silent_ms"].is_null())
}
