//! The handovers that a gateway has followed, kept across a restart.
//!
//! Following one takes `f + 1` of its outgoing operators. They may have left long before the gateway next starts.

use gridsum_os::files::Draft;
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::{Hash, wire};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

/// A file with every handover in a gateway's chain of committees, and then the announcement if one waits.
pub struct HandoverFile {
    path: PathBuf,
    /// The tip of the last chain that needs no writing.
    kept: Hash,
}

impl HandoverFile {
    /// Adds the file's handovers to a chain, as far as they verify. The rest must be learned again.
    pub fn open(path: PathBuf, committee_chain: &mut CommitteeChain) -> Self {
        let mut read = || {
            let trusted = committee_chain.newest().terms().epoch;
            let handovers: Vec<Handover> = match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                bytes => wire::decode_versioned(&bytes?)?,
            };
            let mut later = handovers.into_iter().filter(|it| it.committee.terms.epoch > trusted);
            anyhow::Ok(later.try_for_each(|handover| committee_chain.add_proof(handover))?)
        };
        if let Err(error) = read() {
            tracing::warn!(%error, "cannot use all of {}, so the operators will be asked again", path.display());
        }
        Self { path, kept: committee_chain.tip() }
    }

    /// Writes the chain's handovers, if the file lacks any.
    pub fn keep(&mut self, committee_chain: &CommitteeChain) -> io::Result<()> {
        if committee_chain.tip() != self.kept {
            let bytes = wire::encode_versioned(&Vec::from_iter(committee_chain.proofs()));
            Draft::with(&self.path, 0o644, &bytes).and_then(Draft::replace)?;
            self.kept = committee_chain.tip();
        }
        Ok(())
    }
}
