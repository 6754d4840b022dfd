//! Times the prepared report, the first range proof on shares and the shipped report, in turns, for a household and
//! seven operators.
//!
//! Run `cargo run --release --example costs`. Add `--features gridsum-curve/no-avx512` for the AVX2 engine, or
//! `--features gridsum-curve/no-avx2` for the portable one.

use bulletproofs::check::{self, Item, Outlook};
use bulletproofs::merkle::Tree;
use bulletproofs::pad::Pad;
use bulletproofs::range::{self, Width};
use bulletproofs::schnorr::{self, Claim, SigningKey};
use bulletproofs::{
    Commitments, Dealing, Engine, Hash, Nonce, Operator, Point, ShareKey, Threshold, deal, hash,
};
use cpu_time::ThreadTime;
use ed25519_dalek::Signer;
use prepared_report::receipt::{self, Ack};
use prepared_report::{Closing, Early, Meter, Readied, Statement, Verifier};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use range_on_shares as first;
use std::hint::black_box;

const KEYSET: Hash = Hash([1; 32]);
const OPERATOR: Operator = Operator(7);
const BATCH: u32 = 512;
const REPEATS: usize = 31;

fn main() {
    let threshold = Threshold::new(7).unwrap();
    let pads: Vec<_> = (0..21).map(|number| Pad([number; 16])).collect();
    let held = threshold.coalitions().zip(&pads).filter(|(coalition, _)| !coalition.contains(OPERATOR));
    let held: Vec<_> = held.map(|(_, pad)| pad.clone()).collect();

    let (signing, share_key) = (SigningKey::from_seed(&[2; 32]), ShareKey::new(threshold, OPERATOR));
    let make_shipped = |number| Shipped::new(threshold, &pads, &signing, number);
    let shipped: Vec<_> = (0..BATCH).map(make_shipped).collect();
    let claims: Vec<_> = shipped.iter().map(|it| it.claim).collect();

    let (key, first_meter) = (signing.public(), first::Meter::new(threshold, pads.clone(), &[2; 32]));
    let first_verifier = first::Verifier::new(threshold, KEYSET, OPERATOR);
    let make_first = |number| first_meter.report(&first_statement(number), value(number)).unwrap();
    let first_reports: Vec<_> = (0..BATCH).map(make_first).collect();
    let check_first = || {
        let parse =
            |(n, bytes): (u32, &Vec<u8>)| first::Report::parse(threshold, first_statement(n), bytes).unwrap();
        let reports: Vec<_> = (0..).zip(&first_reports).map(parse).collect();
        let batch: Vec<_> =
            reports.iter().map(|report| first::Submission { report, key, pads: &held }).collect();
        assert!(first_verifier.check_all(&batch, &mut rng()).iter().all(Option::is_some));
    };

    let (meter, verifier) =
        (Meter::new(threshold, pads.clone(), &[2; 32]), Verifier::new(threshold, KEYSET, OPERATOR));
    let make = |number| meter.report(&statement(number), value(number)).unwrap();
    let prepare = |number| meter.prepare(&statement(number), &[0; 32]).unwrap();
    let (reports, split): (Vec<_>, _) = ((0..BATCH).map(make).collect(), statement(0).early_bytes(threshold));
    let ready = || {
        let parse =
            |(n, bytes): (u32, &Vec<u8>)| Early::parse(threshold, statement(n), &bytes[..split]).unwrap();
        let parts: Vec<_> = (0..).zip(&reports).map(parse).collect();
        verifier.ready_all(&parts.iter().map(|early| (early, &held[..])).collect::<Vec<_>>(), &mut rng())
    };
    let readied = ready();
    let closings = || {
        let closings =
            reports.iter().map(|it| Closing::parse(threshold, Width::Bits16, &it[split..]).unwrap());
        readied.iter().zip(closings)
    };
    let close = || {
        let batch: Vec<_> = closings().map(|(readied, closing)| (readied, closing, key)).collect();
        assert!(verifier.close_all(&batch, &mut rng()).iter().all(Option::is_some));
    };
    let close_signed =
        |(it, closing): (&Readied, Closing)| verifier.close_signed(it, &closing, &it.stub(&closing));

    let [by_shipped, by_first, whole, early, share, proved, signed, on_shares, readying, closing, skipping] =
        medians([
            (16, &|| (0..16).for_each(|number| drop(black_box(make_shipped(number))))),
            (16, &|| (0..16).for_each(|number| drop(black_box(make_first(number))))),
            (16, &|| (0..16).for_each(|number| drop(black_box(make(number))))),
            (16, &|| (0..16).for_each(|number| drop(black_box(prepare(number))))),
            (BATCH, &|| Shipped::check(&shipped, &share_key, &held, false)),
            (BATCH, &|| Shipped::check(&shipped, &share_key, &held, true)),
            (BATCH, &|| assert!(!schnorr::verify_all(&KEYSET, &claims, &mut rng()).contains(&false))),
            (BATCH, &check_first),
            (BATCH, &|| drop(black_box(ready()))),
            (BATCH, &close),
            (BATCH, &|| assert!(closings().all(|it| black_box(close_signed(it)).is_some()))),
        ]);

    println!("{}: {split} + {} bytes", Engine::fastest().name(), reports[0].len() - split);
    println!("an operator keeps {} bytes for each early part, besides its bytes", size_of::<Readied>());
    println!("microseconds of CPU                     shipped  on shares   prepared");
    let row = |name: &str, [a, b, c]: [f64; 3]| println!("{name:36}{a:11.1}{b:11.1}{c:11.1}");
    row("meter, in all", [by_shipped, by_first, whole]);
    row("meter, after the close", [by_shipped, by_first, whole - early]);
    // Four operators in seven skip what is public: the signature, and the shipped proof.
    let usual = [share + (proved - share + signed) * 3.0 / 7.0, on_shares - signed * 4.0 / 7.0];
    let usual_closing = (3.0 * closing + 4.0 * skipping) / 7.0;
    row("operator as usual, in all", [usual[0], usual[1], readying + usual_closing]);
    row("operator as usual, in the burst", [usual[0], usual[1], usual_closing]);
    row("operator checking all, in all", [proved + signed, on_shares, readying + closing]);
    row("operator checking all, in the burst", [proved + signed, on_shares, closing]);
    println!(
        "parts: signature {signed:.2}, shipped share {share:.2}, readying {readying:.2}, closing alone {skipping:.2}"
    );
    receipts(threshold);
}

