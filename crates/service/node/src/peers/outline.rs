//! All that a worker needs of a long history in order to take part: the changes, and word that there are no more.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::Interval;
use gridsum_protocol::amendment::Place;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::totals::SignedSummary;

/// The most adoptions in one outline.
pub(crate) const OUTLINE_ADOPTIONS_MAX: usize = 64;
/// The most bytes of amendments in one.
pub(crate) const OUTLINE_AMENDMENT_BYTES: usize = 256 << 10;

/// One worker's account of the history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// The next adoptions, which prove themselves. One that is too long comes alone, and without its amendments.
    pub adoptions: Vec<Adoption>,
    /// The summary of the last interval that the sender has settled.
    pub last: SignedSummary,
    /// Where the next amendment belongs after that interval. This is only the sender's word.
    pub head: Place,
}

impl Outline {
    /// The outline of a history that is complete as far as `last`, for a worker that has settled all before `from`.
    pub fn of(history: &History, last: SignedSummary, from: Interval) -> Self {
        let (all, mut room) = (history.adoptions(), OUTLINE_AMENDMENT_BYTES);
        let mut adoptions = Vec::new();
        for adoption in
            all[all.partition_point(|it| it.interval() < from)..].iter().take(OUTLINE_ADOPTIONS_MAX)
        {
            let mut fits = |amendment| {
                let left = borsh::object_length(amendment).ok().and_then(|bytes| room.checked_sub(bytes));
                left.inspect(|left| room = *left).is_some()
            };
            if !adoption.amendments.iter().all(&mut fits) {
                let bare = Adoption { amendments: Vec::new(), ..Adoption::clone(adoption) };
                adoptions.extend(adoptions.is_empty().then_some(bare));
                break;
            }
            adoptions.push(Adoption::clone(adoption));
        }
        Self { adoptions, last, head: history.next_place() }
    }
}
