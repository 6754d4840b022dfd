//! The operator's side: the size, then the proof, then the commitments.

use super::field::Small;
use super::lanes::{Hasher, LANES};
use super::layout::{Dealing, Part, Shape, Width};
use super::masks::{self, BLOCKS_MAX, Masks};
use super::proof::{Message, MeterKeys};
use super::weights::{self, Scale, half_bits};
use crate::check::{self, Item};
use crate::group::to_scalar;
use crate::pad::Pad;
use crate::{Commitments, Hash, Operator, Share, Threshold};
use alloc::{vec, vec::Vec};
use gridsum_curve::Factor;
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

    /// This operator's share of each report that fits it, with the commitments. Which check failed is not told.
    ///
    /// **Other operators' passes are no reason to skip this.** Any value can be made to fit `f` honest operators, and so
    /// to gather `2f` passes. A report that fits `f + 1` fits all, and is in range.
    pub fn check_all(
        &self,
        batch: &[Submission<'_>],
        rng: &mut impl CryptoRng,
    ) -> Vec<Option<(Share, Commitments)>> {
        let mut dealt = with_commitments(batch, self.proved_shares(batch));
        let items = dealt.iter().flatten().map(|(share, commitments)| Item { share, commitments });
        let fits = check::shares(self.operator, &items.collect::<Vec<_>>(), rng);
        for (dealt, _) in dealt.iter_mut().filter(|it| it.is_some()).zip(fits).filter(|(_, fits)| !fits) {
            *dealt = None;
        }
        dealt
    }

    /// The same without the checks, for reports that this operator has passed before, or that `2f + 1` have.
    pub fn extract_all(&self, batch: &[Submission<'_>]) -> Vec<Option<(Share, Commitments)>> {
        with_commitments(batch, self.shares(batch, |_| true))
    }

    fn proved_shares(&self, batch: &[Submission<'_>]) -> Vec<Option<Share>> {
        self.shares(batch, Small::is_zero)
    }

    /// The share of each report of the committee's size, if `accepts` takes `V(i)` less what the report claims there.
    ///
    /// That difference must go no further: two of them can give the reading away.
    fn shares(&self, batch: &[Submission<'_>], accepts: fn(Small) -> bool) -> Vec<Option<Share>> {
        let (mut shares, mut hasher) = (vec![None; batch.len()], Hasher::new(self.weights.len()));
        for width in [Width::Bits16, Width::Bits32] {
            // With one claim too many, a value out of range would fit `f + 1` operators.
            let shape = Shape::new(width, self.threshold.faults());
            let (places, alike): (Vec<_>, Vec<_>) =
                batch.iter().enumerate().filter(|(_, it)| it.dealing.shape == shape).unzip();
            for (places, group) in places.chunks(LANES).zip(alike.chunks(LANES)) {
                self.evaluate(group, &mut hasher, |lane, masks, value| {
                    let dealing = &group[lane].dealing;
                    let is_accepted = accepts(value - dealing.claimed(self.operator.0));
                    shares[places[lane]] = is_accepted.then(|| share(dealing, masks));
                });
            }
        }
        shares
    }

    /// Hands out this operator's masks and `V(i)` for each of a few reports of one shape.
    fn evaluate(
        &self,
        group: &[&Submission<'_>],
        hasher: &mut Hasher,
        mut take: impl FnMut(usize, &Masks, Small),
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
        hasher.sum_masks(&labels, sums.len(), half_bits(self.threshold), &self.weights);
        for lane in 0..group.len() {
            hasher.read_sums(lane, sums);
            masks.set(sums, &self.scale);
            let challenges = [Small::read(&c[lane].0), Small::read(&u[lane].0)];
            take(lane, &masks, dealing(lane).evaluate(&challenges, &masks.digits, tags[lane]));
        }
    }
}

/// `(d - R(i), s(i))`.
fn share(dealing: &Dealing<&[u8]>, masks: &Masks) -> Share {
    let value = Factor::reduce(&dealing.offset().to_le_bytes()) - masks.value;
    Share { value: to_scalar(value), blinding: to_scalar(masks.blinding) }
}

/// Decodes the commitments of the reports that have a share.
fn with_commitments(
    batch: &[Submission<'_>],
    shares: Vec<Option<Share>>,
) -> Vec<Option<(Share, Commitments)>> {
    let wanted = batch.iter().zip(&shares).filter(|(_, share)| share.is_some());
    let encodings: Vec<_> = wanted.map(|(it, _)| it.dealing.commitments()).collect();
    let mut decoded = Commitments::decode_encodings(&encodings).into_iter();
    // Shares are cloned, and not moved, so that the vector is wiped.
    let pair = |(it, share): (&Submission<'_>, &Option<Share>)| {
        Some((share.clone()?, decoded.next()??.plus(it.dealing.offset().cast_signed())))
    };
    batch.iter().zip(&shares).map(pair).collect()
}
