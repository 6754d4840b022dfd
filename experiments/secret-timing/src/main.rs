//! `cargo build --release && valgrind target/release/secret-timing`, on x86-64.
//!
//! Secrets are marked as uninitialised, so memcheck reports each branch and address that depends on one.
//! `docs/verifier.md` lists the reports to expect. Valgrind has no AVX-512, so this covers the AVX2
//! engine, or with `--features gridsum-curve/no-avx2` the portable one.

use gridsum_crypto::pad::{ExchangeSecret, Pad, operator_pads};
use gridsum_crypto::range::{Statement, Width};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_crypto::{Engine, Hash, Operator, OperatorSet, Scalar, ShareKey, Threshold, commit, deal};
use std::hint::black_box;

fn main() {
    println!("engine: {}", Engine::fastest().name());
    let threshold = Threshold::new(7).unwrap();
    let (value, blinding, context) = (1234, Scalar::from(99u8).invert(), Hash::default());
    let statement =
        Statement { width: Width::Bits16, context, commitment: commit(&value.into(), &blinding).into() };
    let pads: Vec<_> = (0..21).map(|i| secret(Pad([i; 16]))).collect();

    black_box(deal(threshold, &pads, 0, &[0; 16], secret(value).into()));
    black_box(statement.prove(secret(value), &secret(blinding), &secret([1; 32])));
    black_box(SigningKey::from_seed(&secret([2; 32])).sign(&context, &context));
    black_box(ShareKey::new(threshold, Operator(1)).share(&pads[..15], 0, &[0; 16], Scalar::ONE));
    let secrets = [(OperatorSet(3), ExchangeSecret::from_seed(&secret([3; 32])))];
    black_box(operator_pads(&context, 1, &statement.commitment, &secrets));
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
