//! Checking many equations in the group at once, and finding the false ones among them.
//!
//! Each equation says that a sum of multiples is the identity. Times a secret random weight, they are all
//! added up, and what comes out is their *residue*: the identity if all hold, and otherwise almost surely not.
//!
//! False ones are looked for span by span. One more sum finds a lone one, and a span with more is halved. Where many are
//! false, each is checked by itself. So a sender who spoils every equation can make the check only a few times dearer.

use crate::check::Outlook;
use alloc::{vec, vec::Vec};
use core::iter::successors;
use core::ops::Range;
use gridsum_curve::{Element, Engine, Factor, SharedBases, ShortSum};
use rand_core::CryptoRng;
use zeroize::{Zeroize, Zeroizing};

/// How many equations are searched at a time. Longer spans too often hold several false ones.
const SPAN_MAX: usize = 64;
/// A span this short is checked one by one, and not halved. That fills the widest engine's lanes once.
const SPAN_MIN: usize = 8;
/// With one false equation in this many, a search costs as much as checking each by itself.
const DENSE_PARTS: usize = 16;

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
pub(crate) fn solve(bases: Fixed<'_>, equations: &[Option<Equation>], outlook: Outlook) -> Vec<bool> {
    let mut valid: Vec<_> = equations.iter().map(Option::is_some).collect();
    let (positions, equations): (Vec<_>, Vec<_>) =
        equations.iter().enumerate().filter_map(|(i, equation)| Some((i, equation.as_ref()?))).unzip();
    let mut hunt = Hunt { bases, equations, tables: None, culprits: Vec::new() };
    hunt.run(outlook);
    hunt.culprits.iter().for_each(|&culprit| valid[positions[culprit]] = false);
    valid
}

/// Goes through the equations from first to last. Residues add up, so no sum is computed that a difference can give.
struct Hunt<'a> {
    bases: Fixed<'a>,
    equations: Vec<&'a Equation>,
    /// Made when equations are first checked one by one.
    tables: Option<SharedBases>,
    culprits: Vec<usize>,
}

impl<'a> Hunt<'a> {
    fn run(&mut self, outlook: Outlook) {
        let (mut span, count) = (0..0, self.equations.len());
        // The residue of all that is still to come, if it is known.
        let mut rest = (outlook == Outlook::Clean && count > 0).then(|| self.residue(0..count));
        while span.end < count && !rest.is_some_and(|rest| rest.is_identity()) {
            // A short first span shows cheaply whether most are false.
            span = span.end..count.min(span.end + if span.end == 0 { SPAN_MIN } else { SPAN_MAX });
            let residue = if self.is_dense(span.start) {
                self.one_by_one(span.clone())
            } else {
                let known = rest.filter(|_| span.end == count);
                let residue = known.unwrap_or_else(|| self.residue(span.clone()));
                self.locate(span.start, span.clone(), residue, None);
                residue
            };
            rest = rest.map(|rest| rest - residue);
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
        let (engine, equations) = (Engine::fastest(), &self.equations[span.clone()]);
        let (public_bases, is_secret) = match self.bases {
            Fixed::Secret => (&[][..], true),
            Fixed::Public(bases) => (bases, false),
        };
        let tables = self.tables.get_or_insert_with(|| engine.shared_bases(public_bases));
        let public_part =
            |it: &&'a Equation| ShortSum { own: &it.own, shared: if is_secret { &[] } else { &it.fixed } };
        let values = engine.public_sums(tables, &equations.iter().map(public_part).collect::<Vec<_>>());
        let mut residue = Element::IDENTITY;
        for ((index, equation), mut value) in span.zip(equations).zip(values) {
            if is_secret {
                let terms = Zeroizing::new(equation.fixed.iter().copied().enumerate().collect::<Vec<_>>());
                value += &crate::bases::sum(&terms);
            }
            if !value.is_identity() {
                self.culprits.push(index);
                residue += &value;
            }
        }
        residue
    }

    fn residue(&self, span: Range<usize>) -> Element {
        self.sum(span, |_| None)
    }

    /// The residue with each equation multiplied by its place, counted from `origin`.
    fn placed(&self, origin: usize, span: Range<usize>) -> Element {
        self.sum(span, |index| Some(Factor::from((index - origin) as u64)))
    }

    fn sum(&self, span: Range<usize>, scale: impl Fn(usize) -> Option<Factor>) -> Element {
        #[cfg(test)]
        tests::SUMMED.set(tests::SUMMED.get() + span.len());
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

#[cfg(test)]
mod tests {
    extern crate std;

    use super::*;
    use crate::bases;
    use core::cell::Cell;
    use rand_core::SeedableRng;

    const COUNT: usize = 512;

    std::thread_local! {
        /// How many equations have gone into sums, with repeats.
        pub(super) static SUMMED: Cell<usize> = const { Cell::new(0) };
    }

    /// Demands the right verdicts on a batch that is false in these places. Returns how many equations were summed.
    fn summed(is_false: impl Fn(usize) -> bool, outlook: Outlook, is_secret: bool) -> usize {
        let base = [bases::element(bases::VALUE)];
        let weights = weights(COUNT, &mut rand_chacha::ChaCha20Rng::from_seed([1; 32]));
        let equation = |(place, weight): (usize, Factor)| {
            let multiple = weight * Factor::from(1 + u64::from(is_false(place)));
            Some(Equation { own: vec![(weight, base[0])], fixed: vec![-multiple] })
        };
        let equations: Vec<_> = weights.into_iter().enumerate().map(equation).collect();
        SUMMED.set(0);
        let valid = solve(if is_secret { Fixed::Secret } else { Fixed::Public(&base) }, &equations, outlook);
        assert!(valid.into_iter().eq((0..COUNT).map(|place| !is_false(place))));
        SUMMED.get()
    }

    #[test]
    fn a_batch_that_is_all_false_is_not_halved_again_and_again() {
        assert_eq!(summed(|_| true, Outlook::Hostile, false), SPAN_MIN);
        assert_eq!(summed(|_| true, Outlook::Clean, true), COUNT + SPAN_MIN);
    }

    /// These go from sums to single checks and back, at many places.
    #[test]
    fn runs_of_false_equations_are_found_and_none_has_the_batch_summed_more_than_five_times() {
        let cases = [(Outlook::Clean, true), (Outlook::Clean, false), (Outlook::Hostile, false)];
        for (period, run) in [(9, 1), (17, 1), (34, 2), (68, 4), (71, 30), (200, 9), (512, 1), (512, 504)] {
            for (outlook, is_secret) in cases {
                assert!(summed(|place| place % period < run, outlook, is_secret) <= 5 * COUNT);
                assert!(summed(|place| place % period >= period - run, outlook, is_secret) <= 5 * COUNT);
            }
        }
    }
}
