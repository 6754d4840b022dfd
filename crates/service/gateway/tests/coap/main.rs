//! A gateway on real sockets, between real meters and operators that are honest, slow or dead.
#![allow(clippy::unwrap_used)]

mod load;
mod site;
#[allow(dead_code, reason = "it is the uploader's stage")]
#[path = "../../../../edge/client/tests/uploader/stage.rs"]
mod stage;

use gridsum_client::access::Access;
use gridsum_client::survey::GatewayHealth;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::datagram::{Credential, DEFERRAL_MS_MIN, PIECE_BYTES_MAX, Request, Response, Wanted};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::status::GatewayStatus;
use site::{Site, Wire, get, until};
use stage::{ACKS, Role, report, spoiled};
use std::time::{Duration, Instant};

const SAVED: Option<Verdict> = Some(Verdict::Saved);
const DAY_MS: i64 = 86_400_000;
const EVERYONE: &[u8] = &[1, 2, 3, 4, 5, 6, 7];

fn poll(site: &Site, parcel: &Parcel) -> Vec<u8> {
    Request::parcel_poll(&parcel.digest(), site.stage.committee.threshold())
}

fn notice(response: Response) -> Option<Notice> {
    if let Response::Hint { notice, .. } = response { Some(notice) } else { None }
}

fn verdict(site: &Site, parcel: &Parcel, response: Response) -> Option<Verdict> {
    response.into_receipt(parcel.epoch(), parcel.into())?.verify(&site.stage.committee).ok()
}

#[test]
fn meters_get_receipts_while_one_operator_is_dead_and_one_is_paused() {
    let site = Site::new([Role::Dead, Role::Paused, ACKS, ACKS, ACKS, ACKS, ACKS]);
    assert_eq!(site.deliver((0..300).map(report).collect(), |_| {}), [SAVED; 300]);
    assert_eq!((site.events("relayed"), site.events("receipt")), (300, 300));
}

#[test]
fn the_parcels_of_a_gateway_that_reaches_no_operator_outlive_its_deaths() {
    let folder = tempfile::tempdir().unwrap();
    let (path, parcels) = (folder.path().join("parcels"), Vec::from_iter((0..40).map(report)));
    let has_all = || {
        let file = std::fs::read(&path).unwrap_or_default();
        parcels.iter().map(Parcel::encode).all(|bytes| file.windows(bytes.len()).any(|it| it == bytes))
    };
    let first = Site::for_a_mesh(0, [Role::Dead; 7], &path);
    parcels.iter().for_each(|parcel| Wire::to(first.address).request(Request::parcel(parcel)));
    until(has_all);
    drop(first);

    let inode = || std::os::unix::fs::MetadataExt::ino(&path.metadata().unwrap());
    let (old, _held) = (inode(), std::fs::File::open(&path).unwrap());
    // By this one's clock, their cutoff has passed.
    let second = Site::for_a_mesh(DAY_MS, [Role::Dead; 7], &path);
    until(|| inode() != old);
    drop(second);
    assert!(has_all());

    // It is started without a mesh's settings by mistake, and is cut off too.
    let (old, _held) = (inode(), std::fs::File::open(&path).unwrap());
    let plain = Site::for_no_mesh([Role::Dead; 7], &path);
    until(|| inode() != old);
    drop(plain);
    assert!(has_all());

    let third = Site::for_a_mesh(0, [ACKS; 7], &path);
    until(|| third.events("receipt") == 40 && !path.exists());
}

#[test]
fn no_other_gateway_touches_their_file_until_it_has_died_and_then_any_empties_it() {
    let folder = tempfile::tempdir().unwrap();
    let (path, parcel) = (folder.path().join("parcels"), report(1));
    let has_it = || {
        let (all, bytes) = (std::fs::read(&path).unwrap_or_default(), parcel.encode());
        all.windows(bytes.len()).any(|it| it == bytes)
    };
    let first = Site::for_a_mesh(0, [Role::Dead; 7], &path);
    Wire::to(first.address).request(Request::parcel(&parcel));
    until(has_it);
    let refusal = gridsum_gateway::ParcelFile::claim(path.clone(), Duration::ZERO).err().unwrap();
    assert!(refusal.to_string().contains("give each its own --handovers"));
    let beside = Site::for_no_mesh([ACKS; 7], &path);
    assert_eq!(beside.deliver(vec![report(2)], |_| {}), [SAVED]);
    assert!(has_it());
    // A runtime that is dropped lets go of its parcels, which a kill does not.
    let left = std::fs::read(&path).unwrap();
    drop((first, beside));
    std::fs::write(&path, left).unwrap();

    let next = Site::for_no_mesh([ACKS; 7], &path);
    until(|| next.events("receipt") == 1 && !path.exists());
}

