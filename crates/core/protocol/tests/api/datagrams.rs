//! Tickets, parcels, datagrams, and the CoAP around them.

use crate::vectors::pin;
use crate::world::{FACTORY, INTERVAL, World, class};
use gridsum_protocol::answer::{Group, Notice, Verdict};
use gridsum_protocol::custody::{CustodyNote, CustodyTag, Outlook, PADDED_BYTES};
use gridsum_protocol::datagram::{
    Credential, GroupVerdict, Request, Response, Subject, poll_digest, relay_group_reports,
};
use gridsum_protocol::note::Note;
use gridsum_protocol::parcel::{PARCEL_BYTES_MAX, Parcel};
use gridsum_protocol::report::Report;
use gridsum_protocol::signed_time::{Challenge, JoinedTimes, Nonces, SignedTime};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, MeterId, Operator, coap, wire};
use hex::encode as hex;
use serde_json::{Value, json};

const BUSY: Response = Response::Hint { notice: Notice::Busy, wait_ms: 0 };

impl World {
    fn parcel(&self, meter: MeterId, wh: i64) -> Parcel {
        self.dealer(meter, class(meter)).parcel(INTERVAL, wh).unwrap()
    }

    fn ticket_key(&self, operator: Operator, meter: MeterId) -> TicketKey {
        TicketKey::new(&self.pads(operator, meter))
    }
}

#[test]
fn a_meter_and_each_operator_derive_one_key_that_is_theirs_alone() {
    for world in World::each() {
        let operators = || world.threshold().operators();
        let keys: Vec<_> = operators().map(|operator| world.ticket_key(operator, 1)).collect();
        assert_eq!(world.dealer(1, class(1)).ticket_keys(), keys);
        for (operator, key) in operators().zip(&keys) {
            assert_eq!(keys.iter().filter(|other| *other == key).count(), 1);
            assert_ne!(world.ticket_key(operator, 3), *key);
            // Whichever `f` others collude, a pad goes into the key that none of them has.
            for coalition in world.threshold().coalitions().filter(|it| !it.contains(operator)).step_by(7) {
                let theirs: Vec<_> = coalition.iter().flat_map(|member| world.pads(member, 1)).collect();
                assert!(
                    world.pads(operator, 1).iter().any(|pad| theirs.iter().all(|other| other.0 != pad.0))
                );
            }
        }
    }
}

#[test]
fn a_parcel_is_read_whole_or_not_at_all_and_its_digest_covers_its_tickets() {
    let parcel = World::new(10).parcel(FACTORY, 1);
    let bytes = parcel.encode();
    assert_eq!(
        (Parcel::decode(&bytes.clone().into()).as_ref(), bytes.len()),
        (Ok(&parcel), PARCEL_BYTES_MAX)
    );
    // Cut to the length for a smaller committee, a report may be well formed. It is then another, which no ticket covers.
    for length in 0..bytes.len() {
        let Ok(cut) = Parcel::decode(&bytes[..length].to_vec().into()) else { continue };
        assert!([48, 96].contains(&(bytes.len() - length)) && cut.id() != parcel.id());
    }
    let changed = |position: usize, byte| {
        let mut bytes = bytes.clone();
        bytes[position] = byte;
        Parcel::decode(&bytes.into())
    };
    assert!(changed(1, 0).is_err() && changed(1, 11).is_err());
    let spoiled = changed(2, !bytes[2]).unwrap();
    assert!(spoiled.id() == parcel.id() && spoiled.digest() != parcel.digest());
}

