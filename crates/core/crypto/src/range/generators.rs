//! The fixed points of a proof: `G`, `H`, then `G_i` for each bit, then `H_i` for each bit.

use super::Width;
use crate::group::{pedersen_points, to_element};
use alloc::{boxed::Box, vec::Vec};
use curve25519_dalek::RistrettoPoint;
use gridsum_curve::{Bases, Element, Engine};
use once_cell::race::OnceBox;
use sha3::Shake256;
use sha3::digest::{ExtendableOutput, Update, XofReader};

pub(super) struct Generators {
    pub elements: Vec<Element>,
    pub bases: Bases,
    bits: usize,
}

impl Generators {
    pub fn of(width: Width) -> &'static Self {
        static GENERATORS: [OnceBox<Generators>; 2] = [OnceBox::new(), OnceBox::new()];
        GENERATORS[width as usize].get_or_init(|| {
            let bits = width.bits();
            let points =
                pedersen_points().into_iter().chain(chain(b'G').take(bits)).chain(chain(b'H').take(bits));
            let elements: Vec<_> = points.map(to_element).collect();
            Box::new(Self { bases: Bases::new(Engine::fastest(), &elements), elements, bits })
        })
    }

    /// The index of `G_i`.
    pub fn g(&self, i: usize) -> usize {
        2 + i
    }

    /// The index of `H_i`.
    pub fn h(&self, i: usize) -> usize {
        2 + self.bits + i
    }
}

fn chain(letter: u8) -> impl Iterator<Item = RistrettoPoint> {
    let mut reader = Shake256::default().chain(b"GeneratorsChain").chain([letter, 0, 0, 0, 0]).finalize_xof();
    core::iter::repeat_with(move || {
        let mut bytes = [0; 64];
        reader.read(&mut bytes);
        RistrettoPoint::from_uniform_bytes(&bytes)
    })
}
