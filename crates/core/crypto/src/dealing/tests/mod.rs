//! The committee that these tests share. Most show an attack that works once a defence is left out, and then that it
//! fails. The traps are numbered as in `docs/cryptography.md`.

#![allow(clippy::unwrap_used)]

mod arithmetic;
mod faulty_meter;
mod hacked_meter;
mod spying_pair;

use super::layout::Shape;
use super::masks::{self, MASKS, Masks, TAG};
use super::proof::{Message, factors};
use super::squares::DIGIT_MAX;
use super::weights::{self, Scale, half_bits};
use super::*;
use crate::hash::SecretHasher;
use crate::pad::{CoalitionKeys, ExchangeSecret, Pad, operator_pads};
use crate::schnorr::SigningKey;
use crate::{Hash, Operator, OperatorSet, Point, Threshold};
use alloc::{vec, vec::Vec};
use core::array::from_fn;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

const KEYSET: Hash = Hash([1; 32]);
const SEED: [u8; 32] = [2; 32];
const HEADER: Header = [3; HEADER_BYTES];
const WIDTHS: [Width; 2] = [Width::Bits16, Width::Bits32];
const NOBODY: [u8; 0] = [];

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

fn small(number: u8) -> Small {
    u64::from(number).into()
}

/// The squares of a digit's low bits, beside a digit that may be out of range.
fn witness(digit: i64) -> Witness {
    let mut witness = Witness::find(digit as u16);
    witness.0[0] = digit;
    witness
}

/// A report that can be edited. It counts as signed, so that no attack fails for want of the key.
#[derive(Clone, Debug, PartialEq)]
struct Report {
    bytes: Vec<u8>,
    width: Width,
    faults: usize,
}

impl From<&Draft<'_>> for Report {
    fn from(draft: &Draft<'_>) -> Self {
        Self {
            bytes: draft.bytes.to_vec(),
            width: WIDTHS[draft.shape.digits() - 1],
            faults: draft.shape.faults(),
        }
    }
}

impl Report {
    fn shape(&self) -> Shape {
        Shape::new(self.width, self.faults)
    }

    /// With no check of its bounds.
    fn dealing(&self) -> Dealing<&[u8]> {
        Dealing::unchecked(&self.bytes, self.shape())
    }

    fn part(&self, part: Part) -> &[u8] {
        &self.bytes[self.shape().range(part)]
    }

    fn part_mut(&mut self, part: Part) -> &mut [u8] {
        let range = self.shape().range(part);
        &mut self.bytes[range]
    }

    fn number(&self, part: Part, k: usize) -> Small {
        Small::read(&self.part(part)[16 * k..])
    }

    fn with(mut self, part: Part, k: usize, change: impl FnOnce(Small) -> Small) -> Self {
        self.part_mut(part).as_chunks_mut().0[k] = change(self.number(part, k)).to_bytes();
        self
    }

    /// Those of the lowest digit.
    fn offsets(&self) -> [u64; 4] {
        from_fn(|k| u64::from_le_bytes(self.part(Part::Offsets).as_chunks().0[k]))
    }

    fn moved(mut self, steps: [i64; 4]) -> Self {
        let moved: [_; 4] = from_fn(|k| self.offsets()[k].wrapping_add_signed(steps[k]).to_le_bytes());
        self.part_mut(Part::Offsets)[..32].copy_from_slice(moved.as_flattened());
        self
    }

    /// Claims the polynomial that is zero at zero, and has these values at these operators.
    fn claiming(mut self, points: &[(u8, Small)]) -> Self {
        self.part_mut(Part::Claims).fill(0);
        for &(x, y) in points {
            let mut terms = vec![y * small(x).invert()];
            for &(other, _) in points.iter().filter(|it| it.0 != x) {
                let (scale, zero) = ((small(x) - small(other)).invert(), [Small::default()]);
                let pairs = zero.iter().chain(&terms).zip(terms.iter().chain(&zero));
                terms = pairs.map(|(&lower, &same)| (lower - same * small(other)) * scale).collect();
            }
            self = terms
                .into_iter()
                .enumerate()
                .fold(self, |it, (k, term)| it.with(Part::Claims, k, |claim| claim + term));
        }
        self
    }

    fn claimed(&self, who: u8) -> Small {
        self.dealing().claimed(who)
    }

    fn label(&self, keys: MeterKeys) -> Hash {
        Message::label(&KEYSET, &keys, &self.bytes, self.shape()).hash()
    }

    /// What these pads give under these weights, by the library's hash.
    fn view(&self, threshold: Threshold, keys: MeterKeys, pads: &[Pad], weights: &[i32]) -> View {
        let (label, mut hasher) = (self.label(keys), SecretHasher::default());
        let bound = Message::bound(&label, &self.dealing().front_id).hash();
        let (mut sums, mut tag) = (vec![[0; 16]; masks::blocks(self.width.digits())], [0; 4]);
        let word = |bytes: &[u8; 64], k: usize| u32::from_le_bytes(bytes.as_chunks().0[k]);
        for (pad, weight) in pads.iter().zip(weights.iter().map(|&it| i64::from(it))) {
            hasher.begin(MASKS, &[&pad.0, &label.0]);
            for (block, sums) in sums.iter_mut().enumerate() {
                let bytes = if block == 0 { hasher.first_block() } else { hasher.next_block() };
                (0..16).for_each(|k| {
                    sums[k] +=
                        weight * i64::from(word(bytes, k) & masks::kept(block, k, half_bits(threshold)))
                });
            }
            let bytes = hasher.wide(TAG, &[&pad.0, &bound.0, self.part(Part::Offsets)]);
            (0..4).for_each(|k| tag[k] += weight * i64::from(word(bytes, k)));
        }
        let (mut masks, scale) = (Masks::default(), Scale::new(threshold));
        masks.set(&sums, &scale);
        let c = Message::first_challenge(&label, self.part(Part::Norms)).challenge();
        let u = Message::second_challenge(&bound, &self.bytes, self.shape()).challenge();
        View { c, u, masks, tag: masks::long_mask(&tag, &scale) }
    }
}

