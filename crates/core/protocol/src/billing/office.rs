//! The keys of the utility's office. They are in use all the time, so they are not the key that amends the roster.

use super::{
    Call, Enquiry, Receipt, Refusal, Sealed, SealedCall, SignedCall, SignedStatement, call, statement,
};
use crate::keys::{PublicKey, SigningKey};
use crate::wire;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::pad::ExchangeSecret;
use gridsum_crypto::{Point, hash_secret, seal};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// An office's public keys, as a calendar names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OfficeKeys {
    /// Statements are sealed to this.
    pub sealing: Point,
    /// Verifies calls and receipts.
    pub signing: PublicKey,
}

/// An office's secret. It opens every statement, and no reading.
#[derive(Clone, Debug)]
pub struct OfficeSecret {
    signing: SigningKey,
    sealing: ExchangeSecret,
    public: OfficeKeys,
}

impl OfficeSecret {
    /// Derives the sealing key from the signing key, so that the office's key file is like the utility's.
    pub fn new(signing: SigningKey) -> Self {
        let seed = Zeroizing::new(hash_secret("gridsum/1 office sealing key", &[&*signing.seed()]).0);
        let sealing = ExchangeSecret::from_seed(&seed);
        Self { public: OfficeKeys { sealing: sealing.public(), signing: signing.public() }, signing, sealing }
    }

    /// As [`Self::new`], from the signing key's seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::new(SigningKey::from_seed(seed))
    }

    /// The matching public keys.
    pub fn public(&self) -> OfficeKeys {
        self.public
    }

    /// Answers an enquiry, given the meter's exchange key. `None` if that is unusable, or there are over four moves.
    pub fn call(&self, enquiry: &Enquiry, call: Call, meter_key: &Point) -> Option<SealedCall> {
        let mut message =
            wire::encode(&SignedCall { signature: self.signing.sign(&call.digest(enquiry)), call });
        message.resize(message.len().max(call::CALL_BYTES), 0);
        seal::seal(call::SEAL_TAG, &self.sealing, meter_key, &message)?.try_into().ok().map(SealedCall)
    }

    /// Opens a statement. Anyone can seal one: its signature and its shape are still to be checked.
    pub fn open(&self, sealed: &Sealed) -> Result<SignedStatement, Refusal> {
        let message = seal::open(statement::SEAL_TAG, &self.sealing, &self.public.sealing, &sealed.0);
        message.and_then(|it| SignedStatement::read(&it)).ok_or(Refusal::Unreadable)
    }

    /// Signs for a statement. The meter then stops sending it, so it must be durably stored first.
    pub fn receipt(&self, sealed: &Sealed) -> Receipt {
        Receipt(self.signing.sign(&sealed.digest()))
    }
}
