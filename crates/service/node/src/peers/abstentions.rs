//! Operators' signed word that they vote for no change in an interval.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::{Hash, Interval, wire};

/// Each signer has neither proposed nor approved a decision that adopts a change in this interval, and never will.
///
/// A decision takes a quorum's approval, and two quorums share an honest operator. So a quorum of these proves that the
/// interval adopts nothing, though it has yet to be decided.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Abstentions {
    /// The interval.
    pub interval: Interval,
    /// On [`Self::digest`].
    pub signatures: Vec<Endorsement>,
}

impl Abstentions {
    /// What the members of the interval's committee sign.
    pub fn digest(&self, committee: &Committee) -> Hash {
        wire::digest("gridsum/1 abstention", &(committee.fingerprint(), self.interval))
    }
}
