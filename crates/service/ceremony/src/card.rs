//! How an operator introduces itself.

use gridsum_protocol::committee::Member;
use gridsum_protocol::keys::Signature;
use gridsum_protocol::{Hash, wire};
use serde::{Deserialize, Serialize};

/// One operator's public details, for one ceremony.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// What the others seal secrets to. Its secret half is erased when the ceremony ends.
    #[serde(with = "hex")]
    pub sealing_key: [u8; 32],
    /// The member's own, on the other two fields.
    pub signature: Signature,
    /// Its entry in the committee file.
    pub member: Member,
}

impl Card {
    /// Whether the member made this card.
    pub fn is_signed(&self) -> bool {
        self.member.key.verify(&Self::digest(&self.member, &self.sealing_key), &self.signature)
    }

    pub(crate) fn digest(member: &Member, sealing_key: &[u8; 32]) -> Hash {
        wire::digest("gridsum/1 ceremony card", &(member, sealing_key))
    }
}
