//! The meter's side. No branch and no address depends on the value, the pads or the seed.

use super::field::Small;
use super::layout::{DIGITS_MAX, Dealing, Header, Nonce, Part, Shape, Width};
use super::masks::{self, DigitMasks, MASKS, Masks, TAG};
use super::proof::{Message, MeterKeys, factors};
use super::squares::Witness;
use super::weights::{self, FAULTS_MAX, Scale, half_bits};
use crate::bases::{self, BLINDING, VALUE};
use crate::hash::SecretHasher;
use crate::pad::Pad;
use crate::{Hash, Point, Threshold};
use alloc::{vec, vec::Vec};
use zeroize::Zeroizing;

/// What one meter needs to deal to one committee.
#[derive(Clone, Copy)]
pub struct Prover<'a> {
    /// The committee's size.
    pub threshold: Threshold,
    /// The digest of its keys.
    pub keyset: &'a Hash,
    /// The meter's public keys.
    pub keys: &'a MeterKeys,
    /// The seed that they come from.
    pub seed: &'a [u8; 32],
    /// One pad for each of [`Threshold::coalitions`], in that order.
    pub pads: &'a [Pad],
}

impl<'a> Prover<'a> {
    /// Makes all of a report but its signature. It needs no randomness: the same input always gives the same bytes.
    ///
    /// One wrong step can put a mask into the report, so **make it twice, and release it only if both agree**.
    /// Returns `None` if the value is too wide, or if the proof does not hold, which takes a fault of the hardware.
    pub fn deal(self, header: &Header, width: Width, value: u32) -> Option<Draft<'a>> {
        if u64::from(value) >> width.bits() != 0 {
            return None;
        }
        let mut witnesses = [const { Witness([0; 4]) }; DIGITS_MAX];
        let witnesses = &mut witnesses[..width.digits()];
        for (place, witness) in witnesses.iter_mut().enumerate() {
            *witness = Witness::find((value >> (16 * place)) as u16);
        }
        let mut draft = self.begin(header, width, &self.nonce(header, witnesses));
        // A wrong witness would show in `V(0)`, which any `f` operators can work out. So the meter looks first.
        draft.finish(witnesses).is_zero().then_some(draft)
    }

    /// The first step of [`Self::deal`]. The nonce covers all that the challenges depend on, since two challenges under
    /// one mask give the reading away.
    #[inline(never)]
    pub fn nonce(&self, header: &Header, witnesses: &[Witness]) -> Nonce {
        let mut hasher = SecretHasher::default();
        hasher.begin("gridsum/2 nonce", &[self.seed, &self.keyset.0, header]);
        self.pads.iter().for_each(|pad| hasher.update(&pad.0));
        for witness in witnesses {
            witness.0.iter().for_each(|&number| hasher.update(&(number as u16).to_le_bytes()));
        }
        hasher.first_block().as_chunks().0[0]
    }

    /// The second step: makes the front, which depends on the value only through the nonce.
    ///
    /// # Panics
    /// With a wrong number of pads. A coalition whose pad was left out could read the value.
    pub fn begin(self, header: &Header, width: Width, nonce: &Nonce) -> Draft<'a> {
        assert!(
            self.pads.len() == self.threshold.coalitions().count(),
            "a dealing takes one pad for each coalition"
        );
        let shape = Shape::new(width, self.threshold.faults());
        let mut bytes = Zeroizing::new(vec![0; shape.bytes()]);
        bytes[shape.range(Part::Header)].copy_from_slice(header);
        bytes[shape.range(Part::Nonce)].copy_from_slice(nonce);
        let label = Message::label(self.keyset, self.keys, &bytes, shape).hash();
        let mut draft =
            Draft { prover: self, bytes, shape, label, masks: self.masks(&label, shape.digits()) };
        draft.commit();
        draft.state_norms();
        draft.respond();
        draft
    }

    /// The coefficients of the masks' sharings, constant term first. One block of one pad is in memory at a time.
    #[inline(never)]
    fn masks(&self, label: &Hash, digits: usize) -> Zeroizing<Vec<Masks>> {
        let (blocks, half_bits) = (masks::blocks(digits), half_bits(self.threshold));
        let mut words = Zeroizing::new(vec![0i64; 16 * blocks * self.threshold.witnesses()]);
        let (sums, mut hasher) = (words.as_chunks_mut().0, SecretHasher::default());
        for (coalition, pad) in self.threshold.coalitions().zip(self.pads) {
            let weights = weights::in_coefficients(self.threshold, coalition);
            hasher.begin(MASKS, &[&pad.0, &label.0]);
            for block in 0..blocks {
                let bytes = if block == 0 { hasher.first_block() } else { hasher.next_block() };
                for (place, word) in bytes.as_chunks().0.iter().enumerate() {
                    let word = i64::from(u32::from_le_bytes(*word) & masks::kept(block, place, half_bits));
                    for (sums, &weight) in sums.chunks_mut(blocks).zip(&weights) {
                        sums[block][place] += word * i64::from(weight);
                    }
                }
            }
        }
        let mut masks = Zeroizing::new(vec![Masks::default(); self.threshold.witnesses()]);
        let scale = Scale::new(self.threshold);
        masks.iter_mut().zip(sums.chunks_mut(blocks)).for_each(|(masks, sums)| masks.set(sums, &scale));
        masks
    }

    /// The coefficients of the tags' sharing.
    #[inline(never)]
    fn tags(&self, bound: &Hash, offsets: &[u8]) -> Zeroizing<[Small; FAULTS_MAX + 1]> {
        let (mut sums, mut hasher) = (Zeroizing::new([0i64; 4 * (FAULTS_MAX + 1)]), SecretHasher::default());
        for (coalition, pad) in self.threshold.coalitions().zip(self.pads) {
            let weights = weights::in_coefficients(self.threshold, coalition);
            let words = hasher.wide(TAG, &[&pad.0, &bound.0, offsets]).as_chunks().0;
            for (index, sum) in sums.iter_mut().enumerate() {
                *sum += i64::from(u32::from_le_bytes(words[index % 4])) * i64::from(weights[index / 4]);
            }
        }
        let scale = Scale::new(self.threshold);
        Zeroizing::new(core::array::from_fn(|degree| masks::long_mask(&sums[4 * degree..], &scale)))
    }
}

