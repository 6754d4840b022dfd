//! What an operator may do in its own name.

/// The stages of a round, in order. It may skip some, and never goes back.
///
/// Admission is not among them: it ends at the cutoff, in whatever stage that finds the round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// Its disk may be old, so it attests, answers and votes nothing until peers have confirmed it.
    Recovering,
    /// Certified reports are acked.
    Saving,
    /// An ack promises that this operator's seal will reach the certificate, so none follows the seal.
    Sealed,
    /// The list is fixed, but some of what determines it is not yet at hand.
    Decided,
    /// The list answers everything.
    Listed,
}

impl Stage {
    /// Whether the operator verifies reports, writes its lane and votes.
    pub fn takes_part(self) -> bool {
        matches!(self, Self::Saving | Self::Sealed)
    }
}
