//! Calendars, calls and statements, as the utility, an operator or a gateway might bend them.

use crate::world::{World, some_hash};
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_crypto::schnorr;
use gridsum_protocol::billing::*;
use gridsum_protocol::datagram::{self, DATAGRAM_BYTES_MAX};
use gridsum_protocol::{coap, wire};
use serde_json::json;

const SEED: [u8; 32] = [7; 32];

fn office() -> OfficeSecret {
    OfficeSecret::from_seed(&[9; 32])
}

/// 28 days, with each hour in the next of 16 bands.
fn calendar(world: &World) -> Calendar {
    Calendar {
        deployment: world.roster.digest(),
        office: office().public(),
        first: 10,
        start_ms: world.committee.schedule().start(10),
        interval_ms: 900_000,
        time_zone: "UTC".into(),
        days: vec![96; 28],
        names: (0..16).map(|band| format!("b{band}")).collect(),
        bands: (0..28 * 96).map(|position| position / 4 % 16).collect(),
    }
}

fn signed(world: &World, calendar: Calendar, signers: usize) -> SignedCalendar {
    let approve = |operator| Approval::sign(&calendar, world.key(operator));
    let approvals = world.threshold().operators().take(signers).map(approve).collect();
    SignedCalendar { approvals, ..SignedCalendar::propose(calendar, &world.rehearsal.utility) }
}

fn statement(calendar: &Calendar, figures: Vec<Figure>) -> Statement {
    let (stay, spread) = (Stay { from_day: 0, until_day: 28 }, vec![0; 16]);
    let (import, export) = (figures.clone(), figures);
    Statement {
        meter: 7,
        calendar: calendar.digest(),
        stay,
        import,
        export,
        spread,
        unmetered: 0,
        over_class: false,
        falls: Default::default(),
        has_ratio: false,
        carried: 0,
    }
}

fn seal(statement: Statement) -> Sealed {
    let signed = statement.sign(&schnorr::SigningKey::from_seed(&SEED));
    signed.seal(&ExchangeSecret::from_seed(&SEED), &office().public()).unwrap()
}

#[test]
fn a_calendar_takes_the_utility_and_a_quorum_of_distinct_members() {
    for world in World::each() {
        let (quorum, verify) =
            (world.threshold().quorum(), |it: &SignedCalendar| it.verify(&world.committee));
        let good = signed(&world, calendar(&world), quorum);
        assert_eq!(verify(&good), Ok(()));
        let mut short = signed(&world, calendar(&world), quorum - 1);
        short.approvals.push(short.approvals[0]);
        short.approvals.push(Approval::sign(&short.calendar, &world.rehearsal.utility));
        assert_eq!(verify(&short), Err(CalendarError::NoQuorum));
        let utility = good.approvals[0].signature;
        assert_eq!(verify(&SignedCalendar { utility, ..good.clone() }), Err(CalendarError::NotTheUtility));

        let other = Calendar { office: OfficeSecret::from_seed(&SEED).public(), ..calendar(&world) };
        let redirected = SignedCalendar { approvals: good.approvals, ..signed(&world, other, 0) };
        assert_eq!(verify(&redirected), Err(CalendarError::NoQuorum));
    }
}

#[test]
fn no_signatures_make_up_for_a_broken_rule() {
    let world = World::new(7);
    let verify = |change: fn(&mut Calendar)| {
        let mut calendar = calendar(&world);
        change(&mut calendar);
        signed(&world, calendar, 7).verify(&world.committee).unwrap_err()
    };
    assert_eq!(verify(|it| it.deployment = some_hash(1)), CalendarError::Foreign);
    assert_eq!(verify(|it| it.first += 1), CalendarError::Foreign);
    assert_eq!(verify(|it| it.interval_ms *= 96), CalendarError::Foreign);
    assert_eq!(verify(|it| it.days.truncate(6)), CalendarError::Period);
    assert_eq!(verify(|it| it.days.push(1)), CalendarError::PartDay);
    assert_eq!(verify(|it| it.days[3] = 97), CalendarError::Unassigned);
    assert_eq!(verify(|it| it.names.truncate(15)), CalendarError::Unassigned);
    assert_eq!(verify(|it| it.names.push("more".into())), CalendarError::Names);
    assert_eq!(verify(|it| it.names[1] = "b0".into()), CalendarError::Names);
    assert_eq!(verify(|it| it.names[1] = "=cmd()".into()), CalendarError::Names);
    assert_eq!(verify(|it| it.office.sealing.0 = [0; 32]), CalendarError::OfficeKey);
    let narrow =
        |it: &mut Calendar| it.bands = (0..28 * 96).map(|at| if at < 49 { 0 } else { 1 + at % 15 }).collect();
    assert_eq!(verify(narrow), CalendarError::NarrowBand(0));
}

