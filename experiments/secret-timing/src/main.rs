//! `cargo build --release && valgrind target/release/secret-timing`, on x86-64.
//!
//! Secrets are marked as uninitialised, so memcheck reports each branch and address that depends on one.
//! `docs/cryptography.md` lists the reports to expect. Valgrind has no AVX-512, so this covers the AVX2
//! engine, or with `--features gridsum-curve/no-avx2` the portable one.

use gridsum_crypto::dealing::{Dealing, HEADER_BYTES, MeterKeys, Prover, Submission, Verifier, Width};
use gridsum_crypto::pad::{ExchangeSecret, Pad, operator_pads, operator_pads_all};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_crypto::{Ed25519Base, Engine, Factor, Hash, Operator, OperatorSet, Threshold};
use rand_core::SeedableRng;
use std::hint::black_box;

fn main() {
    println!("engine: {}", Engine::fastest().name());
    let (threshold, context, header) = (Threshold::new(7).unwrap(), Hash::default(), [0; HEADER_BYTES]);
    let meter = ExchangeSecret::from_seed(&[0; 32]).public();
    let (keys, pads) = (MeterKeys { signing: meter, exchange: meter }, Vec::from_iter((0..21).map(|i| Pad([i; 16]))));
    let prover = Prover { threshold, keyset: &context, keys: &keys, seed: &[1; 32], pads: &pads };
    let report = prover.deal(&header, Width::Bits16, 1234).unwrap().sign(|_| [0; 64]);

    let (seed, pads) = (&secret([1; 32]), &Vec::from_iter(pads.iter().map(|pad| secret(Pad(pad.0)))));
    black_box(Prover { seed, pads, ..prover }.deal(&header, Width::Bits16, secret(1234u16).into()));
    black_box(Prover { seed, pads, ..prover }.deal(&header, Width::Bits32, secret(1234)));
    black_box(SigningKey::from_seed(&secret([2; 32])).sign(&context, &context));

    let held = threshold.coalitions().zip(pads).filter(|(coalition, _)| !coalition.contains(Operator(1)));
    let pads = &Vec::from_iter(held.map(|(_, pad)| Pad(pad.0)));
    let batch = [Submission { dealing: Dealing::parse(&report[..], Width::Bits16).unwrap(), keys, pads }; 16];
    let rng = &mut rand_chacha::ChaCha20Rng::from_seed([0; 32]);
    black_box(Verifier::new(threshold, context, Operator(1)).check_all(&batch, rng));
    black_box(Ed25519Base::default().multiples(Engine::fastest(), &[Factor::reduce(&secret([4; 64])); 9]));
    let secrets = [(OperatorSet(3), ExchangeSecret::from_seed(&secret([3; 32])))];
    black_box(operator_pads(&context, 1, &meter, &secrets));
    black_box(operator_pads_all(&context, &[(1, meter); 8], &secrets));
}

/// Makes valgrind's client request `MAKE_MEM_UNDEFINED`.
fn secret<T>(mut value: T) -> T {
    let request = [0x4d43_0001, (&raw mut value).expose_provenance(), size_of::<T>(), 0, 0, 0];
    // SAFETY: the rotations add up to two full turns, so outside valgrind this does nothing.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") request.as_ptr(), inout("rdx") 0usize => _,
        );
    }
    value
}