#[test]
fn what_is_no_request_of_ours_gets_coap_s_own_answer_or_none() {
    let poll = Request::parcel_poll(&Hash::default(), World::new(4).threshold());
    let answer = |head: &str, payload: &[u8]| {
        let datagram = [&hex::decode(head.replace(' ', "")).unwrap(), payload].concat();
        let response = match coap::read_request(&datagram) {
            Ok((caller, _)) => caller.respond(&BUSY),
            Err(refusal) => refusal,
        };
        response.inspect(|it| assert!(it.len() <= datagram.len())).map(|it| hex(&it[..4]))
    };
    for (what, head, payload, expected) in [
        ("confirmable", "4102 abcd 77 b172 ff", &poll[..], Some("6144abcd")),
        ("non-confirmable", "5102 abcd 77 b172 ff", &poll, Some("5144abcd")),
        (
            "with a host, a port and a content format",
            "4002 abcd 3168 421633 4172 112a ff",
            &poll,
            Some("6044abcd"),
        ),
        ("a ping", "4000 abcd", &[], Some("7000abcd")),
        ("another path", "4002 abcd b173 ff", &poll, Some("6084abcd")),
        ("a longer path", "4002 abcd b172 0172 ff", &poll, Some("6084abcd")),
        ("a GET", "4001 abcd b172", &[], Some("6085abcd")),
        ("in blocks", "4002 abcd b172 d10308 ff", &poll, Some("6082abcd")),
        ("junk for a payload", "4002 abcd b172 ff", b"junk", Some("6080abcd")),
        ("no payload", "4002 abcd b172", &[], Some("6080abcd")),
        ("a response, which could start a loop", "6044 abcd ff", &poll, None),
        ("a non-confirmable response", "5044 abcd ff", &poll, None),
        ("a reset", "7000 abcd", &[], None),
        ("another version of CoAP", "8002 abcd b172 ff", &poll, None),
        ("a token of nine bytes", "4902 abcd 000000000000000000 b172 ff", &poll, None),
        ("half a header", "4002", &[], None),
    ] {
        assert_eq!(answer(head, payload).as_deref(), expected, "{what}");
    }
}

#[test]
fn datagrams_that_are_read_together_are_read_as_each_is_alone() {
    let mut all = Vec::new();
    for (world, meter) in World::each().flat_map(|it| {
        let it = std::rc::Rc::new(it);
        [(it.clone(), 1), (it, FACTORY)]
    }) {
        let (parcel, credential) =
            (world.parcel(meter, 1), Credential { counter: 1, ticket: Default::default() });
        let envelope =
            Request::envelope(&parcel, world.dealer(meter, class(meter)).ticket_keys(), Operator(1), 1);
        for payload in [
            envelope,
            Request::report(credential, parcel.report()),
            Request::probe(credential, (&parcel).into()),
        ] {
            let whole = coap::observe_custody(1, b"abcd", payload, [7; 4], PADDED_BYTES);
            all.extend((0..=whole.len()).step_by(3).flat_map(|cut| [whole[..cut].to_vec(), whole.clone()]));
        }
    }
    let alone = all.iter().map(|it| coap::read_request(it));
    assert!(coap::read_requests(all.iter().map(|it| &it[..])).eq(alone));
}

#[test]
fn a_poll_without_its_padding_draws_no_verdict() {
    let world = World::new(7);
    let parcel = world.parcel(1, 1);
    let mut poll = Request::poll(Credential { counter: 1, ticket: Default::default() }, (&parcel).into());
    poll.truncate(62);
    let (caller, _) = coap::read_request(&coap::request(0, &[], poll)).unwrap();
    assert!(caller.respond(&Response::Verdict(verdict(&world, &[parcel]))).is_none());
    assert!(caller.respond(&BUSY).is_some());
}

#[test]
fn all_responses_to_one_request_together_are_no_longer_than_it() {
    let poll = Request::poll(
        Credential { counter: 1, ticket: Default::default() },
        (&World::new(7).parcel(1, 0)).into(),
    );
    let request = coap::observe(0, &[], poll.clone());
    let (mut caller, _) = coap::read_request(&request).unwrap();
    let responses = std::iter::from_fn(|| caller.respond_for_now(&BUSY)).take(request.len());
    let bytes: usize = responses.map(|response| response.len()).sum();
    assert!((request.len() / 2..=request.len()).contains(&bytes), "{bytes} for {}", request.len());

    // One that does not observe gets an empty acknowledgement first, which counts too.
    let request = coap::request(0, &[], poll);
    let (mut caller, _) = coap::read_request(&request).unwrap();
    let responses = std::iter::from_fn(|| caller.respond_for_now(&BUSY)).take(request.len());
    let first_bytes: usize = responses.map(|response| response.len()).sum();
    let piece = |length| Response::Piece { total: 0, bytes: vec![0; length] };
    let longest = (0..request.len()).rev().find_map(|length| caller.respond(&piece(length))).unwrap();
    assert!(first_bytes > 0 && first_bytes + longest.len() <= request.len());
}