#[test]
fn every_stay_has_seven_days() {
    let calendar = calendar(&World::new(4));
    assert_eq!(calendar.stays(&[7, 14, 21]).unwrap().len(), 4);
    for moves in [&[0][..], &[6], &[22], &[28], &[40], &[7, 13], &[14, 7]] {
        assert_eq!(calendar.stays(moves), None, "{moves:?}");
    }
}

#[test]
fn only_the_office_opens_a_statement_and_only_its_receipt_holds() {
    let calendar = calendar(&World::new(4));
    let longest = statement(&calendar, (0..16).map(|band| Figure { bands: 1 << band, kwh: 5 }).collect());
    let (sealed, stranger) = (seal(longest.clone()), OfficeSecret::from_seed(&SEED));
    assert_eq!(sealed, seal(longest.clone()));
    let opened = office().open(&sealed).unwrap();
    assert_eq!(opened.statement, longest);
    assert!(opened.verify(schnorr::SigningKey::from_seed(&SEED).public()));
    assert!(!opened.verify(schnorr::SigningKey::from_seed(&[8; 32]).public()));
    assert_eq!(stranger.open(&sealed), Err(Refusal::Unreadable));
    for position in [0, 40, Sealed::BYTES - 1] {
        let mut damaged = sealed.clone();
        damaged.0[position] ^= 2;
        assert_eq!(office().open(&damaged), Err(Refusal::Unreadable));
        assert!(!office().receipt(&damaged).verify(&sealed, &calendar.office));
    }
    assert!(office().receipt(&sealed).verify(&sealed, &calendar.office));
    assert!(!stranger.receipt(&sealed).verify(&sealed, &calendar.office));
}

#[test]
fn the_longest_statement_can_be_packed_into_less_than_a_report() {
    let figures =
        Vec::from_iter((0..16).map(|band| Figure { bands: 1 << band, kwh: Figure::KWH_MAX - band }));
    let longest = Statement {
        export: figures.clone(),
        spread: vec![1; 16],
        ..statement(&calendar(&World::new(4)), figures)
    };
    let signed = longest.sign(&schnorr::SigningKey::from_seed(&SEED));
    let sealed = signed.clone().seal_packed(&ExchangeSecret::from_seed(&SEED), &office().public()).unwrap();
    assert_eq!(office().open(&sealed), Ok(signed));
    let request = Request::Statement(sealed);
    let bytes = coap::request(1, &[0; 8], datagram::Request::billing(&request));
    assert!(
        bytes.len() < 460 && coap::read_request(&bytes).unwrap().1 == datagram::Request::Billing(request)
    );
}

#[test]
fn a_statement_has_each_band_in_one_figure() {
    let calendar = calendar(&World::new(4));
    let fits = |figures: &[(u16, u64)]| {
        statement(&calendar, figures.iter().map(|&(bands, kwh)| Figure { bands, kwh }).collect())
            .fits(&calendar)
    };
    assert!(fits(&[]) && fits(&[(0xffff, 1)]) && fits(&[(0xff00, 1), (0xff, 0)]));
    assert!(!fits(&[(0xfffe, 1)]) && !fits(&[(0xffff, 1), (1, 1)]) && !fits(&[(0xffff, 1), (0, 1)]));
    assert!(!fits(&[(0xffff, u64::MAX)]));
}

#[test]
fn a_call_is_for_one_meter_and_one_enquiry() {
    let (secret, enquiry) =
        (ExchangeSecret::from_seed(&SEED), Enquiry { meter: 7, from: 10, oldest_held: 0, nonce: [1; 16] });
    let call = Call { calendar: some_hash(1), moves: vec![7, 14, 21, 28], household_from: 0 };
    let sealed = office().call(&enquiry, call.clone(), &secret.public()).unwrap();
    assert_eq!(sealed.open(&ExchangeSecret::from_seed(&[8; 32])), None);
    let opened = sealed.open(&secret).unwrap();
    assert!(opened.call == call && opened.verify(&enquiry, &office().public()));
    for other in [Enquiry { from: 11, ..enquiry }, Enquiry { nonce: [2; 16], ..enquiry }] {
        assert!(!opened.verify(&other, &office().public()));
    }
}

