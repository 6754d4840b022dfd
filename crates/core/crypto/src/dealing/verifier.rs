//! The operator's side: the size, then the proof, then the commitments.

use super::dealt::DealtBatch;
use super::field::Small;
use super::lanes::{Hasher, LANES};
use super::layout::{Dealing, Part, Shape, Width};
use super::masks::{self, BLOCKS_MAX, Masks};
use super::proof::{Message, MeterKeys};
use super::weights::{self, Scale, half_bits};
use crate::batch::{self, Equation, Fixed};
use crate::integers::Integer;
use crate::pad::Pad;
use crate::{Commitments, Hash, Operator, Share, Threshold};
use alloc::{vec, vec::Vec};
use gridsum_curve::{Clue, Engine, prefetch};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// What one operator needs, besides its pads, to check any report and take its share.
pub struct Verifier {
    threshold: Threshold,
    keyset: Hash,
    operator: Operator,
    weights: Vec<i32>,
    scale: Scale,
}

/// A report **whose signature is known to be good**. Nothing may be worked out from the masks of any other.
#[derive(Clone, Copy)]
pub struct Submission<'a> {
    /// The report.
    pub dealing: Dealing<&'a [u8]>,
    /// Its meter's, from the roster of its interval.
    pub keys: MeterKeys,
    /// Those of the meter's pads that this operator holds, in order. Any other number of them causes a panic: the share
    /// would not fit, and an honest meter would be blamed.
    pub pads: &'a [Pad],
}

impl Verifier {
    /// Prepares for `operator`.
    pub fn new(threshold: Threshold, keyset: Hash, operator: Operator) -> Self {
        let weights = weights::in_share(threshold, operator);
        Self { threshold, keyset, operator, weights, scale: Scale::new(threshold) }
    }

