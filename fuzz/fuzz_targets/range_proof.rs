//! A hacked meter deals any witnesses, and alters its report before and after the last step of its proof.
//!
//! Whatever comes of that must fit every operator or at most `f`. If it fits all, the shares open to a value in range.

#![no_main]

use arbitrary::Arbitrary;
use gridsum_crypto::dealing::{
    Dealing, Draft, HEADER_BYTES, MeterKeys, Part, Prover, Submission, Verifier, Width, Witness,
};
use gridsum_crypto::pad::Pad;
use gridsum_crypto::{Hash, Operator, Point, Threshold, open, scalar_to_i64};
use rand_core::SeedableRng;

const PARTS: [Part; 6] =
    [Part::Nonce, Part::Commitments, Part::Norms, Part::Offsets, Part::Tag, Part::Claims];

#[derive(Arbitrary, Debug)]
struct Input {
    size: u8,
    wide: bool,
    seed: u8,
    digits: [u16; 2],
    /// What is added to each number of the digits' witnesses.
    shifts: Option<[[i32; 4]; 2]>,
    before: Vec<Change>,
    after: Vec<Change>,
}

#[derive(Arbitrary, Debug)]
struct Change {
    part: u8,
    byte: u8,
    bits: u8,
}

impl Change {
    fn apply(&self, draft: &mut Draft<'_>) {
        let bytes = draft.part_mut(PARTS[usize::from(self.part) % PARTS.len()]);
        bytes[usize::from(self.byte) % bytes.len()] ^= self.bits;
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let threshold = Threshold::new([4, 7, 10][usize::from(input.size % 3)]).unwrap();
    let (width, seed) = (if input.wide { Width::Bits32 } else { Width::Bits16 }, [input.seed; 32]);
    let (keyset, keys) = (Hash(seed), MeterKeys { signing: Point(seed), exchange: Point(seed) });
    let pads = Vec::from_iter(threshold.coalitions().zip(0..).map(|(_, number)| Pad([number; 16])));

    let digits = &input.digits[..width.digits()];
    let mut witnesses = Vec::from_iter(digits.iter().map(|&digit| Witness::find(digit)));
    for (witness, shifts) in witnesses.iter_mut().zip(input.shifts.unwrap_or_default()) {
        witness.0.iter_mut().zip(shifts).for_each(|(number, shift)| *number += i64::from(shift));
    }
    let prover = Prover { threshold, keyset: &keyset, keys: &keys, seed: &seed, pads: &pads };
    let mut draft = prover.begin(&[0; HEADER_BYTES], width, &[input.seed; 16]);
    input.before.iter().for_each(|change| change.apply(&mut draft));
    draft.finish(&witnesses);
    input.after.iter().for_each(|change| change.apply(&mut draft));
    let bytes = draft.sign(|_| [0; 64]);

    let share = |operator: Operator| {
        let held = threshold.coalitions().zip(&pads).filter(|(coalition, _)| !coalition.contains(operator));
        let pads = &Vec::from_iter(held.map(|(_, pad)| Pad(pad.0)));
        let submission = Submission { dealing: Dealing::parse(&bytes[..], width)?, keys, pads };
        let rng = &mut rand_chacha::ChaCha20Rng::from_seed(seed);
        let (share, _) = Verifier::new(threshold, keyset, operator).check_all(&[submission], rng).pop()??;
        Some((operator, share))
    };
    let shares = Vec::from_iter(threshold.operators().filter_map(share));
    let is_honest = input.shifts.is_none() && input.before.is_empty() && input.after.is_empty();
    if is_honest || shares.len() > threshold.faults() {
        assert_eq!(shares.len(), threshold.size());
        let opened = open(&Vec::from_iter(shares.iter().map(|(operator, share)| (*operator, share))));
        let value = scalar_to_i64(&opened.value).unwrap();
        assert!((0..1 << width.bits()).contains(&value));
        assert!(!is_honest || value == digits.iter().rev().fold(0, |high, &low| high << 16 | i64::from(low)));
    }
});
