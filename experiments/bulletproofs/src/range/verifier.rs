//! Turns proofs into equations for [`batch`].

use super::proof::Proof;
use super::{Statement, Width, transcript};
use crate::Point;
use crate::bases::{self, BLINDING, VALUE};
use crate::batch::{self, Equation, Fixed};
use crate::check::Outlook;
use alloc::{vec, vec::Vec};
use core::iter::successors;
use gridsum_curve::{Element, Factor};

/// A statement with its decoded commitment, and what is said to prove it.
pub(crate) struct Claim<'a> {
    pub statement: Statement,
    pub commitment: Element,
    pub proof: &'a [u8],
}

/// Says of each claim whether its proof holds, given one weight for each.
pub(crate) fn verify_all(claims: &[Claim<'_>], weights: &[Factor], outlook: Outlook) -> Vec<bool> {
    let mut valid = vec![false; claims.len()];
    for width in [Width::Bits16, Width::Bits32] {
        let of_width = claims.iter().enumerate().filter(|(_, claim)| claim.statement.width == width);
        let parsed: Vec<_> =
            of_width.filter_map(|(i, claim)| Some((i, Proof::parse(width, claim.proof)?))).collect();
        if parsed.is_empty() {
            continue;
        }
        let said: Vec<_> = parsed.iter().map(|(i, proof)| (&claims[*i].statement, proof)).collect();
        let challenges = transcript::replay(width, &said);
        let (positions, replays): (Vec<_>, Vec<_>) = parsed
            .iter()
            .zip(&challenges)
            .filter_map(|(&(i, ref proof), challenges)| {
                let &[y, z, ref rounds @ .., e] = challenges.as_deref()? else { return None };
                Some((
                    i,
                    Replay { proof, commitment: claims[i].commitment, weight: weights[i], y, z, rounds, e },
                ))
            })
            .unzip();
        let points = Point::decode_all(replays.iter().flat_map(|replay| replay.proof.points()));
        let mut inverses: Vec<_> = replays.iter().flat_map(Replay::to_invert).collect();
        invert_all(&mut inverses);
        let each = points.chunks(3 + 2 * width.rounds()).zip(inverses.chunks(1 + width.rounds()));
        let equations: Vec<_> = replays
            .iter()
            .zip(each)
            .map(|(replay, (points, inverses))| replay.equation(points, inverses))
            .collect();
        let bits = 0..width.bits();
        let indices =
            [VALUE, BLINDING].into_iter().chain(bits.clone().map(bases::g)).chain(bits.map(bases::h));
        let elements: Vec<_> = indices.map(bases::element).collect();
        let verdicts = batch::solve(Fixed::Public(&elements), &equations, outlook);
        for (i, holds) in positions.into_iter().zip(verdicts) {
            valid[i] = holds;
        }
    }
    valid
}

/// A proof with the challenges that its prover must have seen.
struct Replay<'a> {
    proof: &'a Proof,
    commitment: Element,
    weight: Factor,
    y: Factor,
    z: Factor,
    /// `e_1` to `e_m`.
    rounds: &'a [Factor],
    e: Factor,
}

impl Replay<'_> {
    fn to_invert(&self) -> impl Iterator<Item = Factor> {
        [self.y].into_iter().chain(self.rounds.iter().copied())
    }

    /// The left side of the equation in `docs/wire-format.md` less its right side, times the weight.
    ///
    /// Takes [`Proof::points`] decoded, and [`Self::to_invert`] inverted.
    fn equation(&self, points: &[Option<Element>], inverses: &[Factor]) -> Option<Equation> {
        let &Self { weight: w, y, z, e, proof: &Proof { r1, s1, d1, .. }, .. } = self;
        let (&y_inverse, inverse_rounds) = inverses.split_first()?;
        let squares: Vec<_> = self.rounds.iter().map(|e_j| e_j.square()).collect();
        let inverse_squares: Vec<_> = inverse_rounds.iter().map(|inverse| inverse.square()).collect();
        let bits = 1usize << self.rounds.len();

        // y^N by squaring, and y + ... + y^N as y (1 + y) (1 + y^2) (1 + y^4) ...
        let (y_n, y_sum) =
            self.rounds.iter().fold((y, y), |(power, sum), _| (power.square(), sum + sum * power));
        let we = w * e;
        let wee = we * e;
        let weez = wee * z;
        let weezz = weez * z;
        let bit_term = weezz * y_n;
        let on_commitment = bit_term * y;

        let mut own = Vec::with_capacity(1 + points.len());
        own.push((on_commitment, self.commitment));
        let on_rounds = squares.iter().zip(&inverse_squares).flat_map(|(&l, &r)| [wee * l, wee * r]);
        for (factor, point) in [wee, we, w].into_iter().chain(on_rounds).zip(points) {
            own.push((factor, (*point)?));
        }

        let largest = Factor::from((1 << bits) - 1);
        let mut fixed = Vec::with_capacity(2 + 2 * bits);
        fixed.push(-(w * r1 * y * s1 + on_commitment * z * largest + (weezz - weez) * y_sum));
        fixed.push(-(w * d1));

        // Setting bit k of i multiplies s_i by e_(m-k)^2, and y^-i by y^(-2^k). And s_(N-1-i) is 1 / s_i.
        let y_steps = successors(Some(y_inverse), |step| Some(step.square()));
        let g_steps = squares.iter().rev().zip(y_steps).map(|(&square, y_step)| square * y_step);
        let on_g = subset_products(product(we * r1, inverse_rounds), g_steps);
        fixed.extend(on_g.into_iter().map(|term| -(term + weez)));

        let on_h = subset_products(product(we * s1, self.rounds), inverse_squares.into_iter().rev());
        let two_over_y = y_inverse + y_inverse;
        let bit_terms = successors(Some(bit_term), |&term| Some(term * two_over_y));
        fixed.extend(on_h.into_iter().zip(bit_terms).map(|(term, bit_term)| weez + bit_term - term));
        Some(Equation { own, fixed })
    }
}

fn product(first: Factor, others: &[Factor]) -> Factor {
    others.iter().fold(first, |product, &factor| product * factor)
}

/// Entry `i` is `first` times step `k` for each bit `k` that is set in `i`. Each takes one multiplication.
fn subset_products(first: Factor, steps: impl Iterator<Item = Factor>) -> Vec<Factor> {
    let mut products = Vec::with_capacity(Width::Bits32.bits());
    products.push(first);
    for step in steps {
        for i in 0..products.len() {
            products.push(products[i] * step);
        }
    }
    products
}

/// Inverts all of them for the price of one. None may be zero.
fn invert_all(factors: &mut [Factor]) {
    let mut product = Factor::ONE;
    let mut before = Vec::with_capacity(factors.len());
    for &factor in factors.iter() {
        before.push(product);
        product *= factor;
    }
    let mut inverse = product.invert();
    for (factor, before) in factors.iter_mut().zip(before).rev() {
        (*factor, inverse) = (inverse * before, inverse * *factor);
    }
}
