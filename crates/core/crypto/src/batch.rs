//! Checking many equations in the group at once, and finding the false ones among them.
//!
//! Each equation says that a sum of multiples is the identity. Times a secret random weight, they are all
//! added up, and what comes out is their *residue*: the identity if all hold, and otherwise almost surely not.

use alloc::{vec, vec::Vec};
use core::iter::successors;
use core::ops::Range;
use gridsum_curve::{Element, Engine, Factor};
use rand_core::CryptoRng;
use zeroize::{Zeroize, Zeroizing};

/// Spans up to this long are first searched for a lone false equation. Longer ones are simply halved,
/// because they so often hold several.
const LOCATE_SPAN_MAX: usize = 64;

/// A sum that should be the identity, already multiplied by its weight.
pub(crate) struct Equation {
    /// Public multiples of points that only this equation has.
    pub own: Vec<(Factor, Element)>,
    /// Multiples of the first so many fixed bases. These may be secret if the bases are [`Fixed::Secret`].
    pub fixed: Vec<Factor>,
}

impl Drop for Equation {
    fn drop(&mut self) {
        self.fixed.iter_mut().zeroize();
    }
}

/// The bases that all the equations of a batch share.
#[derive(Clone, Copy)]
pub(crate) enum Fixed<'a> {
    /// `G` and `H`, multiplied in constant time.
    Secret,
    /// Multiplied along with the equations' own points, which is quicker but reveals the multiples.
    Public(&'a [Element]),
}

/// Draws weights of 120 bits, so that a false equation slips through a sum once in 2^120 tries.
///
/// Nobody can try offline, as the weights are secret and drawn afresh. At 120 bits a weight times a place
/// in a span is still half a scalar, and costs half as much.
pub(crate) fn weights(count: usize, rng: &mut dyn CryptoRng) -> Vec<Factor> {
    let mut bytes = vec![[0; 15]; count];
    rng.fill_bytes(bytes.as_flattened_mut());
    bytes.iter().map(Factor::reduce).collect()
}

/// Says which equations hold. `None` is false from the start.
pub(crate) fn solve(bases: Fixed<'_>, equations: &[Option<Equation>]) -> Vec<bool> {
    let mut valid: Vec<_> = equations.iter().map(Option::is_some).collect();
    let (positions, equations): (Vec<_>, Vec<_>) =
        equations.iter().enumerate().filter_map(|(i, equation)| Some((i, equation.as_ref()?))).unzip();
    let mut hunt = Hunt { bases, equations, culprits: Vec::new() };
    let all = 0..hunt.equations.len();
    hunt.narrow(all.clone(), hunt.residue(all));
    hunt.culprits.iter().for_each(|&culprit| valid[positions[culprit]] = false);
    valid
}

/// Residues add up, so whenever a span is halved only the left half's is computed.
struct Hunt<'a> {
    bases: Fixed<'a>,
    equations: Vec<&'a Equation>,
    culprits: Vec<usize>,
}

impl Hunt<'_> {
    /// Halves a span until it is short enough to [`Self::locate`] in.
    fn narrow(&mut self, span: Range<usize>, residue: Element) {
        if residue.is_identity() {
            return;
        }
        if span.len() <= LOCATE_SPAN_MAX {
            return self.locate(span.start, span.clone(), residue, self.placed(span.start, span));
        }
        let [left, right] = halves(span);
        let left_residue = self.residue(left.clone());
        self.narrow(left, left_residue);
        self.narrow(right, residue - left_residue);
    }

    /// If only the equation at place `k` is false, `placed` is `k` times the residue. If several are, the
    /// weights make that as unlikely as a residue that is the identity.
    fn locate(&mut self, origin: usize, span: Range<usize>, residue: Element, placed: Element) {
        if residue.is_identity() {
            return;
        }
        if span.len() == 1 {
            return self.culprits.push(span.start);
        }
        let rests = successors(Some(placed), |&rest| Some(rest - residue));
        if let Some((culprit, _)) =
            (origin..span.end).zip(rests).skip(span.start - origin).find(|(_, rest)| rest.is_identity())
        {
            return self.culprits.push(culprit);
        }
        let [left, right] = halves(span);
        let left_residue = self.residue(left.clone());
        let left_placed = if left_residue.is_identity() {
            Element::IDENTITY
        } else if left_residue == residue {
            placed
        } else {
            self.placed(origin, left.clone())
        };
        self.locate(origin, left, left_residue, left_placed);
        self.locate(origin, right, residue - left_residue, placed - left_placed);
    }

    fn residue(&self, span: Range<usize>) -> Element {
        self.sum(span, |_| None)
    }

    /// The residue with each equation multiplied by its place, counted from `origin`.
    fn placed(&self, origin: usize, span: Range<usize>) -> Element {
        self.sum(span, |index| Some(Factor::from((index - origin) as u64)))
    }

    fn sum(&self, span: Range<usize>, scale: impl Fn(usize) -> Option<Factor>) -> Element {
        let equations = &self.equations[span.clone()];
        let bases = equations.iter().map(|equation| equation.fixed.len()).max().unwrap_or(0);
        let mut fixed = Zeroizing::new((0..bases).map(|base| (base, Factor::ZERO)).collect::<Vec<_>>());
        let mut own = Vec::with_capacity(equations.iter().map(|equation| equation.own.len()).sum());
        for (equation, scale) in equations.iter().zip(span.map(scale)) {
            let scaled = |factor| scale.map_or(factor, |scale| factor * scale);
            own.extend(equation.own.iter().map(|(factor, element)| (scaled(*factor), element)));
            fixed.iter_mut().zip(&equation.fixed).for_each(|((_, sum), factor)| *sum += scaled(*factor));
        }
        match self.bases {
            Fixed::Secret => Engine::fastest().public_sum(own) + crate::bases::sum(&fixed),
            Fixed::Public(bases) => {
                let fixed = fixed.iter().map(|&(base, factor)| (factor, &bases[base]));
                Engine::fastest().public_sum(own.into_iter().chain(fixed))
            }
        }
    }
}

fn halves(span: Range<usize>) -> [Range<usize>; 2] {
    let middle = span.start + span.len() / 2;
    [span.start..middle, middle..span.end]
}