#[test]
fn an_envelope_gives_each_peer_its_ticket_and_its_own_covers_every_byte() {
    for (world, meter) in World::each().zip([1, FACTORY, 1]).chain(World::each().zip([FACTORY, 1, FACTORY])) {
        let (parcel, dealer, relay) =
            (world.parcel(meter, 1), world.dealer(meter, class(meter)), Operator(3));
        let keys = dealer.ticket_keys();
        let ticketed = |bytes: &[u8], by: Operator| match Request::decode(&bytes.to_vec().into()) {
            Ok(Request::Relay(it)) => {
                let own = keys[by.index()].envelope_ticket(
                    &it.subject.id,
                    it.credential.counter,
                    &it.tickets,
                    it.wants_note,
                );
                Some(it).filter(|it| it.credential.ticket == own)
            }
            _ => None,
        };
        let bytes = Request::envelope(&parcel, keys, relay, 7);
        assert_eq!(bytes.len(), 10 + 4 * keys.len() + parcel.report().len());
        let opened = ticketed(&bytes, relay).unwrap();
        assert_eq!((opened.credential.counter, opened.report.unwrap().bytes()), (7, parcel.report()));
        for peer in world.threshold().operators().filter(|peer| *peer != relay) {
            assert_eq!(opened.tickets.of(peer, relay), keys[peer.index()].short_ticket(&parcel.id()));
            assert_eq!(ticketed(&bytes, peer), None);
        }
        let for_note = Request::envelope_for(true, &parcel, keys, relay, 7);
        assert!(!opened.wants_note && ticketed(&for_note, relay).unwrap().wants_note);
        assert_eq!(ticketed(&[&for_note[..2], &bytes[2..]].concat(), relay), None);
        for position in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[position] ^= 1;
            assert_eq!((ticketed(&changed, relay), ticketed(&bytes[..position], relay)), (None, None));
        }
    }
}

#[test]
fn pending_and_the_longest_short_receipt_fit_a_household_s_envelope_and_its_parcel() {
    for world in World::each() {
        let (parcel, notice) = (world.parcel(1, 1), Notice::Pending);
        let fits = |payload: &[u8], pending: &Response, count: usize| {
            let receipt = Response::from(world.short_receipt(&vec![world.report(1, 1); count], 0, 1));
            let requests = [coap::observe, coap::request]
                .map(|write| [0, 8].map(|length| write(0, &vec![0; length], payload.into())));
            requests.as_flattened().iter().all(|request| {
                let mut caller = coap::read_request(request).unwrap().0;
                caller.respond_for_now(pending).is_some() && caller.respond(&receipt).is_some()
            })
        };
        assert!(fits(&Request::parcel(&parcel), &Response::Hint { notice, wait_ms: 0 }, 32));
        let envelope = Request::envelope(&parcel, world.dealer(1, class(1)).ticket_keys(), Operator(1), 1);
        let pending = Response::Notice { notice, wait_ms: 0, tag: Default::default() };
        let largest = [32, 16, 8].into_iter().find(|&count| fits(&envelope, &pending, count));
        assert_eq!(largest, Some(relay_group_reports(world.threshold())));
    }
}

/// These are the two ways in which stock libraries deliver a late answer.
#[test]
fn a_slow_answer_is_a_notification_to_an_observer_and_a_separate_response_to_anyone_else() {
    let poll = Request::parcel_poll(&Hash::default(), World::new(4).threshold());
    for (request, expected) in [
        (coap::observe(0xabcd, &[0x77], poll.clone()), ["6145abcd7760ff", "51455432776101ff"]),
        (coap::request(0xabcd, &[0x77], poll.clone()), ["6000abcd", "5144543277ff"]),
    ] {
        let (mut caller, _) = coap::read_request(&request).unwrap();
        let responses = [caller.respond_for_now(&BUSY), caller.respond(&BUSY)].map(|it| hex(it.unwrap()));
        let payload = hex(wire::encode_datagram(&BUSY));
        assert_eq!(responses.each_ref().map(|it| it.trim_end_matches(&payload)), expected);
    }
}

