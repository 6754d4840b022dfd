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
    /// Fixes the operator's [`Nonce`](crate::Nonce) for the roll call. One who takes part by files has none.
    /// A rotation has no roll call, and puts the fingerprint of the committee that it follows here.
    pub commitment: Option<Hash>,
    /// The member's own, on the other fields.
    pub signature: Signature,
    /// Its entry in the committee file.
    pub member: Member,
}

impl Card {
    /// Whether the member made this card.
    pub fn is_signed(&self) -> bool {
        self.member.key.verify(&self.digest(), &self.signature)
    }

    /// Its place in an exchange folder. Names that people would confuse have the same.
    pub fn file(&self) -> String {
        let words = self.member.name.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
        format!("cards/{}.toml", Vec::from_iter(words).join("-").to_lowercase())
    }

    pub(crate) fn digest(&self) -> Hash {
        wire::digest("gridsum/1 ceremony card", &(&self.member, self.sealing_key, self.commitment))
    }
}
