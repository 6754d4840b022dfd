//! Our prover and batch verifier against `tari_bulletproofs_plus`, on real proofs that the fuzzer alters.

#![no_main]

#[path = "../../crates/core/crypto/tests/api/oracle.rs"]
mod oracle;

use arbitrary::Arbitrary;
use gridsum_crypto::check::{self, Item, Outlook};
use gridsum_crypto::range::{Statement, Width};
use gridsum_crypto::{Commitments, Hash, Operator, Point, Scalar, Share, commit};
use rand_core::SeedableRng;

#[derive(Arbitrary, Debug)]
struct Input {
    wide: bool,
    value: u32,
    blinding: u128,
    seed: u8,
    /// One batch item for each: a copy of the proof, with these changes.
    copies: Vec<Vec<Change>>,
}

#[derive(Arbitrary, Debug)]
enum Change {
    Flip { byte: u16, bits: u8 },
    Resize(u16),
    Overwrite { word: u8, with: [u8; 32] },
    Copy { word: u8, from: u8 },
    AddToScalar { word: u8, amount: i8 },
    AddToPoint { word: u8, value: i8, blinding: i8 },
    Context,
    Width,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let width = if input.wide { Width::Bits32 } else { Width::Bits16 };
    let (value, seed) = (u64::from(input.value), [input.seed; 32]);
    // A polynomial of degree 0, so that the opening is also every operator's share.
    let share = Share { value: value.into(), blinding: input.blinding.into() };
    let statement = Statement { width, context: Hash(seed), commitment: share.commitment().into() };
    let proof = statement.prove(value, &share.blinding, &seed);
    assert_eq!(proof, oracle::prove(&statement, value, &share.blinding, &seed));
    let Some(proof) = proof else { return };

    let copy = |changes: &Vec<Change>| {
        let mut claim = (statement, proof.clone());
        changes.iter().for_each(|change| _ = change.apply(&mut claim.0, &mut claim.1));
        claim
    };
    let claims: Vec<_> = input.copies.iter().take(8).map(copy).collect();
    let expected: Vec<_> = claims.iter().map(|(statement, proof)| oracle::verify(statement, proof)).collect();
    assert!(claims.iter().map(|(statement, proof)| statement.verify(proof)).eq(expected.iter().copied()));

    let commitments = Commitments::decode(&[statement.commitment]).unwrap();
    let item = Item { share: &share, commitments: &commitments, proof: None };
    let items: Vec<_> = claims.iter().map(|(s, proof)| Item { proof: Some((*s, proof)), ..item }).collect();
    assert_eq!(
        check::dealings(Operator(1), &items, Outlook::Clean, &mut rand_chacha::ChaCha20Rng::from_seed(seed)),
        expected
    );
});

impl Change {
    /// Does nothing if the change does not apply to what is there.
    fn apply(&self, statement: &mut Statement, proof: &mut Vec<u8>) -> Option<()> {
        let number = |small: i8| gridsum_crypto::scalar_from_i64(small.into());
        match *self {
            Self::Flip { byte, bits } => *proof.get_mut(usize::from(byte % 513))? ^= bits,
            Self::Resize(length) => proof.resize(usize::from(length % 700), 0),
            Self::Overwrite { word, with } => *word_of(proof, word)? = with,
            Self::Copy { word, from } => *word_of(proof, word)? = *word_of(proof, from)?,
            Self::AddToScalar { word, amount } => {
                let word = word_of(proof, word)?;
                *word = (Scalar::from_bytes_mod_order(*word) + number(amount)).to_bytes();
            }
            Self::AddToPoint { word, value, blinding } => {
                let word = word_of(proof, word)?;
                *word = Point::from(Point(*word).decode()? + commit(&number(value), &number(blinding))).0;
            }
            Self::Context => statement.context.0[0] ^= 1,
            Self::Width => statement.width = [Width::Bits32, Width::Bits16][statement.width as usize],
        }
        Some(())
    }
}

fn word_of(proof: &mut [u8], word: u8) -> Option<&mut [u8; 32]> {
    proof.get_mut(1..)?.as_chunks_mut().0.get_mut(usize::from(word % 16))
}
