//! What each cryptographic step costs at n = 7: `cargo run --release -p gridsum-crypto --example costs [BATCH]`.
//!
//! Times are thread CPU time. The unit, one Ed25519 verification, is timed again beside every step, so that
//! the ratios survive a busy machine.

#![allow(clippy::unwrap_used)]

use bulletproofs::check::{self, Item, Outlook};
use bulletproofs::pad::{CoalitionKeys, ExchangeSecret, operator_pads};
use bulletproofs::range::{Statement, Width};
use bulletproofs::schnorr::{self, Claim, SigningKey};
use bulletproofs::{Commitments, Engine, Hash, Operator, Share, ShareKey, Threshold, deal, hash};
use cpu_time::ThreadTime;
use ed25519_dalek::{Signer, Verifier};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use std::hint::black_box;

const READINGS: usize = 4096;
const ROUNDS: usize = 9;
const ME: Operator = Operator(7);
const KEYSET: Hash = Hash([1; 32]);

fn main() {
    let batch: usize = std::env::args().nth(1).map_or(512, |batch| batch.parse().expect("a batch size"));
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let threshold = Threshold::new(7).unwrap();
    let secrets: Vec<_> = threshold.coalitions().map(|set| (set, ExchangeSecret::random(rng))).collect();
    let keys = CoalitionKeys::new(secrets.iter().map(|(set, secret)| (*set, secret.public()))).unwrap();
    let held: Vec<_> = secrets.into_iter().filter(|(set, _)| !set.contains(ME)).collect();
    let (meter, signer) = (ExchangeSecret::random(rng), SigningKey::from_seed(&[2; 32]));
    let (meter_key, pads) = (meter.public(), keys.pads(&KEYSET, 1, &meter));
    let my_pads = operator_pads(&KEYSET, 1, &meter_key, &held).unwrap();

    let nonce = |i: usize| (i as u128).to_le_bytes();
    let deal = |i: usize| deal(threshold, &pads, 0, &nonce(i), (i as u64).into());
    let dealings: Vec<_> = (0..READINGS).map(deal).collect();
    let context = |i: usize| hash("costs", &[&nonce(i)]);
    let statement = |i: usize| Statement {
        width: Width::Bits16,
        context: context(i),
        commitment: dealings[i].commitments[0],
    };
    let prove =
        |i: usize| statement(i).prove(i as u64, &dealings[i].opening.blinding, &context(i).0).unwrap();
    let sign =
        |i| Claim { key: signer.public(), digest: context(i), signature: signer.sign(&KEYSET, &context(i)) };
    let share_key = ShareKey::new(threshold, ME);
    let share = |i: usize| share_key.share(&my_pads, 0, &nonce(i), dealings[i].offset);
    let decode = |i: usize| Commitments::decode(&dealings[i].commitments).unwrap();

    println!("engine: {}", Engine::fastest().name());
    println!("{:52} {:>8} {:>7}", format!("for one reading, in batches of {batch}"), "µs", "units");
    row("the unit: one ed25519-dalek verification", 200, || _ = unit());
    row("meter: pads, once an epoch", 50, || each(50, |_| keys.pads(&KEYSET, 1, &meter)));
    row("meter: deal and commit", 100, || each(100, deal));
    row("meter: prove 16 bits", 20, || each(20, prove));
    row("meter: sign", 200, || each(200, sign));
    row("operator: pads, once an epoch", 50, || each(50, |_| operator_pads(&KEYSET, 1, &meter_key, &held)));

    let claims: Vec<_> = (0..READINGS).map(sign).collect();
    let shares: Vec<_> = (0..READINGS).map(share).collect();
    let commitments: Vec<_> = (0..READINGS).map(decode).collect();
    let proofs: Vec<_> = (0..READINGS).map(|i| (statement(i), prove(i))).collect();
    let points: Vec<_> = dealings.iter().map(|dealing| &dealing.commitments[..]).collect();
    let common = row("operator: signature", READINGS, || {
        claims
            .chunks(batch)
            .for_each(|claims| assert!(!schnorr::verify_all(&KEYSET, claims, rng).contains(&false)));
    }) + row("operator: take its share", READINGS, || each(READINGS, share))
        + row("operator: decode commitments", READINGS, || {
            points.chunks(batch).for_each(|points| drop(black_box(Commitments::decode_all(points))));
        });

    let forged: Vec<_> = claims.iter().map(|&claim| Claim { digest: KEYSET, ..claim }).collect();
    row("operator: signature, all bad", READINGS, || {
        forged.chunks(batch).for_each(|claims| drop(black_box(schnorr::verify_all(&KEYSET, claims, rng))));
    });

    // Half of the bad reports have a bad share, and half a bad proof, both of the kind that is hardest to find.
    let wrong_share = Share::default();
    let mut check = |with_proofs: bool, bad_percent: u32| {
        let item = |i: usize| {
            let (mut share, mut statement) = (&shares[i], proofs[i].0);
            match rng.next_u32() % 200 {
                draw if draw < bad_percent => share = &wrong_share,
                draw if draw < 2 * bad_percent => statement.context = KEYSET,
                _ => {}
            }
            Item {
                share,
                commitments: &commitments[i],
                proof: with_proofs.then_some((statement, &proofs[i].1[..])),
            }
        };
        let items: Vec<_> = (0..READINGS).map(item).collect();
        let outlook = Outlook::after(100, bad_percent.into());
        let good = items
            .chunks(batch)
            .flat_map(|items| check::dealings(ME, items, outlook, rng))
            .filter(|&good| good);
        assert!(good.count() == READINGS || bad_percent > 0);
    };
    for (bad_percent, case) in [(0, "all good"), (1, "1% bad"), (10, "10% bad"), (100, "all bad")] {
        let without = row(&format!("operator: check share, {case}"), READINGS, || check(false, bad_percent));
        let with =
            row(&format!("operator: check share and proof, {case}"), READINGS, || check(true, bad_percent));
        let total = common + (3.0 * with + 4.0 * without) / 7.0;
        println!("{:52} {:8} {total:7.3}", format!("OPERATOR, 3 proofs in 7, {case}"), "");
    }
}

fn each<T>(count: usize, step: impl Fn(usize) -> T) {
    (0..count).for_each(|i| drop(black_box(step(i))));
}

/// Prints the median cost of one of the `count` things that `work` does, and returns it in units.
fn row(name: &str, count: usize, mut work: impl FnMut()) -> f64 {
    let round = |_| {
        let before = unit();
        let cost = microseconds(&mut work) / count as f64;
        (cost, 2.0 * cost / (before + unit()))
    };
    let (costs, units) = (0..ROUNDS).map(round).unzip();
    let [cost, units] = [costs, units].map(|mut samples: Vec<f64>| {
        samples.sort_by(f64::total_cmp);
        samples[ROUNDS / 2]
    });
    println!("{name:52} {cost:8.1} {units:7.3}");
    units
}

fn unit() -> f64 {
    let key = ed25519_dalek::SigningKey::from_bytes(&[3; 32]);
    let (signature, key) = (key.sign(&KEYSET.0), key.verifying_key());
    microseconds(|| each(200, |_| key.verify(black_box(&KEYSET.0), &signature).is_ok())) / 200.0
}

fn microseconds(work: impl FnOnce()) -> f64 {
    let start = ThreadTime::now();
    work();
    start.elapsed().as_secs_f64() * 1e6
}
