//! The committee file: the one thing that a meter or an auditor has to trust.

#[cfg(feature = "std")]
mod early;
#[cfg(feature = "std")]
mod prepared;
mod terms;
#[cfg(feature = "std")]
mod verified;

pub use terms::{Member, OPEN_INTERVALS_MAX, Terms, WORKERS_MAX, Worker, authority_hash, default_notice};

use crate::keys::{Endorsement, OperatorSecrets, PublicKey, Signature};
use crate::schedule::Schedule;
use crate::wire;
use crate::{Hash, MeterId, Operator, OperatorSet, Slice, Threshold};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::{ThresholdError, hash};
use serde::{Deserialize, Serialize};

/// A committee file whose every rule and signature has been checked.
#[derive(Clone, Debug)]
pub struct Committee {
    file: CommitteeFile,
    threshold: Threshold,
    fingerprint: Hash,
    keyset: Hash,
    #[cfg(feature = "std")]
    prepared: std::sync::OnceLock<std::sync::Arc<[prepared::PreparedKey]>>,
    #[cfg(feature = "std")]
    verified: std::sync::OnceLock<std::sync::Arc<verified::Verified>>,
}

impl Committee {
    /// Checks a committee file.
    pub fn new(file: CommitteeFile) -> Result<Self, CommitteeError> {
        let threshold = file.terms.check()?;
        let fingerprint = file.terms.fingerprint();
        for (operator, member) in threshold.operators().zip(&file.terms.members) {
            let signature = file.signatures.get(operator.index());
            if !signature.is_some_and(|signature| member.key.verify(&fingerprint, signature)) {
                return Err(CommitteeError::Unsigned(operator));
            }
        }
        if file.signatures.len() > threshold.size() {
            return Err(CommitteeError::Rule("there are more signatures than members"));
        }
        Ok(Self {
            keyset: file.terms.keyset(),
            file,
            threshold,
            fingerprint,
            #[cfg(feature = "std")]
            prepared: Default::default(),
            #[cfg(feature = "std")]
            verified: Default::default(),
        })
    }

    /// Reads and checks the text of a committee file.
    #[cfg(feature = "std")]
    pub fn from_toml(text: &str) -> Result<Self, CommitteeError> {
        let malformed =
            |error| wire::DecodeError::Malformed(crate::quoted::toml_error(error, text.as_bytes()));
        Self::new(toml::from_str(text).map_err(malformed)?)
    }

