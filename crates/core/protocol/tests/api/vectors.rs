//! Builds one whole interval from fixed seeds, and holds it against the files in `docs/vectors`.
//!
//! After a deliberate change of format, run with `GRIDSUM_WRITE_VECTORS=1` and review the difference.

use crate::history::{change, enrolment};
use crate::world::{FACTORY, INTERVAL, World, class, secret, some_hash};
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_crypto::{Commitments, Point, Scalar, Share, commit, dealing, open, scalar_to_i64};
use gridsum_protocol::amendment::{Amendment, Overlap, RosterChange};
use gridsum_protocol::answer::{Frame, FrameBody, Group, Notice, Verdict};
use gridsum_protocol::certificate::Ground;
use gridsum_protocol::cover::{Count, Fate, Rule};
use gridsum_protocol::evidence::{Accusation, Evidence};
use gridsum_protocol::lane::{Batch, Body, Head, Scope};
use gridsum_protocol::list::{Listed, Page, Part};
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::sums::{Basis, PartialSums};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::totals::{Outcome, Refusal, Statement, Summary};
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Hash, MeterId, Operator, wire};
use hex::encode as hex;
use serde_json::{Value, json};

pub fn reading(meter: MeterId) -> i64 {
    if meter == FACTORY { 250_000 } else { meter as i64 * 37 - 400 }
}

pub fn pin(name: &str, value: Value) {
    let path = format!("{}/../../../docs/vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("GRIDSUM_WRITE_VECTORS").is_some() {
        std::fs::write(&path, format!("{value:#}\n")).unwrap();
    }
    let pinned: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(pinned == value, "{name}.json no longer matches: the wire format has changed");
}

#[test]
fn committee_roster_and_keys() {
    let world = World::new(7);
    let committee = &world.committee;
    pin(
        "committee",
        json!({
            "file": committee.file(),
            "terms_bytes": hex(wire::encode(committee.terms())),
            "fingerprint": committee.fingerprint(),
            "keyset": committee.keyset(),
        }),
    );
    let districts = world.roster.districts().iter().map(|district| {
        let digest = wire::digest("gridsum/1 district", district);
        json!({ "name": district.name, "meters": district.meters.len(), "digest": digest })
    });
    let (bytes, digest) = (hex(world.roster.encode()), world.roster.digest());
    pin("roster", json!({ "bytes": bytes, "districts": Value::from_iter(districts), "digest": digest }));

    let keys = |meter| json!({ "seed": hex(secret(meter).as_bytes()), "enrolment": world.roster.find(meter).unwrap().1 });
    pin("meter-keys", Value::from_iter([1, FACTORY].map(keys)));

    let keys = committee.terms().prepare_coalition_keys().unwrap();
    let pads = keys.pads(&committee.keyset(), 1, &ExchangeSecret::from_seed(secret(1).as_bytes()));
    let coalitions = world.threshold().coalitions().zip(pads).map(|(set, pad)| {
        let mut held = world.rehearsal.operators.iter().flat_map(|operator| &operator.coalitions);
        let (_, secret) = held.find(|(other, _)| *other == set).unwrap();
        json!({ "coalition": set, "secret": hex(*secret.to_bytes()), "pad": hex(pad.0) })
    });
    pin("pads", json!({ "meter": 1, "coalitions": Value::from_iter(coalitions) }));
}

#[test]
fn reports_and_shares() {
    let world = World::new(7);
    let keyset = world.committee.keyset();
    let reports = [1, FACTORY].map(|meter| world.report(meter, reading(meter)));
    let described = reports.iter().map(|report| {
        let header = report.header();
        let claim = report.claim(world.roster.find(header.meter).unwrap().1.signing_key);
        assert!(claim.verify(&keyset));
        json!({
            "meter": header.meter,
            "interval": header.interval,
            "class": header.class,
            "wh": reading(header.meter),
            "nonce": hex(report.dealing().part(dealing::Part::Nonce)),
            "offset": hex(report.stub().offset.unwrap()),
            "commitments": Value::from_iter(report.dealing().commitments().iter().map(hex)),
            "hidden": report.stub().hidden,
            "digest": claim.digest,
            "signature": hex(claim.signature),
            "id": report.id(),
            "stub_bytes": hex(wire::encode(&report.stub())),
            "bytes": hex(report.bytes()),
        })
    });
    pin("report", Value::from_iter(described));

    let shares: Vec<_> = world.threshold().operators().map(|i| (i, world.share(i, &reports[0]))).collect();
    let opening = open(&shares[..3].iter().map(|(i, share)| (*i, share)).collect::<Vec<_>>());
    let show = |share: &Share| json!({ "value": hex(share.value.as_bytes()), "blinding": hex(share.blinding.as_bytes()) });
    pin(
        "shares",
        json!({
            "meter": 1,
            "G": Point::from(commit(&Scalar::ONE, &Scalar::ZERO)),
            "H": Point::from(commit(&Scalar::ZERO, &Scalar::ONE)),
            "shares": Value::from_iter(shares.iter().map(|(_, share)| show(share))),
            "opening": show(&opening),
        }),
    );
}

