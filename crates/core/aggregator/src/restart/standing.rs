//! What a worker knows of its own past in an interval, and what it must hear from peers because of that.

use borsh::{BorshDeserialize, BorshSerialize};

/// What a worker's own record says of its past in an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Past {
    /// Doubt matters only to a round that has yet to catch up.
    pub standing: Standing,
    /// Whether it is known that no other machine has served in this worker's name since this one last did. Until then a
    /// restarted round does not catch up.
    pub is_cleared: bool,
    /// Whether the worker had no record at all when it started in this boot. If it is cleared, it has never served.
    pub is_first_start: bool,
    /// Whether its anchor, which has missed nothing of this interval, has found the disk whole. That stands in for a peer.
    pub is_vouched: bool,
    /// Whether it has booted since the interval opened, and that was no first start. This outlasts the doubt.
    pub is_cold: bool,
    /// Whether a cold quorum may free it: its anchor has kept its disk since the interval opened and has taken this one's word,
    /// `2f` peers know of no other machine, and the interval has no totals here.
    pub may_count: bool,
}

/// What a round assumes until it is told.
impl Default for Past {
    fn default() -> Self {
        Self {
            standing: Standing::Sure,
            is_cleared: true,
            is_first_start: false,
            is_vouched: false,
            is_cold: false,
            may_count: false,
        }
    }
}

/// Whether a worker can rely on its disk to show all that it has said in an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It can, since the machine has been up since the interval opened.
    #[default]
    Sure,
    /// The machine has booted since the interval opened, and a restored snapshot would look the same. It waits until
    /// `2f + 1` peers that have not booted, or else all its peers, know no more of its lane than its disk does, or until
    /// `2f + 1` cold operators do.
    InDoubt,
    /// Its operator has told it to take part whatever it has forgotten. It may fork its lane, which peers would then not
    /// follow, so it waits for no witnesses.
    Rejoined,
    /// It was in doubt, and peers have confirmed its lane. They cannot confirm what it said outside that.
    Confirmed(Unwitnessed),
}

/// What a worker may have said, and forgotten, although its disk has all that peers witnessed of its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unwitnessed {
    /// Its lane had not begun, so it had neither acked nor sealed.
    Nothing,
    /// The cutoff had not passed and no lane had ended, so it had not sealed.
    Acks,
    /// Its lane had begun, and no lane had a seal, so it had not voted.
    AcksAndSeal,
    /// Its lane had its seal, which reaches all that it had acked.
    Votes,
    /// Only lanes of peers had seals. It may have voted, since a forced seal needs no witness.
    Everything,
}

/// How much of this operator's lane `2f` peers have on their disks.
///
/// At least `f` of those are honest, and any `2f + 1` peers include one of them. So a worker that is in doubt cannot
/// take part again from a disk that lacks what was witnessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Witnessed {
    Nothing,
    /// Its first batch at least. It may ack and seal.
    Start,
    /// Its seal. It may vote.
    Seal,
}
