//! Checking many equations in the group at once, and finding the false ones among them.
//!
//! Each equation says that a sum of multiples is the identity. Times a secret random weight, they are all
//! added up, and what comes out is their *residue*: the identity if all hold, and otherwise almost surely not.
//!
//! False ones are looked for span by span. One more sum finds a lone one, and a span with more is halved. Where many are
//! false, each is checked by itself. So a sender who spoils every equation can make the check only a few times dearer.

use crate::bases;
use crate::integers::{Integer, IntegerSum};
use alloc::{vec, vec::Vec};
use core::iter::successors;
use core::ops::Range;
use gridsum_curve::{Element, Engine, Factor, SharedBases, ShortSum, Terms};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// How many equations are searched at a time. Longer spans too often hold several false ones.
const SPAN_MAX: usize = 64;
/// A span this short is checked one by one, and not halved. That fills the widest engine's lanes once.
const SPAN_MIN: usize = 8;
/// With one false equation in this many, a search costs as much as checking each by itself.
const DENSE_PARTS: usize = 16;

/// `G` and `H`.
const BASES: usize = 2;

/// A sum that should be the identity.
pub(crate) struct Equation<'a> {
    /// A point that only this equation has.
    pub point: &'a Element,
    /// A public multiple of another such. All the equations of a batch have one, or none has.
    pub multiple: Option<(Factor, &'a Element)>,
    /// The multiples of the fixed bases, but for their [scales](Fixed::scales).
    pub fixed: &'a [Integer],
}

/// The bases that all the equations of a batch share: `G`, and perhaps `H`.
#[derive(Clone, Copy)]
pub(crate) struct Fixed<'a> {
    /// For each base, what every equation's multiple is multiplied by.
    pub scales: &'a [Factor],
    /// If the multiples are not, equations that are checked one by one take less time, which reveals them.
    pub is_secret: bool,
}

/// Draws weights of 120 bits, so that a false equation slips through a sum once in 2^120 tries.
///
/// Nobody can try offline, as the weights are secret and drawn afresh. At 120 bits a weight times a place
/// in a span is still half a scalar, and costs half as much.
fn weights(count: usize, rng: &mut dyn CryptoRng) -> Vec<u128> {
    let mut bytes = vec![[0; 16]; count];
    rng.fill_bytes(bytes.as_flattened_mut());
    bytes.into_iter().map(|bytes| u128::from_le_bytes(bytes) >> 8).collect()
}

/// Says which equations hold. `None` is false from the start.
pub(crate) fn solve(
    bases: Fixed<'_>,
    equations: &[Option<Equation<'_>>],
    rng: &mut dyn CryptoRng,
) -> Vec<bool> {
    let mut valid: Vec<_> = equations.iter().map(Option::is_some).collect();
    let (positions, equations): (Vec<_>, Vec<_>) =
        equations.iter().enumerate().filter_map(|(i, equation)| Some((i, equation.as_ref()?))).unzip();
    let mut hunt = Hunt::new(bases, equations, rng);
    hunt.run();
    hunt.culprits.iter().for_each(|&culprit| valid[positions[culprit]] = false);
    valid
}

/// Whether all of them hold. That takes one long sum, however many do not.
pub(crate) fn all_hold(bases: Fixed<'_>, equations: &[Equation<'_>], rng: &mut dyn CryptoRng) -> bool {
    Hunt::new(bases, equations.iter().collect(), rng).residue(0..equations.len()).is_identity()
}

/// Goes through the equations from first to last. Residues add up, so no sum is computed that a difference can give.
struct Hunt<'a> {
    bases: Fixed<'a>,
    equations: Vec<&'a Equation<'a>>,
    weights: Vec<u128>,
    /// Each equation's points in turn.
    terms: Terms,
    /// Made when equations are first checked one by one.
    tables: Option<SharedBases>,
    culprits: Vec<usize>,
}

impl<'a> Hunt<'a> {
    fn new(bases: Fixed<'a>, equations: Vec<&'a Equation<'a>>, rng: &mut dyn CryptoRng) -> Self {
        let points = equations.iter().flat_map(|it| [it.point].into_iter().chain(it.multiple.map(|it| it.1)));
        let (terms, weights) = (Engine::fastest().terms(points), weights(equations.len(), rng));
        Self { bases, equations, weights, terms, tables: None, culprits: Vec::new() }
    }

