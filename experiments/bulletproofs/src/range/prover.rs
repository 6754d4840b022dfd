//! Makes proofs (figures 1 and 3 of the paper). No branch and no index depends on a secret.
//!
//! The paper halves the generators in each round, which takes a multiplication of a new point for each.
//! Here only their *coefficients* are folded, so every point is a sum over the same precomputed bases.

use super::Statement;
use super::proof::Proof;
use super::transcript::Transcript;
use crate::Point;
use crate::bases::{self, BLINDING, VALUE};
use crate::group::to_factor;
use alloc::{vec, vec::Vec};
use core::iter::successors;
use curve25519_dalek::Scalar;
use gridsum_curve::{Element, Factor};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use tari_merlin::TranscriptRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

pub(super) fn prove(statement: &Statement, value: u64, blinding: &Scalar, seed: &[u8; 32]) -> Option<Proof> {
    let bits = statement.width.bits();
    let witness = Zeroizing::new([&value.to_le_bytes()[..], blinding.as_bytes()].concat());
    let blinding = Zeroizing::new(to_factor(blinding));
    let opened = bases::sum(&[(VALUE, value.into()), (BLINDING, *blinding)]);
    if value >> bits != 0 || Point::encode_each([opened]) != [statement.commitment] {
        return None;
    }

    // Fresh randomness is derived after each message, as the library does.
    let mut transcript = Transcript::new(statement);
    let mut rng = ChaCha20Rng::from_seed(*seed);
    let mut reseed = |transcript: &Transcript| transcript.randomness(&witness, &mut rng);

    let [alpha] = *draw(&mut reseed(&transcript));
    let [a] = Point::encode_each([commit_to_bits(bits, value, alpha)]);
    transcript.append_bits(&a);
    let mut randomness = reseed(&transcript);
    let (y, z) = (transcript.challenge(b"y")?, transcript.challenge(b"z")?);

    let mut argument = Argument::new(bits, value, y, z);
    argument.alpha = alpha + z.square() * argument.y_powers[bits + 1] * *blinding;
    let mut rounds = Vec::new();
    while argument.a.len() > 1 {
        let masks = draw(&mut randomness);
        let round = Point::encode_each(argument.cross_terms(&masks));
        transcript.append_round(&round);
        randomness = reseed(&transcript);
        argument.fold(transcript.challenge(b"e")?, &masks);
        rounds.push(round);
    }

    let [r, s, d, eta] = *draw(&mut randomness);
    let [a1, b] = Point::encode_each(argument.last_terms([r, s, d, eta]));
    transcript.append_last(&a1, &b);
    let e = transcript.challenge(b"e")?;
    let (r1, s1) = (r + argument.a[0] * e, s + argument.b[0] * e);
    Some(Proof { a, rounds, a1, b, r1, s1, d1: eta + (d + argument.alpha * e) * e })
}

/// `A`: `G_i` for each bit that is set, `-H_i` for each that is clear, and a mask.
fn commit_to_bits(bits: usize, value: u64, alpha: Factor) -> Element {
    (0..bits).fold(bases::sum(&[(BLINDING, alpha)]), |sum, i| {
        let (g, h) = (bases::element(bases::g(i)), bases::element(bases::h(i)));
        (sum - h).select(&(sum + g), (value >> i) as u8 & 1)
    })
}

fn draw<const N: usize>(rng: &mut TranscriptRng) -> Zeroizing<[Factor; N]> {
    let mut wide = Zeroizing::new([0; 64]);
    Zeroizing::new(core::array::from_fn(|_| {
        rng.fill_bytes(&mut *wide);
        Factor::reduce(&wide)
    }))
}

/// The weighted inner-product argument, part of the way through.
#[derive(ZeroizeOnDrop)]
struct Argument {
    a: Vec<Factor>,
    b: Vec<Factor>,
    alpha: Factor,
    /// Folded generator `k` is the sum of `g[i] G_i` over the `i` that are `k` modulo the length of `a`.
    g: Vec<Factor>,
    /// Likewise for `H_i`.
    h: Vec<Factor>,
    y_powers: Vec<Factor>,
    y_inverse_powers: Vec<Factor>,
}