#[test]
fn upload_frames_and_receipt() {
    let world = World::new(7);
    let reports = [1, FACTORY, 3].map(|meter| world.report(meter, reading(meter)));
    let ticket = |report: &Report| {
        TicketKey::new(&world.pads(Operator(1), report.header().meter)).ticket(&report.id(), 0)
    };
    let bytes =
        Upload::encode(INTERVAL, false, reports.iter().map(|report| (&report.bytes()[..], ticket(report))));
    pin(
        "upload",
        json!({ "interval": INTERVAL, "operator": 1, "meters": [1, FACTORY, 3], "bytes": hex(bytes) }),
    );

    let receipt = world.receipt(&reports, 0, 0b101, &[Verdict::Saved; 5]);
    assert_eq!(receipt.verify(&world.committee), Ok(Verdict::Saved));
    pin("receipt", json!({ "receipt": receipt, "bytes": hex(wire::encode_versioned(&receipt)) }));
    let short = [0b111, 0b101].map(|members| {
        let receipt = world.short_receipt(&reports, 0, members);
        json!({ "receipt": receipt, "bytes": hex(wire::encode_versioned(&receipt)) })
    });
    pin("short-receipt", json!(short));

    let leaves = reports.map(|report| Group::leaf(report.header().meter, &report.id()));
    let group = Group::new(INTERVAL, &leaves);
    let ack = FrameBody::Verdict(Verdict::Saved, receipt.placements[0].verdicts[0].signature);
    let mut response = Vec::new();
    Frame { group: 0, members: 0b101, body: ack }.write(&mut response);
    Frame { group: 0, members: 0b010, body: FrameBody::Notice(Notice::Busy) }.write(&mut response);
    pin(
        "frames",
        json!({
            "operator": 1,
            "leaves": leaves,
            "root": group.root,
            "digest": group.digest(&world.committee.fingerprint(), Verdict::Saved, 0b101),
            "frames": [{ "group": 0, "members": 5, "verdict": "saved" }, { "group": 0, "members": 2, "notice": "busy" }],
            "bytes": hex(response),
        }),
    );
}

#[test]
fn list_of_three_pages() {
    let entries: Vec<_> = (1..=514).map(|meter| Listed { meter, report: some_hash(meter).into() }).collect();
    let leaves: Vec<Hash> = gridsum_protocol::list::page_leaves(&entries);
    pin(
        "list",
        json!({
            "entries": "meters 1 to 514, each with report = hash(\"test\", meter as u64)",
            "leaves": leaves,
            "part": Part::of(&entries),
            "last_page": Page::of(&entries, 2),
        }),
    );
}

#[test]
fn publication() {
    let world = World::new(7);
    // Meter 52 stays silent.
    let [large, small] =
        [1..=51, 53..=55].map(|meters| meters.map(|m| world.report(m, reading(m))).collect::<Vec<_>>());
    let listed = |reports: &[Report]| -> Vec<_> {
        reports.iter().map(|report| Listed { meter: report.header().meter, report: report.id() }).collect()
    };
    let statement = |district, outcome, counted, enrolled, list| {
        Statement::new(district, outcome, Count { counted, enrolled }, list)
    };
    let (total, refused) = (add_up(&world, &large), Outcome::Refused { reason: Refusal::TooFewMeters });
    let publication = world.publish(vec![
        statement(Some("Harbour"), total, 51, 52, vec![Part::of(&listed(&large))]),
        statement(Some("Øvre Dal"), refused, 3, 3, vec![Part::of(&listed(&small))]),
        statement(None, total, 51, 55, Vec::new()),
    ]);
    assert_eq!(publication.statements[0].wh(), Some((1..=51).map(reading).sum()));
    let reports = [large, small].concat();
    pin(
        "publication",
        json!({
            "publication": publication,
            "statement_bytes": Value::from_iter(publication.statements.iter().map(|s| hex(wire::encode(s)))),
            "summary_digest": publication.signed.summary.digest(),
            "total": publication.total(0),
            "entries": Value::from_iter(listed(&reports).iter().map(|entry| hex(wire::encode(entry)))),
            "stubs": Value::from_iter(reports.iter().map(|report| hex(wire::encode(&report.stub())))),
        }),
    );
}

