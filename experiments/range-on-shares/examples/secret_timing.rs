//! Has valgrind list every branch and memory address that depends on a secret, on x86-64.
//!
//! Run `cargo build --release --example secret_timing && valgrind target/release/examples/secret_timing`.
//! It works as `experiments/secret-timing` does, and `README.md` lists the reports to expect.

use bulletproofs::pad::Pad;
use bulletproofs::range::Width;
use bulletproofs::{Hash, Operator, Point, Threshold};
use rand_core::SeedableRng;
use range_on_shares::{Meter, Report, Statement, Submission, Verifier};
use std::hint::black_box;

fn main() {
    let threshold = Threshold::new(7).unwrap();
    let pads = vec![Pad([1; 16]); 21];
    let secret_pads: Vec<_> = pads.iter().cloned().map(secret).collect();
    let (traced, untraced) =
        (Meter::new(threshold, secret_pads.clone(), &secret([2; 32])), Meter::new(threshold, pads, &[2; 32]));
    for width in [Width::Bits16, Width::Bits32] {
        let statement = Statement {
            keyset: Hash::default(),
            meter: 1,
            exchange_key: Point::default(),
            interval: 1,
            width,
        };
        let _ = black_box(traced.report(&statement, secret(1234)));

        // A report is public once it is sent, so the operator gets one that valgrind does not trace.
        let report =
            &Report::parse(threshold, statement, &untraced.report(&statement, 1234).unwrap()).unwrap();
        let batch = [Submission { report, key: untraced.public_key(), pads: &secret_pads[..15] }];
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        black_box(Verifier::new(threshold, statement.keyset, Operator(1)).check_all(&batch, rng));
    }
}

/// Marks a value as uninitialised, with valgrind's client request `MAKE_MEM_UNDEFINED`.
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