#[test]
fn tickets_and_datagrams_match_their_vectors() {
    let world = World::new(7);
    let parcels = [(1, -363), (FACTORY, 250_000), (3, -289)].map(|(meter, wh)| world.parcel(meter, wh));
    let (parcel, key) = (&parcels[0], world.ticket_key(Operator(1), 1));
    let each = world.threshold().operators().map(|operator| {
        let key = world.ticket_key(operator, 1);
        json!({
            "operator": operator,
            "key": hex(wire::encode(&key)),
            "ticket": hex(parcel.ticket(operator).0),
            "short_ticket": hex(key.short_ticket(&parcel.id()).0),
        })
    });
    pin(
        "tickets",
        json!({
            "meter": 1,
            "id": parcel.id(),
            "operators": Value::from_iter(each),
            "parcel_bytes": hex(parcel.encode()),
            "parcel_digest": parcel.digest(),
        }),
    );

    let credential = |counter| Credential { counter, ticket: key.ticket(&parcel.id(), counter) };
    let (dealer, relay) = (world.dealer(1, class(1)), Operator(1));
    let for_poll = Credential { counter: 750, ticket: key.ticket(&poll_digest(INTERVAL, &parcel.id()), 750) };
    let (notice, wait_ms) = (Notice::Pending, 1500);
    let tag = key.notice_tag(&parcel.id(), 501, notice, wait_ms);
    let reports = parcels.each_ref().map(|it| Report::decode(it.report().clone()).unwrap());
    let time_ms = world.committee.schedule().close(INTERVAL);
    let time = SignedTime::sign(&world.committee, world.key(Operator(1)), time_ms);
    assert_eq!(
        (time.verify(&world.committee), wire::encode(&time).len()),
        (Some(Operator(1)), SignedTime::BYTES)
    );
    assert_eq!(SignedTime { time_ms: time_ms + 1, ..time }.verify(&world.committee), None);
    let times = [2, 5, 7]
        .map(|it| SignedTime::sign(&world.committee, world.key(Operator(it)), time_ms + u64::from(it)));
    let joined = JoinedTimes::new(&world.committee, &times).unwrap();
    assert!(joined.verify(&world.committee));
    assert_eq!((joined.get(2), joined.get(3)), (Some((Operator(7), time_ms + 7)), None));
    for index in 0..joined.0.len() {
        let (mut spoilt, cut) = (joined.clone(), JoinedTimes(joined.0[..index].into()));
        spoilt.0[index] ^= 1;
        assert!(!spoilt.verify(&world.committee) && !cut.verify(&world.committee), "{index}");
    }
    let mut note = Note::new(world.threshold());
    for operator in world.threshold().operators().take(5) {
        note.set(operator, world.ticket_key(operator, 1).saved_tag(&parcel.id()));
    }
    let custody = CustodyNote::new(gridsum_protocol::OperatorSet(0b101_1101), |it| {
        let (key, (is_announced, is_handed_over)) = (world.ticket_key(it, 1), (it.0 == 3, it.0 == 4));
        let outlook = Outlook { backlog_s: 9 * it.0, second: 20 + it.0, is_announced, is_handed_over };
        let tag = CustodyTag::new(&key, &parcel.id(), outlook);
        assert!(CustodyTag::all(&[(key, &parcel.id()); 20], outlook).eq([tag; 20]));
        assert_eq!([0, 2].map(|at| tag.verify(&key, &parcels[at].id())), [Some(outlook), None]);
        tag
    });
    let challenge = Challenge { epoch: 0, nonce: Hash([7; 32]) };
    let nonces = Nonces::new([&challenge.nonce, &Hash([8; 32])]);
    let signed =
        SignedTime::sign_with(&world.committee, world.key(Operator(1)), time.time_ms, Some(&nonces.root()));
    assert_eq!(signed.verify(&world.committee), None);
    let fresh = nonces.answers(vec![signed]).next().unwrap();
    let exchanges = [
        (
            "report",
            501,
            Request::report(credential(501), parcel.report()),
            Response::Notice { notice, wait_ms, tag },
        ),
        (
            "poll",
            750,
            Request::poll(for_poll, Subject::from(parcel)),
            Response::Verdict(verdict(&world, &parcels)),
        ),
        ("parcel", 501, Request::parcel(parcel), Response::Hint { notice, wait_ms }),
        (
            "parcel poll",
            750,
            Request::parcel_poll(&parcel.digest(), world.threshold()),
            world.receipt(&reports, 0, 0b101, &[Verdict::Late; 3]).into(),
        ),
        (
            "envelope",
            501,
            Request::envelope(parcel, dealer.ticket_keys(), relay, 501),
            Response::Notice { notice, wait_ms, tag },
        ),
        (
            "relay poll",
            750,
            Request::relay_poll(parcel.into(), dealer.ticket_keys(), relay, 750, world.threshold()),
            world.short_receipt(&reports, 0, 0b111).into(),
        ),
        (
            "envelope for a note",
            501,
            Request::envelope_for(true, parcel, dealer.ticket_keys(), relay, 501),
            Response::Note(note),
        ),
        (
            "envelope for custody",
            501,
            Request::envelope(parcel, dealer.ticket_keys(), relay, 501),
            Response::Custody(custody),
        ),
        ("time", 900, Request::time(1, false), Response::Times(vec![time])),
        ("fresh time", 900, Request::fresh_time(challenge, 1, 2, false), Response::FreshTimes(fresh)),
        ("joined times", 900, Request::joined_time(3, true), Response::JoinedTimes(joined)),
    ];
    let exchanges = exchanges.map(|(kind, counter, payload, response)| {
        let request = match response {
            Response::Custody(_) => coap::observe_custody(
                counter,
                b"abcd",
                payload,
                key.custody_ticket(&parcel.id(), counter.into()),
                PADDED_BYTES,
            ),
            _ => coap::observe(counter, b"abcd", payload),
        };
        let mut caller = coap::read_request(&request).unwrap().0;
        // These say that an answer will follow, so they must not look like the last response.
        let is_for_now =
            matches!(response, Response::Notice { .. } | Response::Hint { .. } | Response::Custody(_));
        let answer = if is_for_now { caller.respond_for_now(&response) } else { caller.respond(&response) };
        let answer = answer.unwrap();
        assert_eq!(coap::read_response(&answer), Some((b"abcd".into(), response)));
        assert_eq!((coap::token(&answer), coap::message_id(&answer)), (Some(&b"abcd"[..]), Some(counter)));
        json!({ "kind": kind, "counter": counter, "request": hex(request), "response": hex(answer) })
    });
    pin("datagrams", json!({ "meter": 1, "operator": 1, "group": [1, FACTORY, 3], "exchanges": exchanges }));
}

/// Operator 1's ack for the first of a group.
fn verdict(world: &World, group: &[Parcel]) -> GroupVerdict {
    let leaves: Vec<_> = group.iter().map(|parcel| Group::leaf(parcel.meter(), &parcel.id())).collect();
    let sign = |digest: &Hash| world.key(Operator(1)).sign(digest);
    GroupVerdict::sign(&world.committee.fingerprint(), INTERVAL, Verdict::Saved, &leaves, sign)
        .next()
        .unwrap()
}

/// RFC 7252, section 4.5: a client's stack drops a message whose id it has had.
#[test]
fn no_two_responses_to_one_request_have_the_same_message_id() {
    for id in 0..=u16::MAX {
        let request = coap::observe(id, b"token", Request::time(3, true));
        let mut caller = coap::read_request(&request).unwrap().0;
        let mut sent = Vec::from_iter((0..6).map(|_| caller.respond_for_now(&BUSY).unwrap()));
        sent.extend(caller.respond(&BUSY));
        let ids = Vec::from_iter(sent.iter().map(|it| coap::message_id(it).unwrap()));
        assert_eq!((&ids[..2], std::collections::BTreeSet::from_iter(&ids).len()), (&[id, !id][..], 7));
    }
}