fn receipts(threshold: Threshold) {
    let secrets: Vec<_> = (0..7).map(|it| ed25519_dalek::SigningKey::from_bytes(&[it; 32])).collect();
    let keys: Vec<_> = secrets.iter().map(|it| it.verifying_key().to_bytes()).collect();
    let committee = receipt::Committee { threshold, fingerprint: KEYSET, keys: &keys };
    let leaves: Vec<_> = (0..32).map(|it| receipt::leaf(it, &KEYSET)).collect();
    let tree = Tree::new(&leaves);
    let signed = committee.signed(9, 32, &tree.root(), u32::MAX);
    let ack = |it: Operator| Ack {
        operator: it,
        members: u32::MAX,
        signature: secrets[it.index()].sign(&signed.0).to_bytes(),
    };
    let acks: Vec<_> = threshold.operators().take(5).map(ack).collect();
    let aggregate = || committee.aggregate(9, 32, &tree.root(), &acks);
    let bytes = aggregate().receipt(0, 32, &tree.path(0));
    let alone = |it: &Ack| {
        let key = ed25519_dalek::VerifyingKey::from_bytes(&keys[it.operator.index()]).unwrap();
        key.verify_strict(&signed.0, &it.signature.into()).is_ok()
    };
    let [apart, together, joining] = medians([
        (1, &|| assert!(acks.iter().all(alone))),
        (1, &|| assert!(committee.verify(9, leaves[0], &bytes))),
        (1, &|| drop(black_box(aggregate()))),
    ]);
    println!(
        "receipt of {} bytes: five apart {apart:.0}, together {together:.0}, joining {joining:.1}",
        bytes.len()
    );
}

/// The cryptographic parts of a report as gridsum makes it.
struct Shipped {
    nonce: Nonce,
    dealing: Dealing,
    statement: range::Statement,
    proof: Vec<u8>,
    claim: Claim,
}

impl Shipped {
    fn new(threshold: Threshold, pads: &[Pad], key: &SigningKey, number: u32) -> Self {
        let seed = hash("seed", &[&number.to_le_bytes()]).0;
        let nonce = seed.as_chunks().0[0];
        let dealing = deal(threshold, pads, 0, &nonce, value(number).into());
        let statement =
            range::Statement { width: Width::Bits16, context: KEYSET, commitment: dealing.commitments[0] };
        let proof = statement.prove(value(number).into(), &dealing.opening.blinding, &seed).unwrap();
        let digest = hash("report", &[&proof]);
        let claim = Claim { key: key.public(), digest, signature: key.sign(&KEYSET, &digest) };
        Self { nonce, dealing, statement, proof, claim }
    }

    fn check(reports: &[Self], key: &ShareKey, pads: &[Pad], with_proofs: bool) {
        let points: Vec<_> = reports.iter().map(|report| &report.dealing.commitments[..]).collect();
        let commitments = Commitments::decode_all(&points);
        let shares: Vec<_> =
            reports.iter().map(|it| key.share(pads, 0, &it.nonce, it.dealing.offset)).collect();
        let items =
            reports.iter().zip(&shares).zip(&commitments).map(|((report, share), commitments)| Item {
                share,
                commitments: commitments.as_ref().unwrap(),
                proof: with_proofs.then_some((report.statement, &report.proof[..])),
            });
        assert!(
            !check::dealings(OPERATOR, &items.collect::<Vec<_>>(), Outlook::Clean, &mut rng())
                .contains(&false)
        );
    }
}

fn statement(number: u32) -> Statement {
    let (exchange_key, interval) = (Point::default(), number.into());
    Statement { keyset: KEYSET, epoch: 0, meter: 1, exchange_key, interval, width: Width::Bits16 }
}

fn first_statement(number: u32) -> first::Statement {
    let Statement { keyset, meter, exchange_key, interval, width, .. } = statement(number);
    first::Statement { keyset, meter, exchange_key, interval, width }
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
