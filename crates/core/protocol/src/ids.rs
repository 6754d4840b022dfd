//! Hashes that name one kind of thing. Each has a type of its own, so that to mistake one for another does not compile.
//!
//! They are encoded, printed and parsed exactly as a [`Hash`](struct@Hash) is.

use crate::Hash;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use core::str::FromStr;
use serde::{Deserialize, Serialize};

macro_rules! named_hash {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(from = "Hash", into = "Hash")]
        pub struct $name(pub [u8; 32]);

        impl From<Hash> for $name {
            fn from(hash: Hash) -> Self {
                Self(hash.0)
            }
        }

        impl From<$name> for Hash {
            fn from(name: $name) -> Self {
                Self(name.0)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&Hash(self.0), f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&Hash(self.0), f)
            }
        }

        impl FromStr for $name {
            type Err = <Hash as FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse::<Hash>().map(Self::from)
            }
        }
    };
}

named_hash! {
    /// Names a report in lanes, lists and receipts. It is a hash of the whole report, signature included.
    ReportId
}

named_hash! {
    /// Names a proposal of five seals in the votes of the consensus engine.
    ProposalDigest
}