#[test]
fn a_gateway_that_starts_with_a_slow_clock_passes_on_what_operators_would_save() {
    let site = Site::with_a_clock_ahead_by(-DAY_MS, [Role::Dead, Role::Paused, ACKS, ACKS, ACKS, ACKS, ACKS]);
    assert_eq!(site.deliver(vec![report(1)], |_| {}), [SAVED]);
    let early = Request::parcel(&stage::report_for(50, 1));
    assert_eq!(notice(Wire::to(site.address).ask(early)), Some(Notice::Future));
}

#[test]
fn a_parcel_that_only_a_fast_clock_lets_in_puts_off_no_other_meters_receipt() {
    let folder = tempfile::tempdir().unwrap();
    let site = Site::for_a_mesh(DAY_MS, [ACKS; 7], &folder.path().join("parcels"));
    until(
        || matches!(Wire::to(site.address).ask(Request::time(3, true)), Response::Times(it) if it.len() == 3),
    );
    let early = Request::parcel(&stage::report_for(50, 1));
    Wire::to(site.address).ask(early);
    assert_eq!(site.events("relayed"), 1);
    // Parcels are deferred only while they come faster than the link could carry their receipts.
    let mut wire = Wire::to(site.address);
    let wait_s = (1..20).find_map(|burst| {
        (50 * burst..50 * (burst + 1)).for_each(|meter| wire.request(Request::parcel(&report(meter))));
        (0..50).find_map(|_| match wire.response() {
            Response::Hint { notice: Notice::Pending, wait_ms } => wait_ms.checked_sub(DEFERRAL_MS_MIN),
            _ => None,
        })
    });
    assert!(wait_s.unwrap() < 4_000, "told to wait {wait_s:?} s, though the cutoff is within an hour");
}

#[test]
fn times_come_joined_only_to_a_meter_that_asks_for_that() {
    let site = Site::with_a_clock_ahead_by(0, [ACKS; 7]);
    let ask = |request| Wire::to(site.address).ask(request);
    until(|| matches!(ask(Request::time(3, false)), Response::Times(it) if it.len() == 3));
    for is_short in [true, false] {
        let Response::JoinedTimes(joined) = ask(Request::joined_time(3, is_short)) else {
            panic!("not joined")
        };
        assert!(joined.get(2).is_some() && joined.verify(&site.stage.committee));
    }
}

#[test]
fn one_with_a_fast_clock_marks_no_report_as_late_that_is_on_time() {
    let site = Site::with_a_clock_ahead_by(DAY_MS, [ACKS; 7]);
    // A connection that has had no upload knows nothing of its operator's clock.
    until(
        || matches!(Wire::to(site.address).ask(Request::time(3, true)), Response::Times(it) if it.len() == 3),
    );
    assert_eq!(site.deliver(vec![report(1)], |_| {}), [SAVED]);
    assert!((1..=7).flat_map(|operator| site.stage.seen_by(operator)).all(|upload| !upload.late));
}

#[test]
fn a_gateway_that_cannot_write_its_parcels_still_serves() {
    let folder = tempfile::tempdir().unwrap();
    let site =
        Site::for_a_mesh(0, [Role::Slow(Duration::from_secs(2)); 7], &folder.path().join("none/parcels"));
    assert_eq!(site.deliver(vec![report(1)], |_| {}), [SAVED]);
}