    /// This operator's share of each report that fits it, with the commitments. Which check failed is not told. A report's
    /// [clue](super::clues) changes only the time taken, and there may be fewer clues than reports.
    ///
    /// **Other operators' passes are no reason to skip this.** Any value can be made to fit `f` honest operators, and so
    /// to gather `2f` passes. A report that fits `f + 1` fits all, and is in range.
    pub fn check(
        &self,
        batch: &[Submission<'_>],
        clues: &[Option<&Clue>],
        rng: &mut dyn CryptoRng,
    ) -> DealtBatch {
        let mut dealt = self.take(batch, clues, Small::is_zero);
        let polynomials = Vec::from_iter(dealt.iter().flatten().map(|it| it.commitments));
        let committed = Engine::fastest().evaluate(&polynomials, self.operator.0);
        // `C_0 + i C_1 + ... + R(i) G - s(i) H`.
        let (mut points, scale) = (committed.iter(), self.scale.large);
        let equations = Vec::from_iter(dealt.iter().map(|it| {
            let fixed = it?.masks;
            Some(Equation { point: points.next()?, multiple: None, fixed })
        }));
        let fits = batch::solve(Fixed { scales: &[scale, -scale], is_secret: true }, &equations, rng);
        dealt.rows.iter_mut().zip(fits).for_each(|(row, fits)| *row = row.filter(|_| fits));
        dealt
    }

    /// The same without the checks, for reports that this operator has passed before, or that `2f + 1` have.
    pub fn extract(&self, batch: &[Submission<'_>], clues: &[Option<&Clue>]) -> DealtBatch {
        self.take(batch, clues, |_| true)
    }

    /// What [`Self::check`] gives, for each report by itself.
    pub fn check_all(
        &self,
        batch: &[Submission<'_>],
        rng: &mut impl CryptoRng,
    ) -> Vec<Option<(Share, Commitments)>> {
        self.check(batch, &[], rng).iter().map(|it| Some(it?.read(self.threshold))).collect()
    }

    /// The same for [`Self::extract`].
    pub fn extract_all(&self, batch: &[Submission<'_>]) -> Vec<Option<(Share, Commitments)>> {
        self.extract(batch, &[]).iter().map(|it| Some(it?.read(self.threshold))).collect()
    }

    /// The share of each report of the committee's size, if `accepts` takes `V(i)` less what the report claims there, and its
    /// commitments are points.
    ///
    /// That difference must go no further: two of them can give the reading away.
    fn take(
        &self,
        batch: &[Submission<'_>],
        clues: &[Option<&Clue>],
        accepts: fn(Small) -> bool,
    ) -> DealtBatch {
        let mut masks = Zeroizing::new(vec![[Integer::default(); 2]; batch.len()].into_boxed_slice());
        let (mut accepted, mut hasher) = (Vec::with_capacity(batch.len()), Hasher::new(self.weights.len()));
        for width in [Width::Bits16, Width::Bits32] {
            // With one claim too many, a value out of range would fit `f + 1` operators.
            let shape = Shape::new(width, self.threshold.faults());
            let (places, alike): (Vec<_>, Vec<&Submission<'_>>) =
                batch.iter().enumerate().filter(|(_, it)| it.dealing.shape == shape).unzip();
            for (index, (places, group)) in places.chunks(LANES).zip(alike.chunks(LANES)).enumerate() {
                for next in alike.iter().skip(LANES * (index + 1)).take(LANES) {
                    next.pads.iter().step_by(4).chain(next.pads.last()).for_each(prefetch);
                    next.dealing.bytes.iter().step_by(64).for_each(prefetch);
                }
                self.evaluate(group, &mut hasher, |lane, numerators, value| {
                    masks[places[lane]] = *numerators;
                    if accepts(value - group[lane].dealing.claimed(self.operator.0)) {
                        accepted.push(places[lane]);
                    }
                });
            }
        }
        let (width, mut rows) = (self.threshold.witnesses(), vec![None; batch.len()]);
        let encodings = Vec::from_iter(accepted.iter().map(|&it| batch[it].dealing.commitments())).concat();
        let clues = Vec::from_iter(accepted.iter().map(|&place| *clues.get(place)?));
        let (commitments, are_points) = Engine::fastest().decode_rows(&encodings, width, &clues);
        for (row, (&place, are_points)) in accepted.iter().zip(are_points).enumerate() {
            rows[place] = are_points.then(|| (batch[place].dealing.offset(), row * width));
        }
        DealtBatch { rows, masks, commitments, width }
    }

    /// Hands out the numerators of `R(i)` and `s(i)`, and `V(i)` for each of a few reports of one shape.
    fn evaluate(
        &self,
        group: &[&Submission<'_>],
        hasher: &mut Hasher,
        mut take: impl FnMut(usize, &[Integer; 2], Small),
    ) {
        let (dealing, shape) = (|lane: usize| &group[lane].dealing, group[0].dealing.shape);
        hasher.begin(group.iter().map(|it| it.pads));
        let labels =
            hasher.hash(|lane| Message::label(&self.keyset, &group[lane].keys, dealing(lane).bytes, shape));
        let bounds = hasher.hash(|lane| Message::bound(&labels[lane], &dealing(lane).front_id));
        let c = hasher.hash(|lane| Message::first_challenge(&labels[lane], dealing(lane).part(Part::Norms)));
        let u = hasher.hash(|lane| Message::second_challenge(&bounds[lane], dealing(lane).bytes, shape));

        let (mut sums, mut tags) =
            (Zeroizing::new([[0; 16]; BLOCKS_MAX]), Zeroizing::new([Small::default(); LANES]));
        hasher.sum_tags(&bounds, |lane| dealing(lane).part(Part::Offsets), &self.weights);
        for (lane, tag) in tags.iter_mut().enumerate().take(group.len()) {
            hasher.read_sums(lane, &mut sums[..1]);
            *tag = masks::long_mask(&sums[0], &self.scale);
        }

        let (sums, mut masks) =
            (&mut sums[..masks::blocks(shape.digits())], Zeroizing::new(Masks::default()));
        let mut numerators = Zeroizing::new([Integer::default(); 2]);
        hasher.sum_masks(&labels, sums.len(), half_bits(self.threshold), &self.weights);
        for lane in 0..group.len() {
            hasher.read_sums(lane, sums);
            masks::set(&mut masks.digits, &mut numerators, sums, &self.scale);
            let challenges = [Small::read(&c[lane].0), Small::read(&u[lane].0)];
            take(lane, &numerators, dealing(lane).evaluate(&challenges, &masks.digits, tags[lane]));
        }
    }
}