/// A report's challenges, with its masks and its tag at one point.
struct View {
    c: Small,
    u: Small,
    masks: Masks,
    tag: Small,
}

impl View {
    fn v(&self, report: &Report) -> Small {
        report.dealing().evaluate(&[self.c, self.u], &self.masks.digits, self.tag)
    }

    /// The weight of a household's tag in `V`.
    fn u4(&self) -> Small {
        self.u * self.u * self.u * self.u
    }

    fn fits_commitments(&self, who: u8, report: &Report) -> bool {
        let points = Vec::from_iter(report.dealing().commitments().iter().copied().map(Point));
        let [value, blinding] = [-self.masks.value, self.masks.blinding].map(crate::group::to_scalar);
        crate::Commitments::decode(&points).unwrap().at(Operator(who)) == crate::commit(&value, &blinding)
    }

    fn fits(&self, who: u8, report: &Report) -> bool {
        (self.v(report) - report.claimed(who)).is_zero() && self.fits_commitments(who, report)
    }
}

/// One meter, and all its operators.
struct Committee {
    threshold: Threshold,
    secrets: Vec<(OperatorSet, ExchangeSecret)>,
    /// The meter's own keys and pads.
    keys: MeterKeys,
    pads: Vec<Pad>,
    /// The keys in the roster, and the pads that each operator has derived from them.
    row: MeterKeys,
    held: Vec<Vec<Pad>>,
}

impl Committee {
    fn new(size: usize) -> Self {
        let (threshold, rng, exchange) =
            (Threshold::new(size).unwrap(), &mut rng(), ExchangeSecret::from_seed(&SEED));
        let secrets: Vec<_> = threshold.coalitions().map(|set| (set, ExchangeSecret::random(rng))).collect();
        let public = CoalitionKeys::new(secrets.iter().map(|(set, it)| (*set, it.public()))).unwrap();
        let keys = MeterKeys { signing: SigningKey::from_seed(&SEED).public(), exchange: exchange.public() };
        let pads = public.pads(&KEYSET, 1, &exchange);
        let mut this = Self { threshold, secrets, keys, pads, row: keys, held: Vec::new() };
        this.enrol(1, keys);
        this
    }

    /// Changes the roster. The meter is not told.
    fn enrol(&mut self, number: u64, row: MeterKeys) {
        let derive = |who| {
            let held: Vec<_> = self.secrets.iter().filter(|it| !it.0.contains(who)).cloned().collect();
            operator_pads(&KEYSET, number, &row.exchange, &held).unwrap()
        };
        (self.row, self.held) = (row, self.threshold.operators().map(derive).collect());
    }

    fn prover(&self) -> Prover<'_> {
        Prover { threshold: self.threshold, keyset: &KEYSET, keys: &self.keys, seed: &SEED, pads: &self.pads }
    }

    fn honest(&self, width: Width, value: u32) -> Report {
        Report::from(&self.prover().deal(&HEADER, width, value).unwrap())
    }

    /// A report of any witnesses under a fixed nonce, and its `V(0)`.
    fn deal(&self, witnesses: &[Witness]) -> (Report, Small) {
        let mut draft = self.prover().begin(&HEADER, WIDTHS[witnesses.len() - 1], &[7; 16]);
        let at_zero = draft.finish(witnesses);
        (Report::from(&draft), at_zero)
    }

    fn view(&self, who: u8, report: &Report) -> View {
        self.view_under(self.row, who, report)
    }

    /// An operator's view, if its label had these keys.
    fn view_under(&self, keys: MeterKeys, who: u8, report: &Report) -> View {
        let weights = weights::in_share(self.threshold, Operator(who));
        report.view(self.threshold, keys, &self.held[Operator(who).index()], &weights)
    }

    /// What these pads add to the sharings at zero.
    fn part_of(&self, pads: &[Pad], report: &Report) -> View {
        let one = weights::in_coefficients(self.threshold, OperatorSet(0))[0];
        report.view(self.threshold, self.row, pads, &vec![one; pads.len()])
    }

    /// Sets the claims so that the proof fits these operators.
    fn aim(&self, report: &Report, targets: &[u8]) -> Report {
        report
            .clone()
            .claiming(&Vec::from_iter(targets.iter().map(|&who| (who, self.view(who, report).v(report)))))
    }

    /// By the real checks, from the format on.
    fn passers(&self, report: &Report) -> Vec<u8> {
        Dealing::parse(&report.bytes[..], report.width).map_or(Vec::new(), |dealing| self.passers_of(dealing))
    }

    fn passers_of(&self, dealing: Dealing<&[u8]>) -> Vec<u8> {
        let passes = |who: &Operator| {
            let batch = [Submission { dealing, keys: self.row, pads: &self.held[who.index()] }];
            Verifier::new(self.threshold, KEYSET, *who).check_all(&batch, &mut rng())[0].is_some()
        };
        self.threshold.operators().filter(passes).map(|who| who.0).collect()
    }
}