/// The junk is read first, and would be answered first if the piece waited with it for the socket to be empty.
#[test]
fn a_whole_piece_of_a_handover_does_not_wait_behind_junk() {
    let mut wire = None;
    let _site = Site::with([ACKS; 7], 1_000, |listeners| {
        let address = listeners.url().unwrap().trim_start_matches("http://").parse().unwrap();
        let wire = wire.insert(Wire::to(address));
        wire.request(Request::poll(
            Credential { counter: 1, ticket: Default::default() },
            (&report(1)).into(),
        ));
        wire.request(Request::handover(Wanted { epoch: 1, offset: 0, bytes: PIECE_BYTES_MAX }));
    });
    assert!(matches!(wire.unwrap().response(), Response::Piece { .. }));
}

/// A meter that is back from an outage sends nothing until it has the time. Its first requests are not padded.
#[test]
fn nor_does_a_short_request_for_the_time_but_only_within_a_share() {
    let mut wire = None;
    let _site = Site::with([ACKS; 7], 1_000, |listeners| {
        let address = listeners.url().unwrap().trim_start_matches("http://").parse().unwrap();
        let wire = wire.insert(Wire::to(address));
        wire.request(Request::poll(
            Credential { counter: 1, ticket: Default::default() },
            (&report(1)).into(),
        ));
        (0..40).for_each(|_| wire.request(Request::handover(Wanted { epoch: 1, offset: 0, bytes: 0 })));
    });
    let mut wire = wire.unwrap();
    assert_eq!((0..=40).position(|_| notice(wire.response()).is_some()), Some(16));
}

/// A gateway whose uploads are stuck, and a way to it.
fn congested() -> (Site, Wire) {
    let site = Site::new([Role::Stonewalls; 7]);
    Wire::to(site.address).request(Request::parcel(&report(1)));
    until(|| serde_json::from_str::<GatewayStatus>(&get(site.address, "/v1/status")).unwrap().congested);
    let mut wire = Wire::to(site.address);
    // Once this is answered, the thread looks at the link again before it reads more.
    assert_eq!(notice(wire.ask(poll(&site, &report(2)))), Some(Notice::Missing));
    (site, wire)
}

/// Asks for so many pieces, and returns how many come.
fn pieces(site: &Site, wire: &mut Wire, count: usize) -> usize {
    let wanted = Wanted { epoch: 1, offset: 0, bytes: PIECE_BYTES_MAX };
    (0..count).for_each(|_| wire.request(Request::handover(wanted)));
    wire.request(poll(site, &report(2)));
    let is_piece = |response: &Response| matches!(response, Response::Piece { .. });
    std::iter::repeat_with(|| wire.response()).take_while(is_piece).count()
}

/// The lots give 64 on average, and miss these bounds less than once in a million million runs.
#[test]
fn pieces_give_way_to_uploads_that_wait_for_the_link() {
    let (site, mut stranger) = congested();
    let count: usize = (0..16).map(|_| pieces(&site, &mut stranger, 64)).sum();
    assert!((12..=130).contains(&count), "{count}");
}

/// It sends as many requests between a meter's as would put each of those out of turn, if there were turns.
#[test]
fn a_stranger_that_counts_requests_cannot_keep_a_meter_from_every_piece() {
    let (site, mut wire) = congested();
    let mut is_answered = || {
        let meters = pieces(&site, &mut wire, 1);
        pieces(&site, &mut wire, 15);
        meters == 1
    };
    assert!((0..450).any(|_| is_answered()));
}

/// These take five verdicts to tell the reason, which no parcel has room for.
#[test]
fn a_rejection_that_outgrows_its_parcel_is_announced_and_comes_to_the_poll() {
    let [late, conflict, invalid] = [Verdict::Late, Verdict::Conflict, Verdict::Invalid].map(Role::Says);
    let site = Site::new([late, late, conflict, conflict, invalid, Role::Dead, Role::Dead]);
    let (mut meter, parcel) = (Wire::to(site.address), report(1));
    for _ in 0..2 {
        assert_eq!(
            meter.ask(Request::parcel(&parcel)),
            Response::Hint { notice: Notice::Pending, wait_ms: 0 }
        );
    }
    assert_eq!(verdict(&site, &parcel, meter.ask(poll(&site, &parcel))), Some(Verdict::Late));
    assert_eq!(site.deliver(vec![report(2)], drop), [Some(Verdict::Late)]);
}