    /// Writes the text of a committee file.
    #[cfg(feature = "std")]
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(&self.file).expect("the file holds only tables, strings and whole numbers")
    }

    /// Reads and checks what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, CommitteeError> {
        Self::new(wire::decode_versioned(bytes)?)
    }

    /// The file in binary, for a meter that reads no TOML.
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(&self.file)
    }

    /// The file as it was signed.
    pub fn file(&self) -> &CommitteeFile {
        &self.file
    }

    /// What the members agreed to.
    pub fn terms(&self) -> &Terms {
        &self.file.terms
    }

    /// The timetable.
    pub fn schedule(&self) -> &Schedule {
        &self.file.terms.schedule
    }

    /// `n` and `f`.
    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    /// Names this file. Everything that an operator signs includes it.
    pub fn fingerprint(&self) -> Hash {
        self.fingerprint
    }

    /// Names this epoch's coalition keys. Everything that a meter derives or signs includes it.
    pub fn keyset(&self) -> Hash {
        self.keyset
    }

    /// Whether the lab made this committee. Then its secrets follow from a small number, and protect nothing.
    ///
    /// This guards against a mistake. Someone who means harm can make weak keys that nothing gives away.
    #[cfg(feature = "std")]
    pub fn has_lab_keys(&self) -> bool {
        self.terms().utility == crate::rehearsal::lab_utility().public()
    }

    /// One member.
    pub fn member(&self, operator: Operator) -> Option<&Member> {
        self.terms().members.get(operator.index())
    }

    /// One worker of one member.
    pub fn worker(&self, operator: Operator, slice: Slice) -> Option<&Worker> {
        self.member(operator)?.workers.get(usize::from(slice))
    }

    /// How many workers each operator runs.
    pub fn slices(&self) -> Slice {
        self.terms().members.first().map_or(1, |member| member.workers.len() as Slice)
    }

    /// Which worker serves a meter. A hash spreads even one huge district evenly.
    pub fn slice_of(&self, meter: MeterId) -> Slice {
        if self.slices() == 1 {
            return 0;
        }
        let [a, b, c, d, ..] = hash("gridsum/1 slice", &[&meter.to_le_bytes()]).0;
        (u32::from_le_bytes([a, b, c, d]) % u32::from(self.slices())) as Slice
    }

    /// Whether `operator` is a member and signed `digest`.
    pub fn signed_by(&self, operator: Operator, digest: &Hash, signature: &Signature) -> bool {
        #[cfg(feature = "std")]
        if let Some(keys) = self.prepared.get() {
            return prepared::verify_each(keys, &[(operator.index(), digest, signature)])[0];
        }
        self.member(operator).is_some_and(|member| member.key.verify(digest, signature))
    }

    /// The same for each of many. Once the keys are prepared, they are verified side by side.
    #[cfg(feature = "std")]
    pub fn each_signed_by<'a>(
        &self,
        signed: impl Iterator<Item = (Operator, &'a Hash, &'a Signature)>,
    ) -> Vec<bool> {
        let Some(keys) = self.prepared.get() else {
            return signed.map(|(by, digest, signature)| self.signed_by(by, digest, signature)).collect();
        };
        prepared::verify_each(keys, &Vec::from_iter(signed.map(|(by, digest, it)| (by.index(), digest, it))))
    }

    /// Makes [`Self::signed_by`] faster from now on, for 484 KiB a member. It is for those who verify thousands.
    #[cfg(feature = "std")]
    pub fn prepare_keys(&self) {
        self.prepared.get_or_init(|| {
            self.terms().members.iter().map(|member| prepared::PreparedKey::new(member.key)).collect()
        });
    }

    /// Has the signatures of each short receipt, and signed times, verified once from now on, with a memory for so many groups. It is for a
    /// process that plays many meters.
    #[cfg(feature = "std")]
    pub fn remember_receipts(&self, groups: usize) {
        self.verified.get_or_init(|| verified::Verified::new(groups).into());
    }

    /// Runs a check of signatures, unless it is remembered to hold. `digest` must cover all that the check reads.
    #[cfg_attr(not(feature = "std"), expect(unused_variables))]
    pub(crate) fn verify_once(&self, digest: impl FnOnce() -> Hash, check: impl FnOnce() -> bool) -> bool {
        #[cfg(feature = "std")]
        if let Some(verified) = self.verified.get() {
            return verified.holds(digest(), check);
        }
        check()
    }

    /// The members whose endorsements of `digest` verify. A list longer than the committee is not read further.
    pub fn signers(&self, digest: &Hash, endorsements: &[Endorsement]) -> OperatorSet {
        let valid = |e: &&Endorsement| self.signed_by(e.operator, digest, &e.signature);
        endorsements.iter().take(self.threshold.size()).filter(valid).map(|e| e.operator).collect()
    }

    /// Checks the committee file for the next epoch.
    pub fn succeeded_by(&self, file: &CommitteeFile) -> Result<Self, CommitteeError> {
        file.terms.may_follow(self)?;
        Self::new(file.clone())
    }

    /// The member that signs with this key.
    pub fn operator_of(&self, key: &PublicKey) -> Option<Operator> {
        self.threshold.operators().find(|operator| self.member(*operator).is_some_and(|m| m.key == *key))
    }

    /// Finds the member whose secrets these are, and checks each against its public key.
    pub fn identify(&self, secrets: &OperatorSecrets) -> Result<Operator, CommitteeError> {
        let me = self.operator_of(&secrets.signing.public()).ok_or(CommitteeError::Stranger)?;
        let expected = self.terms().keys_by_coalition(self.threshold).filter(|(set, _)| !set.contains(me));
        let held = secrets.coalitions.iter().map(|(set, secret)| (*set, secret.public()));
        if held.eq(expected) { Ok(me) } else { Err(CommitteeError::WrongSecrets(me)) }
    }
}

/// A committee file as it is stored: the terms, and every member's signature on their fingerprint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "std", serde(from = "early::Text"))]
#[serde(deny_unknown_fields)]
pub struct CommitteeFile {
    /// One for each member, in order.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub signatures: Vec<Signature>,
    /// What they signed.
    pub terms: Terms,
}

/// Why a committee file, or a key file for it, cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    /// An unknown version.
    #[error(transparent)]
    Format(#[from] wire::DecodeError),
    /// An unsupported number of members.
    #[error(transparent)]
    Size(#[from] ThresholdError),
    /// The terms break a rule.
    #[error("{0}")]
    Rule(&'static str),
    /// A member has not signed these terms.
    #[error("operator {0} has not signed these terms; the file is incomplete, or was changed after signing")]
    Unsigned(Operator),
    /// The key file is not a member's.
    #[error("the key file belongs to no member of this committee")]
    Stranger,
    /// The key file is a member's, but not from this committee's ceremony.
    #[error(
        "operator {0}'s coalition secrets do not match this committee; is the key file from another epoch?"
    )]
    WrongSecrets(Operator),
}