impl Argument {
    fn new(bits: usize, value: u64, y: Factor, z: Factor) -> Self {
        let powers = |base| successors(Some(Factor::ONE), move |&power| Some(power * base));
        let y_powers: Vec<_> = powers(y).take(bits + 2).collect();
        let bit = |i: usize| Factor::from(value >> i & 1);
        let place = |i: usize| z.square() * Factor::from(1 << i) * y_powers[bits - i];
        Self {
            a: (0..bits).map(|i| bit(i) - z).collect(),
            b: (0..bits).map(|i| bit(i) - Factor::ONE + z + place(i)).collect(),
            alpha: Factor::ZERO,
            g: vec![Factor::ONE; bits],
            h: vec![Factor::ONE; bits],
            y_inverse_powers: powers(y.invert()).take(bits / 2 + 1).collect(),
            y_powers,
        }
    }

    /// `L` and `R`: each pairs one half of `a` with the other half of `b`.
    fn cross_terms(&self, masks: &[Factor; 2]) -> [Element; 2] {
        let half = self.a.len() / 2;
        let cross = |a_start: usize, b_start: usize, scale: Factor, mask: Factor| {
            let mut terms = Zeroizing::new(Vec::with_capacity(self.g.len() + 2));
            let mut product = Factor::ZERO;
            for k in 0..half {
                let (a, b) = (self.a[a_start + k], self.b[b_start + k]);
                product += a * self.y_powers[a_start + k + 1] * b;
                terms.extend(self.on_g(b_start + k, a * scale).chain(self.on_h(a_start + k, b)));
            }
            terms.extend([(VALUE, product), (BLINDING, mask)]);
            bases::sum(&terms)
        };
        [cross(0, half, self.y_inverse_powers[half], masks[0]), cross(half, 0, self.y_powers[half], masks[1])]
    }

    fn fold(&mut self, e: Factor, masks: &[Factor; 2]) {
        let (half, inverse) = (self.a.len() / 2, e.invert());
        for k in 0..half {
            self.a[k] = self.a[k] * e + self.a[half + k] * self.y_powers[half] * inverse;
            self.b[k] = self.b[k] * inverse + self.b[half + k] * e;
        }
        self.a.truncate(half);
        self.b.truncate(half);
        let (g_scales, h_scales) = ([inverse, e * self.y_inverse_powers[half]], [e, inverse]);
        for (i, (g, h)) in self.g.iter_mut().zip(&mut self.h).enumerate() {
            *g *= g_scales[i / half % 2];
            *h *= h_scales[i / half % 2];
        }
        self.alpha += masks[0] * e.square() + masks[1] * inverse.square();
    }

    /// `A1` and `B`.
    fn last_terms(&self, [r, s, d, eta]: [Factor; 4]) -> [Element; 2] {
        let y = self.y_powers[1];
        let mut terms = Zeroizing::new(Vec::with_capacity(2 * self.g.len() + 2));
        terms.extend(self.on_g(0, r).chain(self.on_h(0, s)));
        terms.extend([(VALUE, y * (r * self.b[0] + s * self.a[0])), (BLINDING, d)]);
        [bases::sum(&terms), bases::sum(&[(VALUE, r * y * s), (BLINDING, eta)])]
    }

    /// The terms that make up `factor` times the folded `G_k`.
    fn on_g(&self, k: usize, factor: Factor) -> impl Iterator<Item = (usize, Factor)> {
        (k..self.g.len()).step_by(self.a.len()).map(move |i| (bases::g(i), factor * self.g[i]))
    }

    /// The terms that make up `factor` times the folded `H_k`.
    fn on_h(&self, k: usize, factor: Factor) -> impl Iterator<Item = (usize, Factor)> {
        (k..self.h.len()).step_by(self.b.len()).map(move |i| (bases::h(i), factor * self.h[i]))
    }
}
