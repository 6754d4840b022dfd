//! Where each part of a report lies in its bytes.

use super::field::Small;
use super::weights::{FAULTS_MAX, offset_limit};
use crate::{Hash, hash, hash_each};
use alloc::vec::Vec;
use core::ops::{Deref, Range};

/// The length of a [`Header`].
pub const HEADER_BYTES: usize = 22;
/// The most digits of 16 bits that a value has.
pub(super) const DIGITS_MAX: usize = 2;
const FRONT: &str = "gridsum/2 front";
const HIDDEN: &str = "gridsum/2 hidden";

/// The bytes that say who reports, for when, and in which class. All masks and challenges depend on them.
pub type Header = [u8; HEADER_BYTES];
/// Makes one dealing's masks differ from every other's. Two readings must never share one.
pub type Nonce = [u8; 16];

/// A report's bytes, with every number within its bounds. It has no `Debug`, as it is never logged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Dealing<B> {
    pub(super) bytes: B,
    pub(super) shape: Shape,
    pub(super) front_id: Hash,
}

impl<B: Deref<Target = [u8]>> Dealing<B> {
    /// Reads a report for any size of committee, which it finds from the length.
    pub fn parse(bytes: B, width: Width) -> Option<Self> {
        Shape::of(&bytes, width).map(|shape| Self::unchecked(bytes, shape))
    }

    /// Reads many, and hashes them side by side. What is `None` stays so.
    pub fn parse_all(reports: impl Iterator<Item = Option<(B, Width)>>) -> Vec<Option<Self>> {
        let unhashed = |(bytes, width): (B, Width)| {
            Some(Self { shape: Shape::of(&bytes, width)?, bytes, front_id: Hash::default() })
        };
        let mut all = Vec::from_iter(reports.map(|report| unhashed(report?)));
        let ids =
            hash_each(FRONT, all.iter().flatten(), |it, message| _ = message.put(it.shape.front(&it.bytes)));
        all.iter_mut().flatten().zip(ids).for_each(|(it, id)| it.front_id = id);
        all
    }

    pub(super) fn unchecked(bytes: B, shape: Shape) -> Self {
        Self { front_id: hash(FRONT, &[shape.front(&bytes)]), bytes, shape }
    }

    /// The whole report.
    pub fn bytes(&self) -> &B {
        &self.bytes
    }

    /// The same, without owning the bytes.
    pub fn borrowed(&self) -> Dealing<&[u8]> {
        Dealing { bytes: &self.bytes, shape: self.shape, front_id: self.front_id }
    }

    /// One part's bytes.
    pub fn part(&self, part: Part) -> &[u8] {
        &self.bytes[self.place(part)]
    }

    /// Where they are in the report.
    pub fn place(&self, part: Part) -> Range<usize> {
        self.shape.range(part)
    }

    /// The encodings of `C_0` to `C_f`.
    pub fn commitments(&self) -> &[[u8; 32]] {
        self.part(Part::Commitments).as_chunks().0
    }

    /// `d`, which has at most 80 bits. The commitment to the value is `C_0 + d G`.
    pub fn offset(&self) -> u128 {
        let digits = self.part(Part::Offsets).as_chunks::<32>().0.iter().rev();
        digits
            .fold(0, |higher, digit| (higher << 16) + u128::from(u64::from_le_bytes(digit.as_chunks().0[0])))
    }

    /// Stands for all of the report but its signature.
    pub fn hidden(&self) -> Hash {
        hash(HIDDEN, &self.hidden_parts())
    }

    /// The same for many, side by side.
    pub fn hidden_all<'a>(all: impl Iterator<Item = &'a Self>) -> Vec<Hash>
    where
        B: 'a,
    {
        hash_each(HIDDEN, all, |it, message| message.put_all(&it.hidden_parts()))
    }

    fn hidden_parts(&self) -> [&[u8]; 2] {
        [&self.front_id.0, &self.bytes[self.shape.span(Part::Offsets, Part::Claims)]]
    }
}

/// The parts of a report, in order. Digits come lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// A [`Header`].
    Header,
    /// A [`Nonce`].
    Nonce,
    /// `C_0` to `C_f`.
    Commitments,
    /// For each digit `q`, `t`, `z1` and `z2`, which show that `q - [g]` shares the norm of its short masks.
    Norms,
    /// For each digit `e_0` to `e_3`: the numbers of its witness, plus their masks.
    Offsets,
    /// `tau`, the sum of all pads' tags.
    Tag,
    /// The coefficients of `V`, from `X` upwards.
    Claims,
    /// The meter's signature.
    Signature,
}

/// How many bits a value may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    /// 0 to 2^16 - 1.
    Bits16,
    /// 0 to 2^32 - 1.
    Bits32,
}

impl Width {
    /// The number of bits.
    pub const fn bits(self) -> usize {
        16 * self.digits()
    }

    /// The number of digits, each of which has 16 bits and a proof of its own.
    pub const fn digits(self) -> usize {
        match self {
            Self::Bits16 => 1,
            Self::Bits32 => 2,
        }
    }

    /// The length of every report of this width, where `faults` operators may lie.
    pub const fn report_bytes(self, faults: usize) -> usize {
        Shape::new(self, faults).bytes()
    }
}

/// All that the places of the parts depend on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Shape {
    width: Width,
    faults: u8,
}

impl Shape {
    pub const fn new(width: Width, faults: usize) -> Self {
        Self { width, faults: faults as u8 }
    }

    /// That of a report, if it has the length of one and every number is within its bounds.
    fn of(bytes: &[u8], width: Width) -> Option<Self> {
        let mut shapes = (1..=FAULTS_MAX).map(|faults| Self::new(width, faults));
        let shape = shapes.find(|shape| shape.bytes() == bytes.len())?;
        let are_small = |range: Range<usize>| {
            bytes[range].as_chunks().0.iter().all(|number| Small::decode(*number).is_some())
        };
        // The limit is what bounds the witness, so it is part of the proof.
        let (offsets, limit) =
            (bytes[shape.range(Part::Offsets)].as_chunks().0, offset_limit(shape.faults()));
        let is_bounded = offsets.iter().all(|offset| u64::from_le_bytes(*offset) < limit)
            && are_small(shape.range(Part::Norms))
            && are_small(shape.span(Part::Tag, Part::Claims));
        is_bounded.then_some(shape)
    }

    #[inline]
    fn front(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.span(Part::Header, Part::Norms)]
    }

    pub const fn digits(self) -> usize {
        self.width.digits()
    }

    pub const fn faults(self) -> usize {
        self.faults as usize
    }

    pub const fn bytes(self) -> usize {
        self.range(Part::Signature).end
    }

    #[inline]
    pub const fn range(self, part: Part) -> Range<usize> {
        self.span(part, part)
    }

    #[inline]
    pub const fn span(self, first: Part, last: Part) -> Range<usize> {
        let commitments = HEADER_BYTES + size_of::<Nonce>();
        let norms = commitments + 32 * (self.faults() + 1);
        let offsets = norms + 64 * self.digits();
        let tag = offsets + 32 * self.digits();
        let signature = tag + 16 + 16 * self.faults();
        let starts = [0, HEADER_BYTES, commitments, norms, offsets, tag, tag + 16, signature, signature + 64];
        starts[first as usize]..starts[last as usize + 1]
    }
}
