//! What one meter's statement costs the office, on one core: `cargo run --release -p gridsum-billing --example statement_costs`.

use gridsum_crypto::pad::ExchangeSecret;
use gridsum_crypto::schnorr::{self, SigningKey};
use gridsum_protocol::Hash;
use gridsum_protocol::billing::{Call, Enquiry, Figure, OfficeSecret, Statement, Stay};
use rand_core::SeedableRng;
use std::time::Instant;

const METERS: usize = 8192;

fn main() {
    let (office, calendar) = (OfficeSecret::from_seed(&[1; 32]), Hash::default());
    let (key, exchange) = (SigningKey::from_seed(&[2; 32]), ExchangeSecret::from_seed(&[2; 32]));
    let (figures, stay) = (
        Vec::from_iter((0..8).map(|b| Figure { bands: 1 << b, kwh: 40 })),
        Stay { from_day: 0, until_day: 31 },
    );
    let seal = |meter| {
        let (import, export, spread) = (figures.clone(), figures.clone(), vec![0; 8]);
        Statement {
            meter,
            calendar,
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
        .sign(&key)
        .seal(&exchange, &office.public())
    };
    let (sealed, meter_key) = (Vec::from_iter((0..METERS as u64).filter_map(seal)), exchange.public());
    let call = |meter| {
        office.call(
            &Enquiry { meter, from: 0, oldest_held: 0, nonce: [0; 16] },
            Call { calendar, moves: Vec::new(), household_from: 0 },
            &meter_key,
        )
    };
    time("answer an enquiry", (0..METERS as u64).filter_map(call));
    let opened = time("open", sealed.iter().filter_map(|sealed| office.open(sealed).ok()));
    time("verify alone", opened.iter().filter(|signed| signed.verify(key.public())));
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
    let verify = |batch: &[gridsum_protocol::billing::SignedStatement]| {
        schnorr::verify_all(
            &calendar,
            &Vec::from_iter(batch.iter().map(|signed| signed.claim(key.public()))),
            rng,
        )
    };
    time("verify 256 at once", opened.chunks(256).flat_map(verify).filter(|holds| *holds));
    time("sign a receipt", sealed.iter().map(|sealed| office.receipt(sealed)));
}

fn time<T>(what: &str, work: impl Iterator<Item = T>) -> Vec<T> {
    let (start, done) = (Instant::now(), Vec::from_iter(work));
    assert_eq!(done.len(), METERS);
    println!("{what:<20} {:5.1} µs", start.elapsed().as_secs_f64() * 1e6 / METERS as f64);
    done
}