#[test]
fn each_request_fits_a_datagram_and_has_room_for_its_response() {
    let world = World::new(10);
    let encoded = wire::encode_versioned(&signed(&world, calendar(&world), 10));
    let (enquiry, sealed) = (
        Enquiry { meter: 7, from: 0, oldest_held: 0, nonce: [1; 16] },
        seal(statement(&calendar(&world), vec![])),
    );
    let (requests, responses): (Vec<_>, Vec<_>) = [
        (Request::Enquiry(enquiry), Response::Call(SealedCall([0; SealedCall::BYTES]))),
        (Request::Piece { calendar: some_hash(1), index: 0 }, Response::piece(&encoded, 0)),
        (Request::Statement(sealed.clone()), Response::Receipt(office().receipt(&sealed))),
    ]
    .into_iter()
    .unzip();
    for (request, response) in requests.iter().zip(&responses) {
        let bytes = coap::request(1, &[0; 8], datagram::Request::billing(request));
        assert!(bytes.len() <= DATAGRAM_BYTES_MAX);
        let (caller, read) = coap::read_request(&bytes).unwrap();
        assert_eq!(read, datagram::Request::Billing(request.clone()));
        assert!(caller.respond(&datagram::Response::Billing(response.clone())).is_some());
    }
    assert_eq!(batch::decode_requests(&batch::encode(&requests)), Ok(requests));
    assert!(batch::decode_responses(&batch::encode(&responses), 2).is_err());
    assert_eq!(batch::decode_responses(&batch::encode(&responses), 3), Ok(responses));
}

#[test]
fn vectors() {
    let (world, meter) = (World::new(7), ExchangeSecret::from_seed(&SEED));
    let (names, bands) = (
        vec!["night".into(), "day".into()],
        (0..28 * 96).map(|at| usize::from((28..88).contains(&(at % 96)))),
    );
    let signed = signed(&world, Calendar { names, bands: bands.collect(), ..calendar(&world) }, 5);
    let (digest, enquiry) =
        (signed.calendar.digest(), Enquiry { meter: 7, from: 10, oldest_held: 8, nonce: [1; 16] });
    let call = office()
        .call(&enquiry, Call { calendar: digest, moves: vec![10], household_from: 3 }, &meter.public())
        .unwrap();
    let statement = Statement {
        stay: Stay { from_day: 10, until_day: 28 },
        import: vec![Figure { bands: 1, kwh: 61 }, Figure { bands: 2, kwh: 140 }],
        spread: vec![3, 0],
        ..statement(&signed.calendar, vec![Figure { bands: 3, kwh: 25 }])
    };
    let sealed = seal(statement);
    let exchange = |request, response| {
        let response = wire::encode_datagram(&datagram::Response::Billing(response));
        json!({ "request": hex::encode(datagram::Request::billing(&request)), "response": hex::encode(response) })
    };
    crate::vectors::pin(
        "billing",
        json!({
            "office_seed": hex::encode([9; 32]),
            "office": office().public(),
            "meter_seed": hex::encode(SEED),
            "signed_calendar": hex::encode(wire::encode_versioned(&signed)),
            "calendar_digest": digest,
            "enquiry": exchange(Request::Enquiry(enquiry), Response::Call(call)),
            "signed_statement": office().open(&sealed).unwrap(),
            "statement": exchange(Request::Statement(sealed.clone()), Response::Receipt(office().receipt(&sealed))),
        }),
    );
}

/// A row of the office in tests/data/98886d6b, with the count of carried intervals put in, and its meter's key.
#[test]
fn a_stored_statement_verifies_under_its_early_signature_only_if_it_carries_nothing() {
    let bytes = hex::decode(
        "03f6030000000000009d3570a4e6701cd1e95963a123586f3718b1e517b8ff9e12d394dced7a874d9f00070200000001000e000000\
         0000000002003000000000000000010000000300000000000000000002000000000000000000\
         00000000\
         babc4b2f63c55b955d55f55df6fd44ce0759ca5256a029a087794cf9ef4698131518b20292f35630b256011b06b84092e647e80b04\
         c3fd63827e5cfac5f0d608",
    );
    let key = hex::decode("5a0bb54fb0813c4dafb8430556543173bed67a340914d42c836d51d268cc8835").unwrap();
    let key = gridsum_crypto::Point(key.try_into().unwrap());
    let mut signed: gridsum_protocol::billing::SignedStatement =
        gridsum_protocol::wire::decode_versioned(&bytes.unwrap()).unwrap();
    assert!(signed.verify_stored(key) && !signed.verify(key));
    signed.statement.carried = 1;
    assert!(!signed.verify_stored(key));
}
