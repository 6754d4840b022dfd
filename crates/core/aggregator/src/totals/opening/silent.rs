//! The meters that a lead worker's other workers have not listed.

use crate::message::DisownedPiece;
use crate::{Handled, Misbehaviour, ensure};
use gridsum_protocol::{MeterId, Slice};

/// By slice, the pieces that have come. They are asked for in order.
pub(super) struct Silent(Vec<Vec<DisownedPiece>>);

impl Silent {
    pub fn new(slices: Slice) -> Self {
        Self(vec![Vec::new(); slices.into()])
    }

    /// Takes the next piece of a further slice.
    pub fn add(&mut self, slice: Slice, piece: DisownedPiece) -> Handled {
        let pieces =
            self.0.get_mut(usize::from(slice)).filter(|_| slice > 0).ok_or(Misbehaviour::Misdirected)?;
        let is_same_list =
            pieces.first().is_none_or(|first| (first.list, first.count) == (piece.list, piece.count));
        ensure(is_same_list && piece.index < piece.count, Misbehaviour::MalformedTally)?;
        ensure(usize::from(piece.index) == pieces.len(), Misbehaviour::Unneeded)?;
        pieces.push(piece);
        Ok(())
    }

    /// Each further slice whose meters have not all come, with its next piece.
    pub fn gaps(&self) -> impl Iterator<Item = (Slice, u16)> {
        let is_short =
            |pieces: &[DisownedPiece]| pieces.first().is_none_or(|it| pieces.len() < it.count.into());
        let slices = (0..).zip(&self.0).skip(1);
        slices.filter(move |(_, pieces)| is_short(pieces)).map(|(slice, pieces)| (slice, pieces.len() as u16))
    }

    pub fn contains(&self, slice: Slice, meter: MeterId) -> bool {
        self.0[usize::from(slice)].iter().any(|piece| piece.meters.binary_search(&meter).is_ok())
    }
}
