//! Times this proof and the shipped one, alternately, for a household and seven operators.
//!
//! Run `cargo run --release --example costs`. Add `--features gridsum-curve/no-avx512` for the AVX2 engine, or
//! `--features gridsum-curve/no-avx2` for the portable one.

use bulletproofs::check::{self, Item, Outlook};
use bulletproofs::pad::Pad;
use bulletproofs::range::{self, Width};
use bulletproofs::schnorr::{self, Claim, SigningKey};
use bulletproofs::{
    Commitments, Dealing, Engine, Hash, Nonce, Operator, Point, ShareKey, Threshold, deal, hash,
};
use cpu_time::ThreadTime;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use range_on_shares::{Meter, Report, Statement, Submission, Verifier};
use std::hint::black_box;

const KEYSET: Hash = Hash([1; 32]);
const OPERATOR: Operator = Operator(7);
const BATCH: u32 = 512;
const REPEATS: usize = 9;
/// The tag, epoch, meter, interval, class and count of commitments, which a real report would add.
const HEADER_BYTES: usize = 23;

fn main() {
    let setup = Setup::new();
    let shipped: Vec<_> = (0..BATCH).map(|number| setup.make_shipped(number)).collect();
    let claims: Vec<_> = shipped.iter().map(|report| report.claim).collect();
    let make = |number| setup.meter.report(&statement(number, Width::Bits16), value(number)).unwrap();
    let reports: Vec<_> = (0..BATCH).map(make).collect();
    let make_once = |number| setup.meter.report_once(&statement(number, Width::Bits16), value(number));

    let [meter_shipped, meter_once, meter_twice, share_only, shipped_all, on_shares_all, signature] =
        medians([
            (32, &|| (0..32).for_each(|number| drop(black_box(setup.make_shipped(number))))),
            (32, &|| (0..32).for_each(|number| drop(black_box(make_once(number))))),
            (32, &|| (0..32).for_each(|number| drop(black_box(make(number))))),
            (BATCH, &|| setup.check_shipped(&shipped, false)),
            (BATCH, &|| setup.check_shipped(&shipped, true)),
            (BATCH, &|| setup.check_on_shares(&reports)),
            (BATCH, &|| check_signatures(&claims)),
        ]);
    let industrial = setup.meter.report(&statement(0, Width::Bits32), 0).unwrap();
    let [household, industrial] = [&reports[0], &industrial].map(|bytes| HEADER_BYTES + bytes.len());

    println!("{}: {household} bytes for a household, {industrial} for industry", Engine::fastest().name());
    println!("microseconds of CPU            shipped  on shares");
    let row = |name: &str, shipped: f64, on_shares: f64| println!("{name:29}{shipped:9.1}{on_shares:11.1}");
    row("meter, once", meter_shipped, meter_once);
    row("meter, twice on shares", meter_shipped, meter_twice);
    row("operator, checking all", shipped_all + signature, on_shares_all);
    // Four operators in seven skip what is public: the signature, and the shipped proof.
    let shipped_usual = share_only + (shipped_all - share_only + signature) * 3.0 / 7.0;
    row("operator, three in seven", shipped_usual, on_shares_all - signature * 4.0 / 7.0);
}

/// One meter, with the keys of both schemes, and one operator.
struct Setup {
    threshold: Threshold,
    pads: Vec<Pad>,
    operator_pads: Vec<Pad>,
    key: SigningKey,
    meter: Meter,
    share_key: ShareKey,
    verifier: Verifier,
}

/// The cryptographic parts of a report as gridsum makes it.
struct Shipped {
    nonce: Nonce,
    dealing: Dealing,
    statement: range::Statement,
    proof: Vec<u8>,
    claim: Claim,
}

impl Setup {
    fn new() -> Self {
        let threshold = Threshold::new(7).unwrap();
        let pads: Vec<_> = (0..21).map(|number| Pad([number; 16])).collect();
        let held = threshold.coalitions().zip(&pads).filter(|(coalition, _)| !coalition.contains(OPERATOR));
        Self {
            threshold,
            operator_pads: held.map(|(_, pad)| pad.clone()).collect(),
            key: SigningKey::from_seed(&[2; 32]),
            meter: Meter::new(threshold, pads.clone(), &[2; 32]),
            share_key: ShareKey::new(threshold, OPERATOR),
            verifier: Verifier::new(threshold, KEYSET, OPERATOR),
            pads,
        }
    }

    fn make_shipped(&self, number: u32) -> Shipped {
        let seed = hash("seed", &[&number.to_le_bytes()]).0;
        let nonce = seed.as_chunks().0[0];
        let dealing = deal(self.threshold, &self.pads, 0, &nonce, value(number).into());
        let statement =
            range::Statement { width: Width::Bits16, context: KEYSET, commitment: dealing.commitments[0] };
        let proof = statement.prove(value(number).into(), &dealing.opening.blinding, &seed).unwrap();
        let digest = hash("report", &[&proof]);
        let claim = Claim { key: self.key.public(), digest, signature: self.key.sign(&KEYSET, &digest) };
        Shipped { nonce, dealing, statement, proof, claim }
    }

    fn check_shipped(&self, reports: &[Shipped], with_proofs: bool) {
        let points: Vec<_> = reports.iter().map(|report| &report.dealing.commitments[..]).collect();
        let commitments = Commitments::decode_all(&points);
        let share = |it: &Shipped| self.share_key.share(&self.operator_pads, 0, &it.nonce, it.dealing.offset);
        let shares: Vec<_> = reports.iter().map(share).collect();
        let items =
            reports.iter().zip(&shares).zip(&commitments).map(|((report, share), commitments)| Item {
                share,
                commitments: commitments.as_ref().unwrap(),
                proof: with_proofs.then_some((report.statement, &report.proof[..])),
            });
        let verdicts = check::dealings(OPERATOR, &items.collect::<Vec<_>>(), Outlook::Clean, &mut rng());
        assert!(!verdicts.contains(&false));
    }

    fn check_on_shares(&self, reports: &[Vec<u8>]) {
        let parse = |(number, bytes): (u32, &Vec<u8>)| {
            Report::parse(self.threshold, statement(number, Width::Bits16), bytes).unwrap()
        };
        let reports: Vec<_> = (0..).zip(reports).map(parse).collect();
        let (key, pads) = (self.meter.public_key(), &self.operator_pads);
        let batch: Vec<_> = reports.iter().map(|report| Submission { report, key, pads }).collect();
        assert!(self.verifier.check_all(&batch, &mut rng()).iter().all(Option::is_some));
    }
}

fn check_signatures(claims: &[Claim]) {
    assert!(!schnorr::verify_all(&KEYSET, claims, &mut rng()).contains(&false));
}

fn statement(number: u32, width: Width) -> Statement {
    Statement { keyset: KEYSET, meter: 1, exchange_key: Point::default(), interval: number.into(), width }
}

fn value(number: u32) -> u32 {
    127 * number
}

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

/// Each job's median time for one of its reports. The jobs take turns, so that other load slows all alike.
fn medians<const N: usize>(jobs: [(u32, &dyn Fn()); N]) -> [f64; N] {
    let mut times = [(); N].map(|()| Vec::new());
    for _ in 0..REPEATS {
        for ((reports, job), times) in jobs.iter().zip(&mut times) {
            let start = ThreadTime::now();
            job();
            times.push(start.elapsed().as_secs_f64() * 1e6 / f64::from(*reports));
        }
    }
    times.map(|mut times| *times.select_nth_unstable_by(REPEATS / 2, f64::total_cmp).1)
}
