//! Checking many equations in the group at once, and finding the false ones among them.
//!
//! Each equation says that a sum of multiples is the identity. Times a secret random weight, they are all
//! added up, and what comes out is their *residue*: the identity if all hold, and otherwise almost surely not.

use alloc::{vec, vec::Vec};
use core::ops::Range;
use gridsum_curve::{Bases, Element, Engine, Factor};
use rand_core::CryptoRng;
use zeroize::{Zeroize, Zeroizing};

/// Spans up to this long are first searched for a lone false equation. Longer ones are simply halved,
/// because they so often hold several.
const LONE_SPAN_MAX: usize = 64;

/// A sum that should be the identity, already multiplied by its weight.
pub(crate) struct Equation {
    /// Public multiples of points that only this equation has.
    pub own: Vec<(Factor, Element)>,
    /// Multiples of the first so many fixed bases. These may be secret.
    pub fixed: Vec<Factor>,
}

impl Drop for Equation {
    fn drop(&mut self) {
        self.fixed.iter_mut().zeroize();
    }
}

/// Draws weights of 120 bits, so that a false equation slips through a sum once in 2^120 tries.
///
/// Nobody can try offline, as the weights are secret and drawn afresh. At 120 bits a weight times the square
/// of an operator's number is still half a scalar, and costs half as much.
pub(crate) fn weights(count: usize, rng: &mut dyn CryptoRng) -> Vec<Factor> {
    let mut bytes = vec![[0; 15]; count];
    rng.fill_bytes(bytes.as_flattened_mut());
    bytes.iter().map(Factor::reduce).collect()
}

/// Says which equations hold. `None` is false from the start.
pub(crate) fn solve(bases: &Bases, equations: &[Option<Equation>]) -> Vec<bool> {
    let mut valid: Vec<_> = equations.iter().map(Option::is_some).collect();
    let (positions, equations): (Vec<_>, Vec<_>) =
        equations.iter().enumerate().filter_map(|(i, equation)| Some((i, equation.as_ref()?))).unzip();
    let batch = Batch { bases, equations };
    let all = 0..batch.equations.len();
    let mut suspects = vec![Suspect { residue: batch.residue(all.clone()), span: all, several: false }];
    while let Some(suspect) = suspects.pop() {
        if suspect.residue.is_identity() {
            continue;
        }
        match batch.lone_culprit(&suspect) {
            Some(culprit) => valid[positions[culprit]] = false,
            None => suspects.extend(batch.halve(suspect)),
        }
    }
    valid
}

/// Some neighbouring equations, and their residue.
struct Suspect {
    span: Range<usize>,
    residue: Element,
    /// Whether more than one of them is known to be false.
    several: bool,
}

struct Batch<'a> {
    bases: &'a Bases,
    equations: Vec<&'a Equation>,
}

impl Batch<'_> {
    /// If only the equation at place `k` of the span is false, then multiplying each by its place multiplies
    /// the residue by `k`. If several are, the weights make that as unlikely as a residue of nothing.
    fn lone_culprit(&self, Suspect { span, residue, several }: &Suspect) -> Option<usize> {
        if span.len() == 1 {
            return Some(span.start);
        }
        if *several || span.len() > LONE_SPAN_MAX {
            return None;
        }
        let mut placed = self.sum(span.clone(), |place| Some(Factor::from(place as u64)));
        span.clone().find(|_| {
            let found = placed.is_identity();
            placed -= residue;
            found
        })
    }

    /// Only the left half needs computing: the right half's residue is what remains.
    fn halve(&self, Suspect { span, residue, .. }: Suspect) -> [Suspect; 2] {
        let middle = span.start + span.len() / 2;
        let left = self.residue(span.start..middle);
        let right = residue - left;
        // A span this short is only halved once it is known to hold several.
        let several = span.len() <= LONE_SPAN_MAX && (left.is_identity() || right.is_identity());
        [(span.start..middle, left), (middle..span.end, right)].map(|(span, residue)| Suspect {
            span,
            residue,
            several,
        })
    }

    fn residue(&self, span: Range<usize>) -> Element {
        self.sum(span, |_| None)
    }

    /// Adds up a span, each equation times whatever `scale` gives for its place.
    fn sum(&self, span: Range<usize>, scale: impl Fn(usize) -> Option<Factor>) -> Element {
        let equations = &self.equations[span];
        let bases = equations.iter().map(|equation| equation.fixed.len()).max().unwrap_or(0);
        let mut fixed = Zeroizing::new((0..bases).map(|base| (base, Factor::ZERO)).collect::<Vec<_>>());
        let mut own = Vec::with_capacity(equations.iter().map(|equation| equation.own.len()).sum());
        for (place, equation) in equations.iter().enumerate() {
            let scale = scale(place);
            let scaled = |factor| scale.map_or(factor, |scale| factor * scale);
            own.extend(equation.own.iter().map(|(factor, element)| (scaled(*factor), element)));
            fixed.iter_mut().zip(&equation.fixed).for_each(|((_, sum), factor)| *sum += scaled(*factor));
        }
        Engine::fastest().public_sum(own) + self.bases.sum(&fixed)
    }
}