/// A report in the making. It is wiped when dropped.
///
/// Its steps take their input as it is, so that tests can play a hacked meter. An honest one calls [`Prover::deal`].
pub struct Draft<'a> {
    prover: Prover<'a>,
    pub(super) bytes: Zeroizing<Vec<u8>>,
    pub(super) shape: Shape,
    label: Hash,
    /// The coefficients of the masks' sharings, constant term first.
    pub(super) masks: Zeroizing<Vec<Masks>>,
}

impl Draft<'_> {
    /// The last step of [`Prover::deal`]: fills in the offsets, the tag and the claims. Returns `V(0)`, which is zero if
    /// the proof holds.
    pub fn finish(&mut self, witnesses: &[Witness]) -> Small {
        let offsets = self.bytes[self.shape.range(Part::Offsets)].as_chunks_mut().0;
        for (index, offset) in offsets.iter_mut().enumerate() {
            // The sum of the short masks is below 2^63, so its low bytes are all of it.
            let mask = u128::from_le_bytes(self.masks[0].digits[index / 4].r[index % 4].to_bytes()) as u64;
            *offset = mask.wrapping_add_signed(witnesses[index / 4].0[index % 4]).to_le_bytes();
        }
        let bound = Message::bound(&self.label, &self.dealing().front_id).hash();
        let tags = self.prover.tags(&bound, &self.bytes[self.shape.range(Part::Offsets)]);
        self.part_mut(Part::Tag).copy_from_slice(&tags[0].to_bytes());
        self.claim(Message::second_challenge(&bound, &self.bytes, self.shape).challenge(), &*tags)
    }

    /// One part's bytes, to be filled in.
    pub fn part_mut(&mut self, part: Part) -> &mut [u8] {
        &mut self.bytes[self.shape.range(part)]
    }

    /// Adds the signature that `sign` makes of the rest, and returns the whole report.
    pub fn sign(mut self, sign: impl FnOnce(Dealing<&[u8]>) -> [u8; 64]) -> Zeroizing<Vec<u8>> {
        let signature = sign(self.dealing());
        self.part_mut(Part::Signature).copy_from_slice(&signature);
        self.bytes
    }

    pub(super) fn dealing(&self) -> Dealing<&[u8]> {
        Dealing::unchecked(&self.bytes, self.shape)
    }

    /// `C_k = -R_k G + s_k H`.
    #[inline(never)]
    fn commit(&mut self) {
        let commit = |it: &Masks| bases::sum(&*Zeroizing::new([(VALUE, -it.value), (BLINDING, it.blinding)]));
        let points = Point::encode_all(&self.masks.iter().map(commit).collect::<Vec<_>>());
        let places = self.part_mut(Part::Commitments).as_chunks_mut().0;
        places.iter_mut().zip(&points).for_each(|(place, point)| *place = point.0);
    }

    /// Fills in each digit's `q` and `t`.
    #[inline(never)]
    fn state_norms(&mut self) {
        let numbers = self.bytes[self.shape.range(Part::Norms)].as_chunks_mut().0;
        for (numbers, it) in numbers.chunks_mut(4).zip(&self.masks[0].digits) {
            let (a, b) = factors(&it.r);
            numbers[0] = (a[0] * b[0] + a[1] * b[1] + it.g).to_bytes();
            numbers[1] = (it.p[0] * b[0] + it.p[1] * b[1] + it.m).to_bytes();
        }
    }

    /// Fills in the responses to whatever `q` and `t` are there.
    #[inline(never)]
    pub(super) fn respond(&mut self) {
        let c = self.first_challenge();
        let numbers = self.bytes[self.shape.range(Part::Norms)].as_chunks_mut().0;
        for (numbers, it) in numbers.chunks_mut(4).zip(&self.masks[0].digits) {
            let (a, _) = factors(&it.r);
            (0..2).for_each(|k| numbers[2 + k] = (it.p[k] + c * a[k]).to_bytes());
        }
    }

    /// Fills in the claims, and returns `V(0)`.
    #[inline(never)]
    fn claim(&mut self, u: Small, tags: &[Small]) -> Small {
        let (challenges, dealing) = ([self.first_challenge(), u], self.dealing());
        let evaluate =
            |degree: usize| dealing.evaluate(&challenges, &self.masks[degree].digits, tags[degree]);
        // `V` is affine in the masks, so a coefficient of theirs gives one of `V` once the constant is taken away.
        let constant = dealing.evaluate(&challenges, &[DigitMasks::default(); DIGITS_MAX], Small::default());
        let (at_zero, mut claims) = (evaluate(0), [[0; 16]; FAULTS_MAX]);
        let claims = &mut claims[..self.shape.faults()];
        for (index, claim) in claims.iter_mut().enumerate() {
            *claim = (evaluate(index + 1) - constant).to_bytes();
        }
        self.part_mut(Part::Claims).copy_from_slice(claims.as_flattened());
        at_zero
    }

    pub(super) fn first_challenge(&self) -> Small {
        Message::first_challenge(&self.label, &self.bytes[self.shape.range(Part::Norms)]).challenge()
    }
}
