//! Sums 16-bit readings with Prio3Sum: `cargo run --release [READINGS]`. Prints one line of JSON for two
//! aggregators, which is how it is deployed, and one for seven.
//!
//! Only the algorithm is timed, in thread CPU time: no encryption of shares, signature, network or storage.
//! Prio3's shares are additive, so every aggregator is needed and any one of them can spoil the total.

use cpu_time::ThreadTime;
use ed25519_dalek::{Signer, SigningKey, Verifier};
use prio::codec::Encode;
use prio::vdaf::prio3::Prio3Sum;
use prio::vdaf::{Aggregator, Client, Collector, VerifyTransition};
use std::error::Error;
use std::hint::black_box;

const CONTEXT: &[u8] = b"gridsum experiment";
const VERIFY_KEY: [u8; 32] = [7; 32];

fn main() -> Result<(), Box<dyn Error>> {
    let readings = std::env::args().nth(1).map_or(Ok(50_000), |count| count.parse())?;
    [2, 7].into_iter().try_for_each(|aggregators| run(aggregators, readings))
}

fn run(aggregators: u8, readings: usize) -> Result<(), Box<dyn Error>> {
    let vdaf = Prio3Sum::new_sum(aggregators, u16::MAX.into())?;
    let reading = |i: usize| (i as u64 * 7919) % (1 << 16);
    let nonce = |i: usize| (i as u128).to_le_bytes();
    let each = |start: ThreadTime| start.elapsed().as_secs_f64() * 1e6 / readings as f64;

    let start = ThreadTime::now();
    let reports: Result<Vec<_>, _> =
        (0..readings).map(|i| vdaf.shard(CONTEXT, &reading(i), &nonce(i))).collect();
    let (reports, meter_us) = (reports?, each(start));

    let start = ThreadTime::now();
    let mut rounds = vec![(Vec::new(), Vec::new()); readings];
    for id in 0..aggregators.into() {
        for (i, ((public, inputs), (states, shares))) in reports.iter().zip(&mut rounds).enumerate() {
            let (state, share) =
                vdaf.verify_init(&VERIFY_KEY, CONTEXT, id, &(), &nonce(i), public, &inputs[id])?;
            states.push(state);
            shares.push(share);
        }
    }
    let bytes_to_each_peer = rounds[0].1[0].get_encoded()?.len();
    let mut sums = vec![vdaf.aggregate_init(&()); aggregators.into()];
    for (states, shares) in rounds {
        for (state, sum) in states.into_iter().zip(&mut sums) {
            // Each aggregator decides for itself, as none would take another's word.
            let message = vdaf.verifier_shares_to_message(CONTEXT, &(), shares.iter().cloned())?;
            let VerifyTransition::Finish(output) = vdaf.verify_next(CONTEXT, state, message)? else {
                return Err("Prio3 takes one round".into());
            };
            prio::vdaf::Aggregatable::accumulate(sum, &output)?;
        }
    }
    let aggregator_us = each(start) / f64::from(aggregators);
    assert_eq!(vdaf.unshard(&(), sums, readings)?, (0..readings).map(reading).sum::<u64>());

    let (public, inputs) = &reports[0];
    let upload_bytes =
        public.get_encoded()?.len() + inputs.iter().filter_map(Encode::encoded_len).sum::<usize>();
    let unit_us = unit_us();
    println!(
        r#"{{"aggregators": {aggregators}, "readings": {readings}, "unit_us": {unit_us:.1}, "meter_us": {meter_us:.1}, "aggregator_us": {aggregator_us:.2}, "aggregator_units": {:.3}, "upload_bytes": {upload_bytes}, "bytes_to_each_peer": {bytes_to_each_peer}}}"#,
        aggregator_us / unit_us
    );
    Ok(())
}

/// One Ed25519 verification.
fn unit_us() -> f64 {
    let key = SigningKey::from_bytes(&[3; 32]);
    let (signature, key) = (key.sign(&VERIFY_KEY), key.verifying_key());
    let start = ThreadTime::now();
    (0..5000).for_each(|_| assert!(key.verify(black_box(&VERIFY_KEY), &signature).is_ok()));
    start.elapsed().as_secs_f64() * 1e6 / 5000.0
}