#[test]
fn amendments() {
    let world = World::new(7);
    let mut history = world.history();
    let rows =
        world.adopt(INTERVAL - 1, history.next_place(), vec![change(&[55], &[("Øvre Dal", enrolment(1))])]);
    history.extend(rows.clone()).unwrap();
    let adoption = world.adopt(INTERVAL, history.next_place(), vec![world.successor(4).handing_over()]);
    history.extend(adoption.clone()).unwrap();
    let amendments = history
        .amendments()
        .map(|a| json!({ "bytes": hex(wire::encode_versioned(a)), "digest": a.digest() }));
    let holds_from = history.holds_from(&adoption);
    pin(
        "amendments",
        json!({
            "amendments": Value::from_iter(amendments),
            "adoptions": ([&rows, &adoption].map(|it| hex(wire::encode_versioned(it)))),
            "motion_digest": adoption.certificate.motion.digest(&world.committee, Ground::Approval),
            "handover": history.committee_chain().handover(1),
            "holds_from": holds_from,
            "roster": history.roster_at(world.roster, holds_from).digest(),
        }),
    );
}

/// New keys overlap until the amendment that ends that. Then a committee is announced, and handed over to.
#[test]
fn announcements() {
    let (world, mut adoptions) = (World::new(7), Vec::new());
    let (mut history, next) = (world.history(), world.successor(4));
    let rows = RosterChange::split(&[], [("Øvre Dal", secret(200).enrolment(1, Class::Household))]).remove(0);
    let rows =
        Amendment::sign_rows(history.next_place(), rows, Overlap::UntilNextChange, &world.rehearsal.utility);
    let end = Amendment::ending_overlap(rows.next_place());
    let announcement = Amendment::announcing(end.next_place(), next.committee.file().clone());
    let handover = Amendment::handing_over(announcement.next_place(), next.committee.file().clone());
    let mut served = None;
    for (interval, amendment) in [(1, rows), (3, end), (4, announcement), (17, handover)] {
        let (digest, adoption) = (amendment.digest(), world.adopt_signed(interval, vec![amendment.into()]));
        let bytes = wire::encode_versioned(&adoption);
        history.extend(wire::decode_versioned(&bytes).unwrap()).unwrap();
        served = served.or(history.committee_chain().announcement(1).cloned());
        adoptions.push(json!({ "bytes": hex(bytes), "digest": digest }));
    }
    let overlapping = Vec::from_iter((0..40).filter(|interval| history.former_term(*interval).is_some()));
    assert_eq!(overlapping, [13, 14]);
    pin(
        "announcements",
        json!({
            "adoptions": adoptions,
            "former_rows_count_in": overlapping,
            "announcement": served,
            "earliest_first_interval": served.as_ref().map(|it| it.verify_announcement(&world.committee, 0).unwrap()),
        }),
    );
}

/// Meters are removed, added, rekeyed and moved, and a district comes and another goes.
#[test]
fn rosters() {
    let world = World::new(7);
    let rekeyed = |meter| secret(200).enrolment(meter, Class::Household);
    let mut history = world.history();
    let mut steps = Vec::new();
    let mut record = |history: &gridsum_protocol::history::History| {
        let roster: Roster = history.roster_at(world.roster.clone(), u64::MAX);
        let districts = roster.districts().iter().map(|district| {
            let meters = Value::from_iter(district.meters.iter().map(|enrolment| enrolment.meter));
            json!({ "name": district.name, "meters": meters })
        });
        let adoption = history.adoptions().last().unwrap();
        steps.push(json!({
            "adoption_bytes": hex(wire::encode_versioned(adoption)),
            "districts": Value::from_iter(districts),
            "roster": roster.digest(),
        }));
    };
    let harbour = [enrolment(4), rekeyed(5), enrolment(60), enrolment(61)].map(|row| ("Harbour", row));
    let dal = [enrolment(1), enrolment(6)].map(|row| ("Øvre Dal", row));
    let changes = vec![change(&[3, 4, 6], &[]), change(&[], &[&harbour[..], &dal].concat())];
    history.extend(world.adopt(1, history.next_place(), changes)).unwrap();
    record(&history);
    let changes = vec![change(&[60], &[("Harbour", rekeyed(61))])];
    history.extend(world.adopt(2, history.next_place(), changes)).unwrap();
    record(&history);
    let changes = vec![change(&[1, 6, 53, 54, 55], &[("Annex", enrolment(3))])];
    history.extend(world.adopt(3, history.next_place(), changes)).unwrap();
    record(&history);
    pin("rosters", json!({ "steps": steps }));
}

