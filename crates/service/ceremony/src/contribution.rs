//! What each operator publishes in the ceremony's two rounds.

use crate::sealing::Sealed;
use gridsum_crypto::Point;
use gridsum_protocol::keys::{Signature, SigningKey};
use gridsum_protocol::{Hash, wire};
use serde::{Deserialize, Serialize};

/// The coalition keys that one operator made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contribution {
    /// The author's, on the plan and the offers.
    pub signature: Signature,
    /// One for each coalition that the plan gives the author, in order.
    pub offers: Vec<Offer>,
    /// In a rotation, the cards that the author made its plan from, so that one who handed out two can be named.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) cards: Vec<SeenCard>,
}

/// What a card has beyond the committee file's entry for its member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SeenCard {
    #[serde(with = "hex")]
    pub sealing_key: [u8; 32],
    pub signature: Signature,
}

impl Contribution {
    /// Signs offers for the plan with this fingerprint.
    pub fn sign(plan: &Hash, offers: Vec<Offer>, key: &SigningKey) -> Self {
        Self { signature: key.sign(&Seen::digest(plan, &offers_digest(&offers))), offers, cards: Vec::new() }
    }

    pub(crate) fn seen(&self) -> Seen {
        Seen { offers: offers_digest(&self.offers), signature: self.signature }
    }
}

/// One coalition's key.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    /// The public key, from which the plan derives the coalition's.
    pub key: Point,
    /// The secret, for each operator outside the coalition in turn.
    pub sealed: Vec<Sealed>,
}

/// An operator's word that it has checked its secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assent {
    /// On the terms' fingerprint. It goes in the committee file.
    pub signature: Signature,
    /// Each contribution as this operator saw it, so that an author who handed out two can be named.
    pub(crate) seen: Vec<Seen>,
}

/// Proof that an operator made a certain contribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Seen {
    pub offers: Hash,
    pub signature: Signature,
}

impl Seen {
    pub fn is_signed(&self, plan: &Hash, author: &crate::Card) -> bool {
        author.member.key.verify(&Self::digest(plan, &self.offers), &self.signature)
    }

    fn digest(plan: &Hash, offers: &Hash) -> Hash {
        wire::digest("gridsum/1 ceremony contribution", &(plan, offers))
    }
}

fn offers_digest(offers: &[Offer]) -> Hash {
    wire::digest("gridsum/1 ceremony offers", offers)
}
