//! The choice of lanes, made while the program runs.

use crate::buckets::{self, Digits};
use crate::comb::{Comb, Tables};
use crate::ed25519::{self, Multiples, Term};
use crate::edwards::Affine;
use crate::exchange;
use crate::field::OneLane;
#[cfg(target_arch = "x86_64")]
use crate::field::{EightLanes, FourLanes, Lanes};
use crate::{Element, Factor, SharedBases, ShortSum, element, horner, ristretto, secret, straus};
use alloc::{boxed::Box, vec::Vec};
use zeroize::Zeroizing;

/// Does the work that gains from having many elements at hand. Every engine gives the same answers.
#[derive(Clone, Copy, Debug)]
pub struct Engine(Kind);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2(FourLanes),
    #[cfg(target_arch = "x86_64")]
    Ifma(EightLanes),
}

/// Compiles `$work` once for each kind of lanes, and runs the one that `$engine` has.
macro_rules! with_lanes {
    ($engine:expr, |$lanes:ident| $work:expr) => {
        match $engine.0 {
            Kind::Portable => {
                let $lanes = OneLane;
                $work
            }
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2($lanes) => $lanes.enter(
                #[inline(always)]
                || $work,
            ),
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma($lanes) => $lanes.enter(
                #[inline(always)]
                || $work,
            ),
        }
    };
}

impl Engine {
    /// Runs on any processor.
    pub const PORTABLE: Self = Self(Kind::Portable);

    /// The fastest engine that this processor can run.
    pub fn fastest() -> Self {
        Self::available().last().unwrap_or(Self::PORTABLE)
    }

    /// Every engine that this processor can run and this build allows, slowest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let kinds = [
            Some(Kind::Portable),
            #[cfg(target_arch = "x86_64")]
            FourLanes::detect().filter(|_| !cfg!(feature = "no-avx2")).map(Kind::Avx2),
            #[cfg(target_arch = "x86_64")]
            EightLanes::detect().filter(|_| !cfg!(feature = "no-avx512")).map(Kind::Ifma),
        ];
        kinds.into_iter().flatten().map(Self)
    }

    /// A name for logs and benchmarks.
    pub fn name(self) -> &'static str {
        match self.0 {
            Kind::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2(_) => "AVX2",
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma(_) => "AVX-512 IFMA",
        }
    }

    /// Decodes each, or gives `None` where the bytes are not the canonical encoding of an element.
    pub fn decode(self, encodings: &[[u8; 32]]) -> Vec<Option<Element>> {
        with_lanes!(self, |lanes| ristretto::decode_all(lanes, encodings))
    }

    /// Encodes each, in constant time.
    pub fn encode(self, elements: &[Element]) -> Vec<[u8; 32]> {
        with_lanes!(self, |lanes| ristretto::encode_all(lanes, elements))
    }

    /// Adds each term to the sum in its place. There must be a sum for each.
    pub fn add_each(self, sums: &mut [Element], terms: &[Element]) {
        with_lanes!(self, |lanes| element::add_each(lanes, &mut sums[..terms.len()], terms));
    }

    /// Adds up multiples. **The time taken reveals the factors**; for secret ones use [`crate::Bases`].
    pub fn public_sum<'a>(self, terms: impl IntoIterator<Item = (Factor, &'a Element)>) -> Element {
        let parts = terms.into_iter().map(|(factor, element)| (Digits::new(factor), &element.0));
        let (mut factors, points): (Vec<_>, Vec<_>) = parts.unzip();
        self.sum_of(&mut factors, &Affine::all(&points))
    }

    /// Prepares elements for [`Self::public_sums`].
    pub fn shared_bases(self, bases: &[Element]) -> SharedBases {
        with_lanes!(self, |lanes| SharedBases::new(lanes, bases))
    }

    /// Works out many short sums, each by itself. **The time taken reveals the factors.**
    ///
    /// # Panics
    ///
    /// If a sum has more shared factors than there are bases.
    pub fn public_sums(self, bases: &SharedBases, sums: &[ShortSum<'_>]) -> Vec<Element> {
        with_lanes!(self, |lanes| straus::sum_each(lanes, bases, sums))
    }

    /// Evaluates each polynomial, given constant term first, at `x`.
    pub fn evaluate(self, polynomials: &[&[Element]], x: u8) -> Vec<Element> {
        with_lanes!(self, |lanes| horner::evaluate_all(lanes, polynomials, x))
    }

    /// Multiplies one element by each factor, in constant time.
    pub fn multiples(self, element: &Element, factors: &[Factor]) -> Vec<Element> {
        with_lanes!(self, |lanes| secret::multiples(lanes, element, factors))
    }

    /// For each element in turn, the encoding of twice its product with each factor, in constant time.
    pub fn secret_doubles(self, elements: &[Element], factors: &[Factor]) -> Zeroizing<Vec<[u8; 32]>> {
        with_lanes!(self, |lanes| exchange::secret_doubles(lanes, elements, factors))
    }

    /// The encoding of twice each multiple, for factors as in a [`Term`]. **The time taken reveals the factors.**
    pub fn public_doubles(self, multiples: &Multiples, factors: &[[u8; 32]]) -> Vec<[u8; 32]> {
        with_lanes!(self, |lanes| exchange::public_doubles(lanes, multiples, factors))
    }

    /// Takes the second term of each pair from the first, on edwards25519 and not in ristretto255. Gives the result as Ed25519
    /// encodes it, or `None` if its order is small. **The time taken reveals the factors.**
    pub fn edwards_differences(self, pairs: &[[Term<'_>; 2]]) -> Vec<Option<[u8; 32]>> {
        with_lanes!(self, |lanes| ed25519::differences(lanes, pairs))
    }

    /// Whether these are Ed25519's encodings of points that have no small order, but the sum of whose multiples has.
    /// **The time taken reveals the factors.**
    pub fn edwards_cancel(self, encodings: &[[u8; 32]], factors: &[Factor]) -> bool {
        let points = with_lanes!(self, |lanes| ed25519::decode_all(lanes, encodings));
        points.is_some_and(|points| {
            self.public_sum(factors.iter().copied().zip(&points)).doubled(3).is_identity()
        })
    }

    /// Runs `work` compiled for this engine's vector instructions. That reaches only what is inlined into it.
    #[inline(always)]
    pub fn vectorize<T>(self, work: impl FnOnce() -> T) -> T {
        with_lanes!(self, |_lanes| work())
    }

    pub(crate) fn tables(self, bases: &[Element]) -> Box<dyn Tables> {
        with_lanes!(self, |lanes| Box::new(Comb::new(lanes, bases)))
    }

    /// Not generic, so that it is compiled once, and with this crate's optimisations.
    fn sum_of(self, factors: &mut [Digits], points: &[Affine]) -> Element {
        with_lanes!(self, |lanes| buckets::sum(lanes, factors, points))
    }
}