#[test]
fn cover() {
    // Each district's meters that were counted, and those enrolled.
    let cases: [&[(u64, u64)]; 7] = [
        &[(50, 200), (50, 201), (49, 49)],
        &[(49, 196), (1, 4)],
        &[(49, 197), (1, 4)],
        &[(49, 49), (1, 5)],
        &[(30, 30), (20, 20), (1, 5000), (0, 0)],
        &[(1249, 5000), (1250, 5000)],
        &[],
    ];
    // In these, 49 meters of the first district are disowned.
    let discounted: [&[(u64, u64)]; 4] =
        [&[(50, 150), (50, 50)], &[(50, 55)], &[(49, 60), (1, 4)], &[(49, 60), (30, 30), (20, 20)]];
    let case = |(districts, disowned): (&[(u64, u64)], u64)| {
        let count = |&(counted, enrolled)| Count { counted, enrolled };
        let counts = districts.iter().map(count).zip([disowned].into_iter().chain(std::iter::repeat(0)));
        let ruling = Rule { meters_min: 50, coverage_min_percent: 25 }.apply_discounting(counts);
        let show = |count: Count, refusal, in_system_total| {
            let Count { counted, enrolled } = count;
            json!({
                "counted": counted, "enrolled": enrolled,
                "refusal": refusal, "in_system_total": in_system_total,
            })
        };
        let district =
            |(count, fate): (Count, &Fate)| show(count, fate.refusal(), Some(fate.is_in_system_total()));
        json!({
            "districts": Value::from_iter(districts.iter().map(count).zip(&ruling.fates).map(district)),
            "system": show(ruling.system_count, ruling.system.err(), None),
        })
    };
    let cases = cases.map(|it| (it, 0)).into_iter().chain(discounted.map(|it| (it, 49)));
    // The most that leave a large district its cover, and one more.
    let whole: [(&[(u64, u64)], u64); 2] = [(&[(1400, 1400)], 1050), (&[(1400, 1400)], 1051)];
    let cases = Vec::from_iter(cases.chain(whole).map(case));
    let version = gridsum_protocol::cover::RULE_VERSION;
    pin("cover", json!({ "version": version, "meters_min": 50, "coverage_min_percent": 25, "cases": cases }));
}

/// Each offence of an operator, and the nearest thing to it that an honest one signs.
#[test]
fn evidence() {
    let (world, accused) = (World::new(7), Operator(4));
    let (committee, key) = (world.committee.fingerprint(), world.key(accused));
    let scope = Scope { committee, roster: world.roster.digest(), interval: INTERVAL, slice: 0 };
    let (end, head) = Batch::sign(&scope, accused, Head::default(), Body::End, key);
    let fork = |previous| {
        let (seal, _) = Batch::sign(&scope, accused, previous, Body::Seal(Vec::new()), key);
        Evidence::Fork(Box::new([end.link(&scope), seal.link(&scope)]))
    };

    let report = world.report(1, reading(1));
    let basis = Basis { committee, interval: INTERVAL, commitments: vec![world.commitments(&report)] };
    let sums = |owner| {
        let shares = vec![world.share(owner, &report).to_bytes()];
        Evidence::BadSums(Box::new((basis.clone(), PartialSums::sign(accused, basis.digest(), shares, key))))
    };

    let published = world.publish(crate::totals::statements(1)).signed;
    let vote = |summary| (summary, world.endorse(accused, &summary));
    let two_roots = |other| Evidence::TwoRoots(Box::new([vote(published.summary), vote(other)]));
    let false_root = |other| Evidence::FalseRoot(Box::new((other, vote(other).1, published.clone())));
    let rival = Summary { root: some_hash(1), ..published.summary };
    let next = Summary { interval: INTERVAL + 1, ..rival };

    let proven = [fork(Head::default()), sums(Operator(5)), two_roots(rival), false_root(rival)];
    let unproven = [fork(head), sums(accused), two_roots(next), false_root(published.summary)];
    assert!(proven.iter().all(|evidence| evidence.verify(&world.committee, None).is_some()));
    assert!(unproven.iter().all(|evidence| evidence.verify(&world.committee, None).is_none()));
    pin("evidence", json!({ "proven": proven.map(Accusation), "unproven": unproven.map(Accusation) }));
}

/// Opens the sum of the reports from three operators' summed shares.
fn add_up(world: &World, reports: &[Report]) -> Outcome {
    let (operators, mut sums) = ([2, 5, 7].map(Operator), <[Share; 3]>::default());
    let mut commitments = Commitments::default();
    for report in reports {
        commitments += &Commitments::of(&report.dealing()).unwrap();
        sums.iter_mut().zip(operators).for_each(|(sum, operator)| *sum += &world.share(operator, report));
    }
    let opening = open(&operators.into_iter().zip(&sums).collect::<Vec<_>>());
    assert_eq!(opening.commitment(), commitments.constant());
    let shifts: i64 = reports.iter().map(|report| class(report.header().meter).shift()).sum();
    Outcome::Published {
        wh: scalar_to_i64(&opening.value).unwrap() - shifts,
        blinding: opening.blinding.to_bytes(),
    }
}
