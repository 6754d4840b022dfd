//! Draws masks from pads, and adds them up into shares or coefficients.

use crate::weights::{WEIGHT_SUM_BITS, Weights};
use bulletproofs::Hash;
use bulletproofs::pad::Pad;
use gridsum_curve::Factor;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

/// The length of a short mask. It hides a 16-bit number to within 2^-96, and each bit less doubles that.
pub const SHORT_MASK_BITS: u32 = 112;

/// A sharing of each of the eight masks, at one point or in one coefficient. It has no `Debug`, as it is secret.
#[derive(Clone, Default, Zeroize, ZeroizeOnDrop)]
pub struct Masks {
    /// The short masks, which hide the four numbers of the witness.
    pub r: [Factor; 4],
    /// The blinding of the commitments.
    pub s: Factor,
    /// These hide `a1` and `a2` in the responses.
    pub p: [Factor; 2],
    /// This hides the cross term in `t`.
    pub m: Factor,
}

/// What each pad yields for one digit, in limbs of 64 bits: four masks of two limbs, then four of four.
#[derive(ZeroizeOnDrop)]
pub struct Drawn(pub Vec<[u64; LIMBS]>);

const LIMBS: usize = 24;

impl Drawn {
    /// Expands each pad with BLAKE3. `label` names the statement, the nonce and the digit's place.
    pub fn new(pads: &[Pad], label: &Hash) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new());
        let mut reader = Zeroizing::new(None);
        let mut bytes = Zeroizing::new([0; 8 * LIMBS]);
        let draw = |pad: &Pad| {
            // The input is 64 bytes, which is one block.
            hasher.reset().update(b"gridsum/x masks\0").update(&pad.0).update(&label.0);
            reader.insert(hasher.finalize_xof()).fill(&mut *bytes);
            std::array::from_fn(|limb| u64::from_le_bytes(bytes.as_chunks().0[limb]) & bits_kept(limb))
        };
        Self(pads.iter().map(draw).collect())
    }

    /// Adds up the masks of all pads, each times its weight.
    ///
    /// # Panics
    /// Unless there is one weight for each pad. A coalition whose pad was left out could read the value.
    pub fn combine(&self, weights: &Weights) -> Masks {
        assert_eq!(self.0.len(), weights.numerators.len(), "every pad has one weight");
        let mut sums = Zeroizing::new([0i128; LIMBS]);
        for (limbs, &numerator) in self.0.iter().zip(&weights.numerators) {
            for (sum, &limb) in sums.iter_mut().zip(limbs) {
                *sum += i128::from(limb) * i128::from(numerator);
            }
        }
        let short = |k: usize| reduce(&sums[2 * k..][..2]) * weights.inverse_denominator;
        let long = |k: usize| reduce(&sums[8 + 4 * k..][..4]) * weights.inverse_denominator;
        Masks { r: std::array::from_fn(short), s: long(0), p: [long(1), long(2)], m: long(3) }
    }
}

/// Cuts a short mask to its length, and a long one to 252 bits, which is within 2^-127 of a uniform scalar.
const fn bits_kept(limb: usize) -> u64 {
    match limb {
        1 | 3 | 5 | 7 => u64::MAX >> (128 - SHORT_MASK_BITS),
        11 | 15 | 19 | 23 => u64::MAX >> 4,
        _ => u64::MAX,
    }
}

/// Reduces a signed sum of limbs. It adds a multiple of the order that outweighs any negative sum, and so needs no
/// branch on the sign. No limb passes 2^102, and the whole is below 2^290.
fn reduce(limbs: &[i128]) -> Factor {
    const ORDER: [i128; 5] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60, 0];
    let (mut bytes, mut carry) = ([0; 40], 0);
    for (place, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
        carry += limbs.get(place).unwrap_or(&0) + (ORDER[place] << WEIGHT_SUM_BITS);
        *word = (carry as u64).to_le_bytes();
        carry >>= 64;
    }
    Factor::reduce(&bytes)
}