#[test]
fn a_slow_receipt_follows_its_hint_unasked_and_is_kept_for_polls() {
    let site = Site::new([Role::Slow(Duration::from_secs(2)); 7]);
    let (mut meter, parcel) = (Wire::to(site.address), report(1));
    assert_eq!(notice(meter.ask(poll(&site, &parcel))), Some(Notice::Missing));
    (meter.sent_bytes, meter.received_bytes) = (0, 0);
    assert_eq!(notice(meter.ask(Request::parcel(&parcel))), Some(Notice::Pending));
    assert_eq!(verdict(&site, &parcel, meter.response()), SAVED);
    assert!(meter.received_bytes < meter.sent_bytes);
    assert_eq!(verdict(&site, &parcel, meter.ask(poll(&site, &parcel))), SAVED);
    assert_eq!(verdict(&site, &parcel, meter.ask(Request::parcel(&parcel))), SAVED);
    assert_eq!(site.stage.seen_by(1).len(), 1);
}

#[test]
fn a_refusal_is_passed_on_only_if_an_honest_operator_is_behind_it() {
    let lies = Role::Notes(Notice::BadTicket);
    let site = Site::new([lies, lies, ACKS, ACKS, ACKS, ACKS, ACKS]);
    // Two liars and a spoiled ticket are three refusals. Two liars alone are none.
    assert_eq!(site.deliver(vec![spoiled(1, &[3], 0), report(1)], |_| {}), [None, SAVED]);
}

/// Asked after the totals, the operators would say `late`.
#[test]
fn a_report_with_a_bad_signature_is_refused_again_without_asking_unless_only_liars_said_so() {
    let (accuses, refuses) = (Role::Notes(Notice::BadSignature), Role::Notes(Notice::Unknown));
    for (third, uploads) in [(accuses, 1), (refuses, 2)] {
        let site = Site::new([accuses, accuses, third, Role::Dead, Role::Dead, Role::Dead, Role::Dead]);
        for _ in 0..2 {
            assert_eq!(site.deliver(vec![report(1)], |_| {}), [None]);
        }
        assert_eq!(site.stage.seen_by(1).len(), uploads);
    }
}

#[test]
fn junk_and_replays_at_five_times_the_honest_rate_cost_no_receipt_and_draw_fewer_bytes() {
    let site = Site::new([Role::Dead, Role::Paused, ACKS, ACKS, ACKS, ACKS, ACKS]);
    let mut attacker = Wire::to(site.address);
    let outcomes = site.deliver((0..300).map(report).collect(), |number| {
        // It even knows each report before the meter sends it.
        let meter = number as u64;
        (0..3).for_each(|variant| attacker.request(Request::parcel(&spoiled(meter, EVERYONE, variant))));
        attacker.request(Request::parcel(&report(meter / 2)));
        attacker.request(poll(&site, &report(meter / 2)));
        attacker.arrived();
    });
    assert_eq!(outcomes, [SAVED; 300]);
    until(|| site.metric("gridsum_gateway_backlog_reports") == 0);
    attacker.arrived();
    assert!(0 < attacker.received_bytes && attacker.received_bytes < attacker.sent_bytes);
    let forwarded: usize = site.stage.seen_by(3).iter().map(|upload| upload.meters.len()).sum();
    assert!(forwarded <= 4 * 300, "nothing is sent twice");
    assert!(forwarded > 300, "no junk got as far as the operators");
}

#[test]
fn junk_that_never_gets_a_final_answer_gives_way_to_readings() {
    let site = Site::with([Role::Dead, ACKS, ACKS, ACKS, ACKS, ACKS, ACKS], 200, |_| {});
    let (mut attacker, mut variants) = (Wire::to(site.address), 0..);
    // Four acks, two refusals and one silence.
    let mut attack = || attacker.request(Request::parcel(&spoiled(0, &[2, 3], variants.next().unwrap())));
    until(|| {
        (0..50).for_each(|_| attack());
        site.events("given_up") > 0
    });
    assert_eq!(
        site.deliver((1..=100).map(report).collect(), |_| (0..5).for_each(|_| attack())),
        [SAVED; 100]
    );
    assert!(site.metric("gridsum_gateway_backlog_reports") < 300);
    assert_eq!(site.events("refused"), 0);
}

