//! The folder through which operators pass a draft consent and their signatures. Nothing in it is trusted.

use anyhow::Context;
use gridsum_ceremony::files::write_public;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::consent::Consent;
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::{Operator, wire};
use std::path::PathBuf;

pub struct Exchange(pub PathBuf);

impl Exchange {
    pub fn draft(&self) -> anyhow::Result<Option<Consent>> {
        let path = self.draft_path();
        let read = || anyhow::Ok(wire::decode_versioned(&std::fs::read(&path)?)?);
        path.exists().then(read).transpose().with_context(|| format!("cannot use {}", path.display()))
    }

    pub fn put_draft(&self, draft: &Consent) -> anyhow::Result<()> {
        write_public(&self.draft_path(), &wire::encode_versioned(draft))
    }

    pub fn put_signature(&self, signature: &Endorsement) -> anyhow::Result<PathBuf> {
        let path = self.signature_path(signature.operator);
        write_public(&path, &serde_json::to_vec(signature)?).map(|()| path)
    }

    /// The signatures that hold. Any other file is passed over, so that one operator cannot spoil the rest's.
    pub fn signatures(&self, draft: &Consent, committee: &Committee) -> Vec<Endorsement> {
        let digest = draft.digest();
        let read = |operator| {
            let bytes = std::fs::read(self.signature_path(operator)).ok()?;
            let Endorsement { signature, .. } = serde_json::from_slice(&bytes).ok()?;
            committee.signed_by(operator, &digest, &signature).then_some(Endorsement { operator, signature })
        };
        committee.threshold().operators().filter_map(read).collect()
    }

    fn draft_path(&self) -> PathBuf {
        self.0.join("consent.bin")
    }

    fn signature_path(&self, operator: Operator) -> PathBuf {
        self.0.join(format!("signature-{operator}.json"))
    }
}
