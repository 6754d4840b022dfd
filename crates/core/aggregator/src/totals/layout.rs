//! Where an interval's totals have the roots of its lists.
//!
//! With several workers, the program of data format 2 had them in the districts' statements, and did not log what it had
//! signed. A decision that it may have made must therefore give the same root again. Every operator must choose alike,
//! whenever it was upgraded, so the choice goes by the decided seals.
//!
//! A folder of that format is taken over only if its open intervals have no reports. So its honest lanes are *bare*: they
//! have at most the disowned meters, and one end. This program never seals a bare lane, but ends it a second time.

use crate::Seat;
use crate::lanes::Lanes;
use gridsum_protocol::lane::{Head, Proposal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Layout {
    /// Each district's statement has a part for each slice.
    ByDistrict,
    /// The system's statement has a part for each slice.
    BySlice,
}

impl Layout {
    pub fn usual(seat: &Seat) -> Self {
        if seat.committee.slices() == 1 { Self::ByDistrict } else { Self::BySlice }
    }

    /// For a lead whose folder was taken over from format 2. Liars' lanes look as they like, so `f + 1` must be bare.
    pub fn after_format_2(seat: &Seat, decided: &Proposal, lanes: &Lanes) -> Self {
        let sealed = decided.seals.iter().filter_map(|seal| seal.sealed_heads().get(seal.author.index()));
        match sealed.filter(|head| is_bare(**head, lanes)).count() >= seat.threshold().witnesses() {
            true => Self::ByDistrict,
            false => Self::usual(seat),
        }
    }

    /// Whether this worker must end its lane again before it seals.
    pub fn needs_second_end(seat: &Seat, lanes: &Lanes) -> bool {
        seat.committee.slices() > 1
            && seat.me.slice == 0
            && is_bare(lanes.lane(seat.me.operator).head(), lanes)
    }
}

fn is_bare(head: Head, lanes: &Lanes) -> bool {
    lanes.branch(head).filter(|(_, batch)| batch.disowned().is_none()).nth(1).is_none()
}
