//! The rounds that follow the plan. In each, every operator adds one file.

use crate::{Card, Plan};
use gridsum_protocol::keys::{Signature, SigningKey};
use gridsum_protocol::{Hash, Operator, wire};
use serde::{Deserialize, Serialize};

/// One round. Operators that take part by files skip the first and the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    /// Each reveals its [`Nonce`](crate::Nonce).
    Nonces,
    /// Each gives its [`Contribution`](crate::Contribution).
    Contributions,
    /// Each gives its [`Assent`](crate::Assent).
    Signatures,
    /// Each gives its [`Receipt`].
    Receipts,
}

impl Round {
    /// In order.
    pub const ALL: [Self; 4] = [Self::Nonces, Self::Contributions, Self::Signatures, Self::Receipts];

    /// Those who owe this round a file.
    pub fn authors(self, plan: &Plan) -> impl Iterator<Item = Operator> {
        let everyone = matches!(self, Self::Contributions | Self::Signatures);
        plan.seats().filter(move |(_, card)| everyone || card.commitment.is_some()).map(|(author, _)| author)
    }

    /// The place of an operator's file in an exchange folder.
    pub fn file(self, author: Operator) -> String {
        format!("{}s/{author}.toml", self.noun())
    }

    pub(crate) fn noun(self) -> &'static str {
        match self {
            Self::Nonces => "nonce",
            Self::Contributions => "contribution",
            Self::Signatures => "signature",
            Self::Receipts => "receipt",
        }
    }
}

/// An operator's word that it has finished, and needs the relay no more.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    signature: Signature,
}

impl Receipt {
    /// Signs one for the plan with this fingerprint.
    pub fn sign(plan: &Hash, key: &SigningKey) -> Self {
        Self { signature: key.sign(&Self::digest(plan)) }
    }

    pub(crate) fn is_signed(&self, plan: &Hash, author: &Card) -> bool {
        author.member.key.verify(&Self::digest(plan), &self.signature)
    }

    fn digest(plan: &Hash) -> Hash {
        wire::digest("gridsum/1 ceremony receipt", plan)
    }
}