    fn run(&mut self) {
        let (mut span, count) = (0..0, self.equations.len());
        // The residue of all that is still to come.
        let mut rest = if count > 0 { self.residue(0..count) } else { Element::IDENTITY };
        while span.end < count && !rest.is_identity() {
            // A short first span shows cheaply whether most are false.
            span = span.end..count.min(span.end + if span.end == 0 { SPAN_MIN } else { SPAN_MAX });
            let residue = if self.is_dense(span.start) {
                self.one_by_one(span.clone())
            } else {
                let residue = if span.end == count { rest } else { self.residue(span.clone()) };
                self.locate(span.start, span.clone(), residue, None);
                residue
            };
            rest = rest - residue;
        }
    }

    /// Whether so many of the first equations were false that sums of the next would be wasted.
    fn is_dense(&self, checked: usize) -> bool {
        self.culprits.len() > 1 + checked / DENSE_PARTS
    }

    /// If only the equation at place `k` is false, `placed` is `k` times the residue. If several are, the
    /// weights make that as unlikely as a residue that is the identity.
    fn locate(&mut self, origin: usize, span: Range<usize>, residue: Element, placed: Option<Element>) {
        if residue.is_identity() {
            return;
        }
        let is_short = span.len() <= SPAN_MIN;
        let Some(placed) = placed.or_else(|| (!is_short).then(|| self.placed(origin, span.clone()))) else {
            self.one_by_one(span);
            return;
        };
        let rests = successors(Some(placed), |&rest| Some(rest - residue));
        if let Some((culprit, _)) =
            (origin..span.end).zip(rests).skip(span.start - origin).find(|(_, rest)| rest.is_identity())
        {
            return self.culprits.push(culprit);
        }
        if is_short || self.is_dense(span.start) {
            self.one_by_one(span);
            return;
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
        self.locate(origin, left, left_residue, Some(left_placed));
        self.locate(origin, right, residue - left_residue, Some(placed - left_placed));
    }

    /// Finds the false equations at one cost, however many there are. Returns the span's residue.
    fn one_by_one(&mut self, span: Range<usize>) -> Element {
        let (engine, Fixed { scales, is_secret }) = (Engine::fastest(), self.bases);
        let weight = |index: usize| Factor::reduce(&self.weights[index].to_le_bytes());
        let mut fixed = Zeroizing::new(Vec::with_capacity(span.len() * BASES));
        for equation in &self.equations[span.clone()] {
            let factor = |base| {
                equation.fixed.get(base).map_or(Factor::ZERO, |it: &Integer| it.reduce() * scales[base])
            };
            fixed.extend((0..BASES).map(factor));
        }
        // Secret multiples are added up first, in constant time. Then only a false equation is multiplied by its weight.
        let secret = bases::sum_each(if is_secret { &fixed } else { &[] });
        let (mut suspects, mut own, mut shared) = (Vec::new(), Vec::new(), Vec::new());
        for (at, index) in span.enumerate() {
            let Equation { point, multiple, .. } = *self.equations[index];
            let point = secret.get(at).map_or(*point, |&sum| sum + *point);
            if is_secret && multiple.is_none() && point.is_identity() {
                continue;
            }
            let weight = weight(index);
            suspects.push((index, own.len(), shared.len()));
            own.extend(
                [(weight, point)].into_iter().chain(multiple.map(|(factor, it)| (weight * factor, *it))),
            );
            shared.extend(
                fixed[BASES * at..][..scales.len()].iter().filter(|_| !is_secret).map(|&it| weight * it),
            );
        }
        let (owns, shares) = (own.len() / suspects.len().max(1), shared.len() / suspects.len().max(1));
        let sums = suspects
            .iter()
            .map(|&(_, a, b)| ShortSum { own: &own[a..][..owns], shared: &shared[b..][..shares] });
        let bases = (0..scales.len()).filter(|_| !is_secret).map(bases::element);
        let tables = self.tables.get_or_insert_with(|| engine.shared_bases(&Vec::from_iter(bases)));
        let mut residue = Element::IDENTITY;
        for (&(index, ..), value) in suspects.iter().zip(engine.public_sums(tables, &Vec::from_iter(sums))) {
            if !value.is_identity() {
                self.culprits.push(index);
                residue += &value;
            }
        }
        residue
    }

    fn residue(&self, span: Range<usize>) -> Element {
        self.sum(span, |_| 1)
    }

    /// The residue with each equation multiplied by its place, counted from `origin`.
    fn placed(&self, origin: usize, span: Range<usize>) -> Element {
        self.sum(span, |index| (index - origin) as u128)
    }

    /// A place is below [`SPAN_MAX`], so its product with a weight fits.
    fn sum(&self, span: Range<usize>, place: impl Fn(usize) -> u128) -> Element {
        #[cfg(test)]
        tests::SUMMED.set(tests::SUMMED.get() + span.len());
        let points = 1 + usize::from(self.equations.first().is_some_and(|it| it.multiple.is_some()));
        let (mut factors, mut sums) =
            (Vec::with_capacity(points * span.len()), Zeroizing::new([IntegerSum::default(); BASES]));
        for index in span.clone() {
            let (equation, weight, mut bytes) =
                (self.equations[index], self.weights[index] * place(index), [0; 32]);
            bytes[..16].copy_from_slice(&weight.to_le_bytes());
            factors.push(bytes);
            factors.extend(equation.multiple.map(|(factor, _)| factor.times_to_bytes(weight)));
            sums.iter_mut().zip(equation.fixed).for_each(|(sum, number)| sum.add_multiple(weight, number));
        }
        let fixed = sums.iter().zip(self.bases.scales).map(|(sum, &scale)| sum.reduce() * scale);
        Engine::fastest().sum_terms(&self.terms, points * span.start, factors)
            + bases::sum(&Zeroizing::new(Vec::from_iter(fixed.enumerate())))
    }
}

fn halves(span: Range<usize>) -> [Range<usize>; 2] {
    let middle = span.start + span.len() / 2;
    [span.start..middle, middle..span.end]
}

#[cfg(test)]
mod tests {
    extern crate std;

