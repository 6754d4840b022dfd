//! What each cryptographic step costs at n = 7: `cargo run --release -p gridsum-crypto --example costs [BATCH]`.
//!
//! Times are thread CPU time. The unit, one Ed25519 verification, is timed again beside every step, so that
//! the ratios survive a busy machine.

#![allow(clippy::unwrap_used)]

use cpu_time::ThreadTime;
use ed25519_dalek::{Signer, Verifier as _};
use gridsum_crypto::dealing::{
    self, Dealing, MeterKeys, Part, Prover, RunningSum, Submission, Verifier, Width, Witness,
};
use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret, operator_pads, operator_pads_all};
use gridsum_crypto::schnorr::{self, Claim, SigningKey};
use gridsum_crypto::{Engine, Hash, Operator, Threshold, hash};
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

    let row_keys = MeterKeys { signing: signer.public(), exchange: meter_key };
    let prover = Prover { threshold, keyset: &KEYSET, keys: &row_keys, seed: &[2; 32], pads: &pads };
    // A bad proof is found at no cost. Bad commitments under a good proof are the hardest kind to find.
    let deal = |i: usize, is_bad: bool| {
        let mut draft = prover.begin(&[0; 22], Width::Bits16, &(i as u128).to_le_bytes());
        draft.part_mut(Part::Commitments).rotate_left(32 * usize::from(is_bad));
        draft.finish(&[Witness::find(i as u16)]);
        Dealing::parse(draft.sign(|_| [0; 64]).to_vec(), Width::Bits16).unwrap()
    };
    let digest = |i: usize| hash("costs", &[&i.to_le_bytes()]);
    let sign =
        |i| Claim { key: signer.public(), digest: digest(i), signature: signer.sign(&KEYSET, &digest(i)) };

    println!("engine: {}", Engine::fastest().name());
    println!("{:52} {:>8} {:>7}", format!("for one reading, in batches of {batch}"), "µs", "units");
    row("the unit: one ed25519-dalek verification", 200, || _ = unit());
    row("meter: pads, once an epoch", 50, || each(50, |_| keys.pads(&KEYSET, 1, &meter)));
    row("meter: deal and prove 16 bits, once", 100, || {
        each(100, |i| prover.deal(&[0; 22], Width::Bits16, i as u32))
    });
    row("meter: sign", 200, || each(200, sign));
    row("operator: pads, once an epoch", 50, || each(50, |_| operator_pads(&KEYSET, 1, &meter_key, &held)));
    row("operator: pads, 64 meters side by side", 64, || {
        drop(operator_pads_all(&KEYSET, &[(1, meter_key); 64], &held))
    });

    let claims: Vec<_> = (0..READINGS).map(sign).collect();
    let signature = row("operator: signature", READINGS, || {
        claims
            .chunks(batch)
            .for_each(|claims| assert!(!schnorr::verify_all(&KEYSET, claims, rng).contains(&false)));
    });
    let forged: Vec<_> = claims.iter().map(|&claim| Claim { digest: KEYSET, ..claim }).collect();
    row("operator: signature, all bad", READINGS, || {
        forged.chunks(batch).for_each(|claims| drop(black_box(schnorr::verify_all(&KEYSET, claims, rng))));
    });

    let dealings: Vec<_> = (0..READINGS).map(|i| [false, true].map(|is_bad| deal(i, is_bad))).collect();
    let verifier = Verifier::new(threshold, KEYSET, ME);
    let submit = |i: usize, is_bad: bool| Submission {
        dealing: dealings[i][usize::from(is_bad)].borrowed(),
        keys: row_keys,
        pads: &my_pads,
    };
    let good: Vec<_> = (0..READINGS).map(|i| submit(i, false)).collect();
    let clues_of =
        |reports: &[Submission<'_>]| dealing::clues(reports.iter().map(|it| *it.dealing.bytes()), threshold);
    row("relay: the clue to the commitments", READINGS, || {
        good.chunks(64).for_each(|it| drop(black_box(clues_of(it))))
    });
    let clues = clues_of(&good);
    let clues = Vec::from_iter(clues.iter().map(Some));
    row("operator: its share, the proof, and decoding", READINGS, || {
        good.chunks(batch).for_each(|good| drop(black_box(verifier.extract(good, &[]))));
    });
    row("operator: the same, with clues", READINGS, || {
        good.chunks(batch)
            .zip(clues.chunks(batch))
            .for_each(|(good, clues)| drop(black_box(verifier.extract(good, clues))));
    });
    row("operator: all but the signature, with clues", READINGS, || {
        for (good, clues) in good.chunks(batch).zip(clues.chunks(batch)) {
            assert!(verifier.check(good, clues, rng).iter().all(|it| it.is_some()));
        }
    });
    let dealt = verifier.extract(&good, &[]);
    let dealt = Vec::from_iter(dealt.iter().flatten());
    row("operator: add to the districts' sums", READINGS, || {
        let mut sums: [RunningSum; RunningSum::SIDE_BY_SIDE] = Default::default();
        for dealt in dealt.chunks(sums.len()) {
            RunningSum::add_each(&mut Vec::from_iter(sums.iter_mut().zip(dealt.iter().copied())));
        }
        black_box(sums);
    });
    for (bad_percent, case) in [(0, "all good"), (1, "1% bad"), (10, "10% bad"), (100, "all bad")] {
        let reports: Vec<_> = (0..READINGS).map(|i| submit(i, rng.next_u32() % 100 < bad_percent)).collect();
        let check = row(&format!("operator: all but the signature, {case}"), READINGS, || {
            let good = reports.chunks(batch).map(|it| verifier.check(it, &[], rng).iter().flatten().count());
            assert!(good.sum::<usize>() == READINGS || bad_percent > 0);
        });
        let total = check + 3.0 * signature / 7.0;
        println!("{:52} {:8} {total:7.3}", format!("OPERATOR, 3 signatures in 7, {case}"), "");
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
    println!("{name:52} {cost:8.2} {units:7.3}");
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