/// Every parcel has an address of its own, and is a forgery, or a copy of one reading with two tickets spoiled.
#[test]
fn a_flood_from_forged_addresses_does_not_reach_the_link_to_the_operators() {
    let stubborn = Role::Notes(Notice::BadTicket);
    for liar in [Role::Forges, stubborn, Role::Paused] {
        let (site, began) = (Site::new([liar, liar, ACKS, ACKS, ACKS, ACKS, ACKS]), Instant::now());
        let mut variants = 0..;
        let mut flood = |count| {
            for variant in variants.by_ref().take(count) {
                let (parcel, [_, b, c, d]) = match variant % 2 {
                    0 => (spoiled(variant.into(), EVERYONE, 0), u32::to_be_bytes(variant + 2)),
                    _ => (spoiled(0, &[1, 2], variant), u32::to_be_bytes(variant + 2)),
                };
                Wire::from([127, b + 1, c, d], site.address).request(Request::parcel(&parcel));
            }
        };
        until(|| {
            flood(200);
            site.events("vetted") > 5000
        });
        assert_eq!(site.deliver((1..=300).map(report).collect(), |_| flood(20)), [SAVED; 300]);
        let trusted = 4096 + 100 * (began.elapsed().as_secs() + 1);
        assert!(site.events("relayed") <= trusted + 3 * 301, "{}", site.events("relayed"));
    }
}

#[test]
fn a_gateway_that_gets_nothing_through_takes_what_it_has_room_for_and_then_says_so() {
    let site = Site::with([Role::Stonewalls; 7], 1000, |_| {});
    let (mut crowd, mut meters) = (Wire::to(site.address), 0..);
    let mut next = || Request::parcel(&report(meters.next().unwrap()));
    crowd.request(next());
    until(|| serde_json::from_str::<GatewayStatus>(&get(site.address, "/v1/status")).unwrap().congested);
    // Meters behind one NAT, or a forger of their address, use up nothing of each other's.
    (0..100).for_each(|_| crowd.request(next()));
    until(|| site.events("relayed") == 101);
    assert_eq!(notice(Wire::to(site.address).ask(next())), Some(Notice::Pending));

    let mut addresses = (0..=u16::MAX).map(u16::to_be_bytes).map(|[high, low]| [127, 1, high, low]);
    until(|| {
        addresses.by_ref().take(100).for_each(|address| Wire::from(address, site.address).request(next()));
        site.metric("gridsum_gateway_backlog_reports") >= 1000
    });
    assert_eq!(notice(Wire::from([127, 0, 0, 3], site.address).ask(next())), Some(Notice::Busy));
}

#[test]
fn what_the_kernel_drops_shows_in_the_status_and_the_metrics() {
    let mut dropped = 0;
    let site = Site::with([ACKS; 7], 1000, |listeners| {
        let sockets = listeners.datagrams();
        sockets.iter().for_each(|socket| socket.set_receive_buffer_bytes(8192).unwrap());
        let mut crowd = Wire::to(sockets[0].local_addr());
        (0..200).for_each(|meter| crowd.request(Request::parcel(&report(meter))));
        dropped = sockets.iter().map(|socket| socket.dropped().unwrap()).sum();
    });
    let status: GatewayStatus = serde_json::from_str(&get(site.address, "/v1/status")).unwrap();
    assert!(dropped > 100 && status.dropped.datagrams == dropped && status.dropped.last_ms.is_some());
    assert_eq!(site.metric("gridsum_kernel_drops_total{kind=\"datagram\"}"), dropped);
    until(|| site.events("receipt") + dropped == 200);
    let urls = [format!("http://{}", site.address)];
    let access = Access::default();
    let survey = GatewayHealth::ask_all(&urls, &access, site.stage.committee.schedule());
    let said = site.runtime.block_on(survey).unwrap()[0].to_string();
    assert!(said.contains("overloaded") && said.contains(&format!("dropped {dropped} datagrams")), "{said}");
}

