//! What a worker knows of its own past in an interval, and what it must hear from peers because of that.

use borsh::{BorshDeserialize, BorshSerialize};

/// Whether a worker can rely on its disk to show all that it has said in an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It can, since the machine has been up since the interval opened, or peers have confirmed the disk.
    #[default]
    Sure,
    /// The machine has booted since the interval opened, and a restored snapshot would look the same. It waits until
    /// `2f + 1` peers know no more of its lane than its disk does.
    InDoubt,
    /// Its operator has told it to take part whatever it has forgotten. It may fork its lane, which peers would then not
    /// follow, so it waits for no witnesses.
    Rejoined,
}

/// How much of this operator's lane `2f` peers have on their disks.
///
/// At least `f` of those are honest, and any `2f + 1` peers include one of them. So a worker that is in doubt cannot
/// take part again from a disk that lacks what was witnessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Witnessed {
    Nothing,
    /// Its first batch at least. It may ack.
    Start,
    /// Its seal. It may vote.
    Seal,
}
