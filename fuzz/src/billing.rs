//! Calendars, statements, and what a meter and the office say to each other.

use crate::seed;
use crate::world::FOUR;
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_crypto::schnorr::SigningKey;
use gridsum_protocol::billing::*;
use gridsum_protocol::wire;

pub fn run(input: &[u8]) {
    let Some((decoder, bytes)) = input.split_first() else { return };
    match decoder % 4 {
        0 => {
            let Ok(signed) = wire::decode::<SignedCalendar>(bytes) else { return };
            let calendar = &signed.calendar;
            assert_eq!(wire::encode(&signed), bytes);
            let _ = (calendar.period(), calendar.stays(&[7]), statement().fits(calendar));
            if calendar.check(&FOUR.committee).is_ok() {
                assert!(
                    calendar
                        .period()
                        .all(|interval| calendar.band(interval).is_some_and(|it| it < calendar.names.len()))
                );
            }
            assert!(signed.verify(&FOUR.committee).is_err() || *calendar == self::calendar());
        }
        1 => drop(wire::decode::<Statement>(bytes).map(|statement| statement.fits(&calendar()))),
        2 => {
            for request in batch::decode_requests(bytes).unwrap_or_default() {
                let Request::Statement(sealed) = request else { continue };
                assert!(office().open(&sealed).ok().is_none_or(|signed| signed.statement == statement()));
            }
        }
        _ => drop(batch::decode_responses(bytes, 1)),
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut signed = SignedCalendar::propose(calendar(), &FOUR.utility);
    signed.approvals.extend(FOUR.seats.iter().map(|seat| Approval::sign(&calendar(), &seat.secrets.signing)));
    assert_eq!(signed.verify(&FOUR.committee), Ok(()));
    let (key, secret) = (SigningKey::from_seed(&[1; 32]), ExchangeSecret::from_seed(&[1; 32]));
    let sealed = statement().sign(&key).seal(&secret, &office().public()).unwrap();
    let requests = [
        Request::Enquiry(Enquiry { meter: 1, from: 0, oldest_held: 0, nonce: [0; 16] }),
        Request::Statement(sealed),
    ];
    vec![
        seed(0, wire::encode(&signed)),
        seed(1, wire::encode(&statement())),
        seed(2, batch::encode(&requests)),
        seed(3, batch::encode(&[Response::piece(&wire::encode_versioned(&signed), 0)])),
    ]
}

fn office() -> OfficeSecret {
    OfficeSecret::from_seed(&[2; 32])
}

fn calendar() -> Calendar {
    Calendar {
        deployment: FOUR.roster.digest(),
        office: office().public(),
        first: 1,
        start_ms: FOUR.committee.schedule().start(1),
        interval_ms: 900_000,
        time_zone: "UTC".into(),
        days: vec![96; 7],
        names: vec!["a".into(), "b".into()],
        bands: (0..7 * 96).map(|position| position % 2).collect(),
    }
}

fn statement() -> Statement {
    let (stay, figure) = (Stay { from_day: 0, until_day: 7 }, |bands| Figure { bands, kwh: 5 });
    let (import, export) = (vec![figure(1), figure(2)], vec![figure(3)]);
    Statement {
        meter: 1,
        calendar: calendar().digest(),
        stay,
        import,
        export,
        spread: vec![0, 1],
        unmetered: 2,
        over_class: true,
        carried: 0,
        falls: Default::default(),
        has_ratio: false,
    }
}
