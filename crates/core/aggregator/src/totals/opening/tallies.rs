//! The pieces of its workers' tallies that a lead worker has.

use crate::message::{DistrictTally, PIECE_DISTRICTS, Tally};
use crate::totals::piece_count;
use crate::{Handled, Misbehaviour, ensure};
use gridsum_protocol::Slice;
use gridsum_protocol::list::Part;

#[derive(Debug)]
pub(crate) struct Tallies {
    districts: usize,
    /// By slice, and then by piece.
    pieces: Vec<Vec<Option<Tally>>>,
    missing: usize,
}

impl Tallies {
    pub fn new(slices: Slice, districts: usize) -> Self {
        let (slices, each) = (usize::from(slices), piece_count(districts));
        Self { districts, pieces: vec![vec![None; each]; slices], missing: slices * each }
    }

    /// Takes a piece, if it is over the same list as the slice's others.
    pub fn add(&mut self, slice: Slice, tally: Tally) -> Handled {
        let (pieces, index) = (&mut self.pieces[usize::from(slice)], usize::from(tally.piece));
        let length = self.districts.saturating_sub(index * PIECE_DISTRICTS).min(PIECE_DISTRICTS);
        let is_same_list = pieces.iter().flatten().next().is_none_or(|other| other.list == tally.list);
        let fits = index < pieces.len() && tally.districts.len() == length;
        ensure(fits && is_same_list, Misbehaviour::MalformedTally)?;
        ensure(pieces[index].is_none(), Misbehaviour::Unneeded)?;
        pieces[index] = Some(tally);
        self.missing -= 1;
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    /// Each slice whose tally is not whole, with the first piece that it lacks.
    pub fn gaps(&self) -> impl Iterator<Item = (Slice, u16)> {
        let gap = |pieces: &Vec<Option<Tally>>| pieces.iter().position(Option::is_none);
        (0..).zip(&self.pieces).filter_map(move |(slice, pieces)| Some((slice, gap(pieces)? as u16)))
    }

    /// Each slice's part of a district.
    pub fn of(&self, district: usize) -> impl Iterator<Item = &DistrictTally> {
        self.pieces.iter().map(move |pieces| {
            let piece = pieces[district / PIECE_DISTRICTS].as_ref();
            &piece.expect("a part of a district is never opened").districts[district % PIECE_DISTRICTS]
        })
    }

    /// Each slice's whole list.
    pub fn lists(&self) -> Vec<Part> {
        self.pieces.iter().flat_map(|pieces| &pieces[0]).map(|tally| tally.list).collect()
    }
}