/// Sends each of these meters' parcels once, no faster than the gateway reads them.
fn send_once(site: &Site, meters: std::ops::Range<u64>, parcel: impl Fn(u64) -> Parcel) {
    let mut crowd = Wire::to(site.address);
    for some in Vec::from_iter(meters).chunks(64) {
        some.iter().for_each(|meter| crowd.request(Request::parcel(&parcel(*meter))));
        Wire::to(site.address).ask(poll(site, &report(1 << 40)));
    }
}

fn has_reached_the_first_operator(site: &Site, meter: u64) -> bool {
    site.stage.seen_by(1).iter().any(|upload| upload.meters.contains(&meter))
}

#[test]
fn uploads_that_all_reachable_operators_have_give_way_to_new_readings() {
    for alive in [4, 2] {
        let roles = std::array::from_fn(|at| if at < alive { ACKS } else { Role::Dead });
        let site = Site::with(roles, 100, |_| {});
        for first in (0..400).step_by(20) {
            until(|| {
                send_once(&site, first..first + 20, report);
                (first..first + 20).all(|meter| has_reached_the_first_operator(&site, meter))
            });
        }
        assert!(site.metric("gridsum_gateway_backlog_reports") < 200);
    }
}

#[test]
fn parcels_that_need_vetting_reach_the_only_two_operators_that_run() {
    let site = Site::new(std::array::from_fn(|at| if at < 2 { ACKS } else { Role::Dead }));
    let mut sent = 0;
    while site.events("vetted") < 500 {
        send_once(&site, sent..sent + 500, report);
        sent += 500;
    }
    until(|| site.events("relayed") + site.events("busy") == sent);
    assert_eq!(site.events("busy"), 0);
}

#[test]
fn a_head_ends_mailboxes_are_answered_in_order_and_a_bad_one_spoils_no_other() {
    use gridsum_protocol::{coap, mailbox};
    let site = Site::new([Role::Dead, Role::Paused, ACKS, ACKS, ACKS, ACKS, ACKS]);
    let post = |mailboxes: &[Vec<u8>]| {
        site::post(
            site.address,
            mailbox::PATH,
            &Vec::from_iter(mailboxes.iter().flat_map(|it| mailbox::part(it))),
        )
    };
    let parcels = Vec::from_iter((0..3).map(report));
    let mut mailboxes = Vec::from_iter(parcels.iter().map(|parcel| {
        let requests = [b"junk".into(), coap::observe(1, b"test", Request::parcel(parcel))];
        Vec::from_iter([4].into_iter().chain(requests.iter().flat_map(|it| mailbox::part(it))))
    }));
    mailboxes[1].pop();
    until(|| {
        let (status, body) = post(&mailboxes);
        let mut rest = &body[..];
        let verdicts = parcels.iter().map(|parcel| {
            let answer = mailbox::datagrams(mailbox::take_part(&mut rest).unwrap()).next()?;
            verdict(&site, parcel, coap::read_response(answer)?.1)
        });
        (status, Vec::from_iter(verdicts)) == (200, vec![SAVED, None, SAVED])
    });
    assert_eq!([1_000, 1_001].map(|count| post(&vec![vec![4]; count]).0), [200, 400]);
}

/// Each of its requests would wait, and take many times its own bytes.
#[test]
fn a_post_of_mailboxes_is_charged_for_its_requests_and_refused_if_its_sender_has_no_room_for_them() {
    use gridsum_protocol::mailbox;
    let mut settings = gridsum_http::Settings::default();
    settings.limits.upload_memory_mib = 12.try_into().unwrap();
    let site = Site::with_settings([ACKS; 7], &settings);
    let post = |requests: usize| {
        let request = vec![0; 320 / requests];
        let parts = std::iter::repeat_n(&request, requests).flat_map(|it| mailbox::part(it));
        let full = Vec::from_iter([4].into_iter().chain(parts));
        let body = Vec::from_iter(std::iter::repeat_n(&full, 1000).flat_map(|it| mailbox::part(it)));
        site::post(site.address, mailbox::PATH, &body).0
    };
    assert_eq!([post(1), post(8)], [200, 503]);
}