    use super::*;
    use core::cell::Cell;
    use rand_core::SeedableRng;

    const COUNT: usize = 512;

    std::thread_local! {
        /// How many equations have gone into sums, with repeats.
        pub(super) static SUMMED: Cell<usize> = const { Cell::new(0) };
    }

    /// Demands the right verdicts on a batch that is false in these places. Returns how many equations were summed.
    fn summed(is_false: impl Fn(usize) -> bool, is_secret: bool) -> usize {
        let point = &bases::element(bases::VALUE);
        let multiples = [1, 2].map(|multiple| [Integer([multiple, 0, 0, 0, 0])]);
        let equation =
            |place| Some(Equation { point, multiple: None, fixed: &multiples[usize::from(is_false(place))] });
        let (equations, rng) =
            (Vec::from_iter((0..COUNT).map(equation)), &mut rand_chacha::ChaCha20Rng::from_seed([1; 32]));
        SUMMED.set(0);
        let valid = solve(Fixed { scales: &[-Factor::ONE], is_secret }, &equations, rng);
        assert!(valid.into_iter().eq((0..COUNT).map(|place| !is_false(place))));
        SUMMED.get()
    }

    #[test]
    fn a_batch_that_is_all_false_is_not_halved_again_and_again() {
        assert_eq!(summed(|_| true, true), COUNT + SPAN_MIN);
    }

    /// These go from sums to single checks and back, at many places.
    #[test]
    fn runs_of_false_equations_are_found_and_none_has_the_batch_summed_more_than_five_times() {
        for (period, run) in [(9, 1), (17, 1), (34, 2), (68, 4), (71, 30), (200, 9), (512, 1), (512, 504)] {
            for is_secret in [true, false] {
                assert!(summed(|place| place % period < run, is_secret) <= 5 * COUNT);
                assert!(summed(|place| place % period >= period - run, is_secret) <= 5 * COUNT);
            }
        }
    }
}
