//! Our prover gives the library's bytes, and our verifier its verdicts.

use crate::oracle;
use crate::world::rng;
use bulletproofs::range::{Statement, Width};
use bulletproofs::{Point, Scalar, commit, hash, hash_to_scalar};
use rand_core::Rng;

const WIDTHS: [Width; 2] = [Width::Bits16, Width::Bits32];

fn statement(width: Width, value: u64, blinding: &Scalar) -> Statement {
    let context = hash("test context", &[&value.to_le_bytes()]);
    Statement { width, context, commitment: commit(&value.into(), blinding).into() }
}

#[test]
fn proofs_are_the_librarys_byte_for_byte() {
    let mut rng = rng(3);
    for width in WIDTHS {
        let limit = 1 << width.bits();
        let random: Vec<_> = (0..40).map(|_| rng.next_u64() % limit).collect();
        for value in [0, 1, limit / 2, limit - 1, limit, u64::MAX].into_iter().chain(random) {
            // With the value 0, the first blinding makes the commitment the identity.
            for blinding in [Scalar::ZERO, hash_to_scalar("test blinding", &[&value.to_le_bytes()])] {
                let statement = statement(width, value, &blinding);
                let proof = statement.prove(value, &blinding, &statement.context.0);
                assert_eq!(proof, oracle::prove(&statement, value, &blinding, &statement.context.0));
                assert_eq!(proof.is_some_and(|proof| statement.verify(&proof)), value < limit);
            }
        }
    }
}

#[test]
fn both_verifiers_refuse_every_altered_proof() {
    for width in WIDTHS {
        let statement = statement(width, 1234, &Scalar::ONE);
        let proof = statement.prove(1234, &Scalar::ONE, &[0; 32]).unwrap();
        let agree = |altered: &[u8]| {
            let expected = altered == proof;
            assert_eq!(
                (statement.verify(altered), oracle::verify(&statement, altered)),
                (expected, expected)
            );
        };
        for position in 0..proof.len() {
            agree(&proof[..position]);
            for flip in [0x02, 0x80] {
                agree(&[&proof[..position], &[proof[position] ^ flip], &proof[position + 1..]].concat());
            }
        }
        for extra in [0, 1, 32, 64] {
            agree(&[&proof[..], &proof[33..33 + extra]].concat());
        }
        let (words, _) = proof[1..].as_chunks::<32>();
        for (index, word) in words.iter().enumerate() {
            let opposite = Point(*word).decode().map(|point| Point::from(-point).0);
            for other in [[0; 32], [0xff; 32], plus_order(*word)].iter().chain(words).chain(&opposite) {
                agree(&[&proof[..1 + 32 * index], other, &proof[33 + 32 * index..]].concat());
            }
        }
    }
}

/// Another encoding of the same scalar. The order is one more than the largest scalar.
pub fn plus_order(mut bytes: [u8; 32]) -> [u8; 32] {
    let mut carry = 1;
    for (byte, addend) in bytes.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    bytes
}
