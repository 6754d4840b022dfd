//! The token with which the utility uploads amendments and calendars.
//!
//! A node answers no request that lacks a token. The utility's need not be handed out, since every node knows the
//! utility's key: it is the utility's signature on the operator's key. So it is good at that operator alone, and only
//! while the newest committee names that key. It opens the port and proves nothing else, as what is uploaded is signed too.

use crate::keys::{PublicKey, Signature, SigningKey};
use crate::{Hash, wire};
use alloc::format;
use alloc::string::String;

const PREFIX: &str = "gridsum_utility_";

/// The token for one operator.
pub fn make(utility: &SigningKey, operator: &PublicKey) -> String {
    format!("{PREFIX}{}", hex::encode(utility.sign(&digest(operator)).0))
}

/// Whether a token is the one that this utility makes for this operator.
pub fn verify(token: &[u8], utility: &PublicKey, operator: &PublicKey) -> bool {
    let signature = token.strip_prefix(PREFIX.as_bytes()).and_then(|text| hex::FromHex::from_hex(text).ok());
    signature.is_some_and(|signature| utility.verify(&digest(operator), &Signature(signature)))
}

fn digest(operator: &PublicKey) -> Hash {
    wire::digest("gridsum/1 utility token", operator)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_good_for_one_utility_at_one_operator() {
        let [utility, north, south] = [1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let token = make(&utility, &north.public());
        assert!(verify(token.as_bytes(), &utility.public(), &north.public()));
        assert!(!verify(token.as_bytes(), &utility.public(), &south.public()));
        assert!(!verify(token.as_bytes(), &south.public(), &north.public()));
        assert!(!verify(PREFIX.as_bytes(), &utility.public(), &north.public()));
    }
}
