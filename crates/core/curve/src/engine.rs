//! The choice of lanes, made while the program runs.

use crate::buckets::{self, Digits, Terms};
use crate::clues::{self, Clue};
use crate::comb::{Comb, Tables};
use crate::ed25519::{self, Multiples, Term};
use crate::edwards::{Affine, Point};
use crate::exchange;
#[cfg(target_arch = "x86_64")]
use crate::field::{EightLanes, FourLanes};
use crate::field::{Lanes, OneLane, Serial};
use crate::fixed::{self, FixedBase};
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

    /// The clue of each row of `width` encodings, which is at least two.
    pub fn clues(self, encodings: &[[u8; 32]], width: usize) -> Vec<Clue> {
        with_lanes!(self, |lanes| clues::find(lanes, encodings, width))
    }

    /// Decodes such rows, and says which have only elements. Clues may be wrong or missing: that changes only the time taken.
    pub fn decode_rows(
        self,
        encodings: &[[u8; 32]],
        width: usize,
        clues: &[Option<&Clue>],
    ) -> (Vec<Element>, Vec<bool>) {
        let (mut elements, mut is_done) = self.decode_clued(encodings, width, clues);
        let places = Vec::from_iter((0..encodings.len()).filter(|&place| !is_done[place]));
        let decoded = self.decode(&Vec::from_iter(places.iter().map(|&place| encodings[place])));
        for (&place, element) in places.iter().zip(&decoded) {
            if let Some(element) = element {
                (elements[place], is_done[place]) = (*element, true);
            }
        }
        (elements, is_done.chunks(width).map(|row| !row.contains(&false)).collect())
    }

    /// Encodes each, in constant time.
    pub fn encode(self, elements: &[Element]) -> Vec<[u8; 32]> {
        with_lanes!(self, |lanes| ristretto::encode_all(lanes, elements))
    }

    /// Adds the second of each pair to the first.
    pub fn add_each(self, pairs: &mut [(&mut Element, &Element)]) {
        with_lanes!(self, |lanes| element::add_each(lanes, pairs));
    }

    /// Adds up multiples. **The time taken reveals the factors**; for secret ones use [`crate::Bases`].
    pub fn public_sum<'a>(self, terms: impl IntoIterator<Item = (Factor, &'a Element)>) -> Element {
        let (factors, elements): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
        self.sum_terms(&self.terms(elements), 0, factors.into_iter().map(Factor::to_bytes))
    }

    /// Prepares elements for [`Self::sum_terms`].
    pub fn terms<'a>(self, elements: impl IntoIterator<Item = &'a Element>) -> Terms {
        Terms(self.affine(&Vec::from_iter(elements.into_iter().map(|element| &element.0))))
    }

    /// As [`Self::public_sum`], for the terms from `first` on. Each factor is little-endian, and below `2^253`.
    pub fn sum_terms(
        self,
        terms: &Terms,
        first: usize,
        factors: impl IntoIterator<Item = [u8; 32]>,
    ) -> Element {
        self.sum_of(&mut Vec::from_iter(factors.into_iter().map(Digits::new)), &terms.0[first..])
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

    /// Works out many sums in constant time, each by itself. Each has one of the factors for each base, in turn.
    pub fn secret_sums(self, bases: &[FixedBase], factors: &[Factor]) -> Zeroizing<Box<[Element]>> {
        with_lanes!(self, |lanes| fixed::sum_each(lanes, bases, factors))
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

    /// Puts the blocks of 16 hashes in lanes, or takes them out: `put` gets each column of the square that has these rows.
    #[inline(always)]
    pub fn transpose(self, row: impl Fn(usize) -> [u32; 16], mut put: impl FnMut(usize, &[u32; 16])) {
        with_lanes!(self, |lanes| {
            let mut rows = [[0; 16]; 16];
            for (index, words) in rows.iter_mut().enumerate() {
                *words = row(index);
            }
            for (index, column) in lanes.transpose_words(&rows).iter().enumerate() {
                put(index, column);
            }
        });
    }

    pub(crate) fn tables(self, bases: &[Element]) -> Box<dyn Tables> {
        with_lanes!(self, |lanes| Box::new(Comb::new(lanes, bases)))
    }

    pub(crate) fn decode_clued(
        self,
        encodings: &[[u8; 32]],
        width: usize,
        clues: &[Option<&Clue>],
    ) -> (Vec<Element>, Vec<bool>) {
        let clues = Vec::from_iter(clues.iter().enumerate().filter_map(|(row, &clue)| Some((row, clue?))));
        with_lanes!(self, |lanes| clues::decode(lanes, encodings, width, &clues))
    }

    fn affine(self, points: &[&Point<Serial>]) -> Vec<Affine> {
        with_lanes!(self, |lanes| Affine::all_in(lanes, points))
    }

    /// Not generic, so that it is compiled once, and with this crate's optimisations.
    fn sum_of(self, factors: &mut [Digits], points: &[Affine]) -> Element {
        with_lanes!(self, |lanes| buckets::sum(lanes, factors, points))
    }
}
